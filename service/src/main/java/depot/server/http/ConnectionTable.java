package depot.server.http;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import org.eclipse.jetty.io.EndPoint;

/// Bounds a port's connections by closing some of those of the caller that holds the most, so that
/// a new connection can always be accepted.
///
/// A connection belongs to the token of its last authorized request. Until then it is anonymous,
/// however often it calls the probes. Connections from other nodes are never closed, and count only
/// towards [HttpServer#MAX_CONNECTIONS], since a small node may be part of a large cluster.
final class ConnectionTable {
  /// Choosing takes a pass over the table, so each pass frees up to this fraction of it.
  private static final int EVICTED_FRACTION = 64;

  private static final class Entry {
    final EndPoint socket;
    final String address;
    Caller owner = Caller.UNKNOWN;
    boolean peer;
    boolean busy;

    Entry(EndPoint socket, String address) {
      this.socket = socket;
      this.address = address;
    }
  }

  /// For clients.
  private final int capacity;

  /// The least recently used first. An anonymous connection keeps the position that it got when it
  /// was opened.
  private final SequencedMap<EndPoint, Entry> entries = new LinkedHashMap<>();

  ConnectionTable(int capacity) {
    this.capacity = capacity;
  }

  int capacity() {
    return capacity;
  }

  void opened(EndPoint socket) {
    add(new Entry(socket, AccessLog.addressOf(socket.getRemoteSocketAddress())))
        .forEach(evicted -> evicted.socket.close());
  }

  synchronized void closed(EndPoint socket) {
    entries.remove(socket);
  }

  /// Records that an authorized request has begun on this connection.
  synchronized void requestBegan(EndPoint connection, Caller caller, boolean betweenNodes) {
    Entry entry = entries.get(socketOf(connection));
    if (entry != null) {
      entry.owner = caller;
      entry.peer = betweenNodes;
      entry.busy = true;
      entries.putLast(entry.socket, entry);
    }
  }

  synchronized void requestEnded(EndPoint connection) {
    Entry entry = entries.get(socketOf(connection));
    if (entry != null) {
      entry.busy = false;
    }
  }

  /// Returns the connections to close: of the owner with the most, from its address with the most,
  /// and idle ones first.
  private synchronized List<Entry> add(Entry added) {
    entries.put(added.socket, added);
    if (entries.size() <= capacity) {
      return List.of();
    }
    List<Entry> clients = entries.values().stream().filter(entry -> !entry.peer).toList();
    if (clients.size() <= capacity && entries.size() <= HttpServer.MAX_CONNECTIONS) {
      return List.of();
    }
    List<Entry> evicted =
        largestGroup(largestGroup(clients, entry -> entry.owner), entry -> entry.address).stream()
            .sorted(Comparator.comparing(entry -> entry.busy))
            .limit(Math.ceilDiv(capacity, EVICTED_FRACTION))
            .toList();
    evicted.forEach(entry -> entries.remove(entry.socket));
    return evicted;
  }

  /// Among groups of equal size, returns the one with the oldest entry.
  private static List<Entry> largestGroup(List<Entry> entries, Function<Entry, Object> key) {
    return Collections.max(
        entries.stream().collect(groupingBy(key, LinkedHashMap::new, toList())).values(),
        Comparator.comparingInt(List::size));
  }

  static EndPoint socketOf(EndPoint connection) {
    return connection instanceof EndPoint.Wrapper tls ? socketOf(tls.unwrap()) : connection;
  }
}
