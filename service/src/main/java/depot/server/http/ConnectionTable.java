package depot.server.http;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Function;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.thread.Scheduler;

/// Bounds a port's connections by closing some of those of the caller that holds the most, so that
/// a new connection can always be accepted.
///
/// A connection belongs to the token of its last authorized request. Until then it is anonymous,
/// however often it calls the probes. Connections from other nodes are never closed, and count only
/// towards [HttpServer#MAX_CONNECTIONS], since a small node may be part of a large cluster.
///
/// A connection that [is still opening][SlicedEndPoint#isOpening] is not closed for a newer one,
/// since in a wave none might get as far as its request. The newer one waits unread, and so holds
/// no buffers. Such connections too count only towards [HttpServer#MAX_CONNECTIONS].
final class ConnectionTable {
  /// Choosing takes a pass over the table, so each pass frees up to this fraction of it.
  private static final int EVICTED_FRACTION = 64;

  private static final class Entry {
    final SlicedEndPoint socket;
    final String address;
    Caller owner = Caller.UNKNOWN;
    boolean peer;
    boolean busy;

    Entry(SlicedEndPoint socket, String address) {
      this.socket = socket;
      this.address = address;
    }
  }

  /// For clients.
  private final int capacity;

  /// The least recently used first. An anonymous connection keeps the position that it got when it
  /// was opened.
  private final SequencedMap<EndPoint, Entry> entries = new LinkedHashMap<>();

  /// Those of the entries that have not been admitted, the oldest first.
  private final SequencedSet<Entry> waiting = new LinkedHashSet<>();

  private final Scheduler scheduler;
  private boolean retryIsDue;

  /// What is done to sockets once the table's lock has been released.
  private record Changes(List<Entry> evicted, List<Entry> admitted) {
    Changes() {
      this(new ArrayList<>(), new ArrayList<>());
    }

    void apply() {
      evicted.forEach(entry -> entry.socket.close());
      admitted.forEach(entry -> entry.socket.admit());
    }
  }

  ConnectionTable(int capacity, Scheduler scheduler) {
    this.capacity = capacity;
    this.scheduler = scheduler;
  }

  int capacity() {
    return capacity;
  }

  void opened(SlicedEndPoint socket, String address) {
    add(new Entry(socket, address)).apply();
  }

  synchronized void closed(EndPoint socket) {
    waiting.remove(entries.remove(socket));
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

  private synchronized Changes add(Entry added) {
    var changes = new Changes();
    entries.put(added.socket, added);
    waiting.add(added);
    if (entries.size() > HttpServer.MAX_CONNECTIONS) {
      evict(ofLargestCaller(entries.values().stream().filter(it -> !it.peer).toList()), changes);
    }
    if (!retryIsDue || !changes.evicted.isEmpty()) {
      admitWaiting(changes);
    }
    return changes;
  }

  private synchronized Changes retry() {
    var changes = new Changes();
    retryIsDue = false;
    admitWaiting(changes);
    if (!waiting.isEmpty()) {
      admitOtherAddresses(changes);
    }
    return changes;
  }

  private void admitWaiting(Changes changes) {
    while (!waiting.isEmpty()) {
      int room = capacity - (entries.size() - waiting.size());
      if (room <= 0) {
        List<Entry> clients = admittedClients();
        room = capacity - clients.size();
        if (room <= 0) {
          room +=
              evict(
                  ofLargestCaller(clients).stream().filter(it -> !it.socket.isOpening()).toList(),
                  changes);
        }
      }
      if (room <= 0) {
        retryLater();
        return;
      }
      for (; room > 0 && !waiting.isEmpty(); room--) {
        changes.admitted.add(waiting.removeFirst());
      }
    }
  }

  private void retryLater() {
    if (!retryIsDue) {
      retryIsDue = true;
      scheduler.schedule(() -> retry().apply(), Timing.Http.ADMISSION_RETRY_DELAY);
    }
  }

  /// A wave from one address keeps no other waiting: they take the places of its newest.
  private void admitOtherAddresses(Changes changes) {
    List<Entry> clients = admittedClients();
    var wave = new ArrayList<>(ofLargestCaller(clients));
    var anonymous = new HashMap<String, Integer>();
    clients.stream()
        .filter(it -> it.owner.equals(Caller.UNKNOWN))
        .forEach(it -> anonymous.merge(it.address, 1, Integer::sum));
    for (Entry entry : List.copyOf(waiting)) {
      if (anonymous.getOrDefault(entry.address, 0) + 1 < wave.size()) {
        evict(List.of(wave.removeLast()), changes);
        anonymous.merge(entry.address, 1, Integer::sum);
        waiting.remove(entry);
        changes.admitted.add(entry);
      }
    }
  }

  private List<Entry> admittedClients() {
    return entries.values().stream().filter(it -> !it.peer && !waiting.contains(it)).toList();
  }

  /// Closes the first few, idle ones before busy ones, and returns their number.
  private int evict(List<Entry> candidates, Changes changes) {
    List<Entry> evicted =
        candidates.stream()
            .sorted(Comparator.comparing(entry -> entry.busy))
            .limit(Math.ceilDiv(capacity, EVICTED_FRACTION))
            .toList();
    evicted.forEach(entry -> closed(entry.socket));
    changes.evicted.addAll(evicted);
    return evicted.size();
  }

  /// Those of the owner with the most, from its address with the most.
  private static List<Entry> ofLargestCaller(List<Entry> clients) {
    return largestGroup(largestGroup(clients, entry -> entry.owner), entry -> entry.address);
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
