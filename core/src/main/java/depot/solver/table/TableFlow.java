package depot.solver.table;

import static depot.solver.table.TripTable.client;

import depot.search.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A flow of weight from clients to open columns within their capacities, in exact integers. After
/// columns have opened or closed, Dinic's algorithm goes on from the flow that there is. Its levels
/// are those of the columns, and one descent moves many clients.
final class TableFlow {
  private static final long[] CLOSED = {};

  /// Longer paths are not sought, so that the stack holds.
  private static final int MAX_LEVELS = 2_000;

  private final TripTable table;
  private final ClientLinks links;

  /// For each open column, by the rank of the trip.
  private final long[][] flows;

  private final long[] room;
  private final long[] left;

  /// Holds every client that has both unserved weight and a link.
  private final IndexSet waiting;

  private final int[] phases;
  private final int[] levels;
  private final int[] nextRanks;
  private final IntList queue = new IntList();

  /// Since [#remember]: each array that has changed, with the index and the old value.
  private long[][] changedArrays = new long[64][];

  private long[] changes = new long[2 * changedArrays.length];
  private int changed = -1;
  private final IntList leftWaiting = new IntList();
  private final List<Runnable> resized = new ArrayList<>();
  private long unservedBefore;
  private int phase;
  private long unserved;
  private long operations;

  TableFlow(TripTable table, ClientLinks links) {
    this.table = table;
    this.links = links;
    flows = new long[table.columns()][];
    Arrays.fill(flows, CLOSED);
    room = new long[table.columns()];
    left = table.weights().clone();
    waiting = new IndexSet(table.clients());
    phases = new int[table.columns()];
    levels = new int[table.columns()];
    nextRanks = new int[table.columns()];
    unserved = table.totalWeight();
  }

  long unserved() {
    return unserved;
  }

  long left(int client) {
    return left[client];
  }

  long room(int column) {
    return room[column];
  }

  long[] flows(int column) {
    return flows[column];
  }

  /// After [#maximise], the clients whose columns are all full.
  IndexSet blocked() {
    return waiting;
  }

  /// After [#maximise], whether room at a column would serve more.
  boolean isBlocked(int column) {
    return waiting.size() > 0 && phases[column] == phase;
  }

  /// The work since the last call.
  long takeOperations() {
    long done = operations;
    operations = 0;
    return done;
  }

  /// Keeps a journal from here on, until [#forget] or [#goBack].
  void remember() {
    changed = 0;
    leftWaiting.clear();
    resized.clear();
    unservedBefore = unserved;
  }

  void forget() {
    changed = -1;
  }

  /// Restores the flow that was remembered. The links must be as they were then.
  void goBack() {
    operations += 3L * changed;
    while (changed > 0) {
      changed--;
      changedArrays[changed][(int) changes[2 * changed]] = changes[2 * changed + 1];
    }
    resized.reversed().forEach(Runnable::run);
    for (int at = 0; at < leftWaiting.size(); at++) {
      waiting.set(leftWaiting.get(at), true);
    }
    for (int at = waiting.size() - 1; at >= 0; at--) {
      waiting.set(waiting.get(at), left[waiting.get(at)] > 0 && links.count(waiting.get(at)) > 0);
    }
    unserved = unservedBefore;
    forget();
  }

  private void add(long[] array, int index, long change) {
    if (changed == changedArrays.length) {
      changedArrays = Arrays.copyOf(changedArrays, 2 * changed);
      changes = Arrays.copyOf(changes, 4 * changed);
    }
    if (changed >= 0) {
      changedArrays[changed] = array;
      changes[2 * changed] = index;
      changes[2 * changed++ + 1] = array[index];
    }
    array[index] += change;
  }

  /// Gives a column another capacity, and takes from it what no longer fits, the farthest first.
  ///
  /// @param reached how many of its trips are links; 0 if it closes
  void resize(int column, int reached, long capacity) {
    long[] trips = table.trips()[column];
    long[] own = flows[column];
    long load = 0;
    for (int rank = 0; rank < own.length; rank++) {
      long kept = Math.min(own[rank], capacity - load);
      if (kept < own[rank]) {
        send(column, rank, kept - own[rank]);
      }
      load += kept;
    }
    add(room, column, capacity - load - room[column]);
    flows[column] = reached == own.length ? own : new long[reached];
    if (changed >= 0) {
      resized.add(() -> flows[column] = own);
    }
    for (int rank = 0; rank < reached; rank++) {
      if (left[client(trips[rank])] > 0) {
        waiting.set(client(trips[rank]), true);
      }
    }
    operations += 4L * (own.length + reached);
  }

