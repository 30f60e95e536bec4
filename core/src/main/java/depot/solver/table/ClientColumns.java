package depot.solver.table;

import static depot.solver.table.TripTable.client;
import static depot.solver.table.TripTable.length;

import depot.search.schedule.ParallelLoop;
import java.util.SplittableRandom;

/// For each client, a few of the columns that reach it: the nearest, and some at random.
final class ClientColumns {
  private static final int EACH = 8;

  /// Trips whose clients are columns, ascending.
  private final long[] nearest;

  private final int[] sampled;
  private final int[] counts;

  ClientColumns(TripTable table, int radius, ParallelLoop loop) {
    nearest = new long[EACH * table.clients()];
    sampled = new int[nearest.length];
    counts = new int[table.clients()];
    for (int column = table.fixed(); column < table.columns(); column++) {
      int end = table.openings()[column] == 0 ? 0 : table.within(column, radius);
      for (int rank = 0; rank < end; rank++) {
        add(column, table.trips()[column][rank], loop.random());
      }
      loop.countWork(10L * end);
    }
  }

  private void add(int column, long trip, SplittableRandom random) {
    int first = EACH * client(trip);
    int seen = counts[client(trip)]++;
    int slot = seen < EACH ? seen : random.nextInt(seen + 1);
    if (slot < EACH) {
      sampled[first + slot] = column;
    }
    long entry = TripTable.trip(length(trip), column);
    int at = Math.min(seen, EACH);
    for (; at > 0 && nearest[first + at - 1] > entry; at--) {
      if (at < EACH) {
        nearest[first + at] = nearest[first + at - 1];
      }
    }
    if (at < EACH) {
      nearest[first + at] = entry;
    }
  }

  /// [OpenSites#NONE] if no column reaches the client.
  int any(int client, boolean near, SplittableRandom random) {
    if (counts[client] == 0) {
      return OpenSites.NONE;
    }
    int at = EACH * client + random.nextInt(Math.min(EACH, counts[client]));
    return near ? client(nearest[at]) : sampled[at];
  }
}
