package depot.query;

import depot.audit.AuditRequest;
import depot.coreset.Net;
import depot.coreset.OccupancyBitmap;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/// Warms up the JIT by running a plan's queries on real drops. Code that was compiled for a
/// [WarmUpDropSource] alone is deoptimised at the first branch that synthetic drops never took.
public final class QueryWarmUp {
  private static final int CELLS = 4_096;
  private static final int CELLS_PER_SITE = 40;

  /// About where a search's audits begin, as a share of the radius.
  private static final double AUDIT_THRESHOLD_SHARE = 0.8;

  /// A quarter of the slices.
  private static final long HULL_SLICES = 0xffff;

  /// A bitmap's cells are about 64 times narrower than those of the hulls.
  private static final int BITMAP_LEVELS_BELOW_NET = 12;

  private static final int BITMAP_PAGES = 4;

  private QueryWarmUp() {}

  public static void run(Space space, PartitionSnapshot snapshot) {
    Net net = answerThroughCodec(new NetQuery(space, NestedGrid.FINEST, CELLS), snapshot).result();
    if (net.size() == 0) {
      return;
    }
    answerThroughCodec(new NetQuery(space, net.level(), CELLS), snapshot);
    // Cells about as large as the net's.
    int exponent = Math.ceilDiv(NestedGrid.levelOfSquares(0) - net.level(), 2);
    if (space.axes() == 2
        && exponent >= HullQuery.MIN_EXPONENT
        && exponent <= HullQuery.MAX_EXPONENT) {
      answerThroughCodec(new HullQuery(space, exponent, HULL_SLICES, Coverage.NONE), snapshot);
    }
    if (space.axes() == 2) {
      int level = Math.min(NestedGrid.FINEST, net.level() + BITMAP_LEVELS_BELOW_NET);
      List<Long> pages = OccupancyBitmap.pagesOf(net.points(), level);
      List<Long> some = pages.subList(0, Math.min(pages.size(), BITMAP_PAGES));
      answerThroughCodec(new OccupancyQuery(space, level, some, Coverage.NONE), snapshot);
    }
    Points sites =
        net.points()
            .select(IntStream.iterate(0, i -> i < net.size(), i -> i + CELLS_PER_SITE).toArray());
    double radius =
        answerThroughCodec(new AuditQuery(AuditRequest.counting(sites, 1 << 20)), snapshot)
            .result()
            .radius();
    answerThroughCodec(
        new AuditQuery(AuditRequest.beyond(sites, AUDIT_THRESHOLD_SHARE * radius)), snapshot);
  }

  /// A partition's answer, with the query and the result encoded and decoded as in a cluster.
  static <R> CoveredResult<R> answerThroughCodec(
      PartitionQuery<R> query, PartitionSnapshot snapshot) {
    byte[] reply = reply(PartitionQuery.decode(ByteBuffer.wrap(query.encode())), snapshot);
    return new CoveredResult<>(
        Coverage.of(snapshot.entry()), query.decodeResult(ByteBuffer.wrap(reply)));
  }

  private static <R> byte[] reply(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    return query.encodeResult(query.answer(snapshot));
  }
}
