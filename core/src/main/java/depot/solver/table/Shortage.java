package depot.solver.table;

import java.util.BitSet;
import java.util.stream.IntStream;

/// What one site at each column of a table leaves unserved.
///
/// @param left for each client
/// @param blocked the served clients whose sites are full. A site for one of them may make room
@SuppressWarnings("ArrayRecordComponent")
public record Shortage(long[] left, BitSet blocked) {
  public static Shortage of(TripTable table, int radius) {
    var open = new OpenSites(table, radius);
    open.reset(IntStream.range(table.fixed(), table.columns()).toArray(), radius);
    TableFlow flow = open.flow;
    var left = new long[table.clients()];
    var blocked = new BitSet();
    for (int client = 0; client < left.length; client++) {
      boolean isReached = open.links.count(client) > 0;
      left[client] = flow != null ? flow.left(client) : isReached ? 0 : table.weights()[client];
      for (int link = 0; flow != null && link < open.links.count(client); link++) {
        int column = open.links.column(client, link);
        if (flow.isBlocked(column) && flow.flows(column)[open.links.rank(client, link)] > 0) {
          blocked.set(client);
        }
      }
    }
    return new Shortage(left, blocked);
  }
}
