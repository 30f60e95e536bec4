package depot.plan.survey;

import depot.audit.Audit;
import depot.geometry.Grid;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.summary.Net;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/// Puts a plan's surveys to some real drops, for nobody. Code that was compiled for a [Rehearsal]
/// alone is thrown away at the first branch that made-up drops never took.
public final class Drill {
  private static final int CELLS = 4_096;
  private static final int CELLS_FOR_A_SITE = 40;

  /// About where a search's audits begin, as a share of the radius.
  private static final double RIM = 0.8;

  private Drill() {}

  public static void run(Space space, Holding holding) {
    Net net = throughBytes(new NetSurvey(space, Grid.FINEST, CELLS), holding).result();
    if (net.size() == 0) {
      return;
    }
    throughBytes(new NetSurvey(space, net.level(), CELLS), holding);
    Points sites =
        net.points()
            .select(IntStream.iterate(0, i -> i < net.size(), i -> i + CELLS_FOR_A_SITE).toArray());
    double radius = throughBytes(new AuditSurvey(Audit.tally(sites)), holding).result().radius();
    throughBytes(new AuditSurvey(Audit.beyond(sites, RIM * radius)), holding);
  }

  /// A partition's answer, with the survey and the result encoded and decoded as in a cluster.
  static <R> Covered<R> throughBytes(Survey<R> survey, Holding holding) {
    byte[] reply = reply(Survey.decode(ByteBuffer.wrap(survey.encode())), holding);
    return new Covered<>(Coverage.of(holding.entry()), survey.decodeResult(ByteBuffer.wrap(reply)));
  }

  private static <R> byte[] reply(Survey<R> survey, Holding holding) {
    return survey.encodeResult(survey.answer(holding));
  }
}