  /// Serves more of a client from a column, or less if the weight is negative.
  void send(int column, int rank, long weight) {
    int client = client(table.trips()[column][rank]);
    add(flows[column], rank, weight);
    add(room, column, -weight);
    add(left, client, -weight);
    unserved -= weight;
    if (weight < 0) {
      waiting.set(client, true);
    }
  }

  /// Serves all that the open columns can.
  void maximise() {
    for (long before = Long.MAX_VALUE; unserved < before; ) {
      long wanted = serveDirectly();
      before = unserved;
      if (wanted == 0 || !label(wanted)) {
        return;
      }
      for (int at = 0; at < waiting.size(); at++) {
        int client = waiting.get(at);
        for (int link = 0; link < links.count(client) && left[client] > 0; link++) {
          int column = links.column(client, link);
          long made = makeRoom(column, left[client]);
          if (made > 0) {
            send(column, links.rank(client, link), made);
          }
        }
      }
    }
  }

  /// Returns the weight that still waits.
  private long serveDirectly() {
    long wanted = 0;
    for (int at = waiting.size() - 1; at >= 0; at--) {
      int client = waiting.get(at);
      for (int link = 0; link < links.count(client) && left[client] > 0; link++) {
        int column = links.column(client, link);
        if (room[column] > 0) {
          send(column, links.rank(client, link), Math.min(room[column], left[client]));
        }
      }
      boolean waits = left[client] > 0 && links.count(client) > 0;
      waiting.set(client, waits);
      if (!waits && changed >= 0) {
        leftWaiting.add(client);
      }
      wanted += waits ? left[client] : 0;
      operations += 10 + 4L * links.count(client);
    }
    return wanted;
  }

  /// Breadth-first search, until it has found room for a weight. Says whether it found any.
  private boolean label(long wanted) {
    phase++;
    queue.clear();
    long found = 0;
    for (int at = 0; at < waiting.size(); at++) {
      found = visitColumnsOf(waiting.get(at), 0, found, wanted);
    }
    for (int at = 0; at < queue.size() && found < wanted; at++) {
      int column = queue.get(at);
      long[] own = flows[column];
      for (int rank = 0; rank < own.length && levels[column] < MAX_LEVELS; rank++) {
        if (own[rank] > 0) {
          found =
              visitColumnsOf(
                  client(table.trips()[column][rank]), levels[column] + 1, found, wanted);
        }
      }
      operations += own.length;
    }
    return found > 0;
  }

  private long visitColumnsOf(int client, int level, long found, long wanted) {
    for (int link = 0; link < links.count(client); link++) {
      int column = links.column(client, link);
      if (phases[column] != phase) {
        phases[column] = phase;
        levels[column] = level;
        nextRanks[column] = flows[column].length - 1;
        queue.add(column);
        found += Math.min(room[column], wanted - found);
      }
    }
    operations += 4 + 3L * links.count(client);
    return found;
  }

  /// Moves a column's clients to the next level until it has some room, and returns how much of
  /// that it has.
  private long makeRoom(int column, long wanted) {
    long[] own = flows[column];
    while (room[column] < wanted && nextRanks[column] >= 0) {
      int rank = nextRanks[column];
      int client = client(table.trips()[column][rank]);
      for (int link = 0; own[rank] > 0 && link < links.count(client); link++) {
        int other = links.column(client, link);
        if (room[column] < wanted && phases[other] == phase && levels[other] > levels[column]) {
          long moved = makeRoom(other, Math.min(own[rank], wanted - room[column]));
          if (moved > 0) {
            add(own, rank, -moved);
            add(room, column, moved);
            add(flows[other], links.rank(client, link), moved);
            add(room, other, -moved);
          }
        }
        operations += 4;
      }
      nextRanks[column] -= room[column] < wanted ? 1 : 0;
    }
    return Math.min(room[column], wanted);
  }
}
