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
/// however often it calls the probes. Connections from other nodes count only towards the total,
/// since a small node may be part of a large cluster. Idle ones are closed once that is reached, or
/// a crowd would keep the catalog's members from one another.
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

  private final int total;
  private int peers;

  /// The least recently used first. An anonymous connection keeps the position that it got when it
  /// was opened.
  private final SequencedMap<EndPoint, Entry> entries = new LinkedHashMap<>();

  ConnectionTable(int capacity, int total) {
    this.total = total;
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
    Entry entry = entries.remove(socket);
    peers -= entry != null && entry.peer ? 1 : 0;
  }

  /// Records that an authorized request has begun on this connection.
  synchronized void requestBegan(EndPoint connection, Caller caller, boolean betweenNodes) {
    Entry entry = entries.get(socketOf(connection));
    if (entry != null) {
      entry.owner = caller;
      peers += (betweenNodes ? 1 : 0) - (entry.peer ? 1 : 0);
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

  /// Returns the connections to close.
  private synchronized List<Entry> add(Entry added) {
    entries.put(added.socket, added);
    boolean clientsFit = entries.size() - peers <= capacity;
    if (clientsFit && entries.size() <= total) {
      return List.of();
    }
    List<Entry> idlePeers =
        entries.values().stream().filter(entry -> entry.peer && !entry.busy).toList();
    List<Entry> candidates =
        clientsFit && 2 * idlePeers.size() > total ? idlePeers : clientsToClose();
    List<Entry> evicted =
        candidates.stream().limit(Math.ceilDiv(capacity, EVICTED_FRACTION)).toList();
    evicted.forEach(entry -> closed(entry.socket));
    return evicted;
  }

  /// Of the owner with the most, from its address with the most, and idle ones first.
  private List<Entry> clientsToClose() {
    List<Entry> clients = entries.values().stream().filter(entry -> !entry.peer).toList();
    return largestGroup(largestGroup(clients, entry -> entry.owner), entry -> entry.address)
        .stream()
        .sorted(Comparator.comparing(entry -> entry.busy))
        .toList();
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
