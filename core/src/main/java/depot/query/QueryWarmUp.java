package depot.query;

import depot.audit.AuditRequest;
import depot.coreset.Net;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/// Puts a plan's surveys to some real drops, for nobody. Code that was compiled for a
/// [WarmUpDropSource] alone is thrown away at the first branch that made-up drops never took.
public final class QueryWarmUp {
  private static final int CELLS = 4_096;
  private static final int CELLS_FOR_A_SITE = 40;

  /// About where a search's audits begin, as a share of the radius.
  private static final double RIM = 0.8;

  private QueryWarmUp() {}

  public static void run(Space space, PartitionSnapshot holding) {
    Net net = throughBytes(new NetQuery(space, NestedGrid.FINEST, CELLS), holding).result();
    if (net.size() == 0) {
      return;
    }
    throughBytes(new NetQuery(space, net.level(), CELLS), holding);
    Points sites =
        net.points()
            .select(IntStream.iterate(0, i -> i < net.size(), i -> i + CELLS_FOR_A_SITE).toArray());
    double radius =
        throughBytes(new AuditQuery(AuditRequest.tally(sites)), holding).result().radius();
    throughBytes(new AuditQuery(AuditRequest.beyond(sites, RIM * radius)), holding);
  }

  /// A partition's answer, with the survey and the result encoded and decoded as in a cluster.
  static <R> CoveredResult<R> throughBytes(PartitionQuery<R> survey, PartitionSnapshot holding) {
    byte[] reply = reply(PartitionQuery.decode(ByteBuffer.wrap(survey.encode())), holding);
    return new CoveredResult<>(
        Coverage.of(holding.entry()), survey.decodeResult(ByteBuffer.wrap(reply)));
  }

  private static <R> byte[] reply(PartitionQuery<R> survey, PartitionSnapshot holding) {
    return survey.encodeResult(survey.answer(holding));
  }
}
