package depot.bound.volume;

import static org.assertj.core.api.Assertions.assertThat;

import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import depot.spatial.Vectors;
import depot.verify.CertificateCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// Even weights on random rows, which overload many balls at the first radius.
class IncrementalProofTest {
  private static final double RADIUS = 0.1;
  private static final double MARGIN = 0.1;

  private final AtomicLong readings = new AtomicLong();
  private final Points drawn =
      new Points(Space.EUCLIDEAN_3, new SplittableRandom(1).doubles(3 * 4_000).toArray());
  private final WeightedTiling rows =
      WeightedTiling.of(
          Vectors.of(drawn), new SplittableRandom(2).doubles(4_000, 0.05, 0.06).toArray(), RADIUS);

  @Test
  void withTimeToSpareTheRadiusHolds() {
    assertThat(prove(1, 1e6).margin()).isEqualTo(MARGIN);
  }

  @Test
  void aLastChanceGivesUpRadiusToKeepItsWeight() {
    double lossWithAmpleTime = rows.total() - prove(1, 1e6).feasible().rows().total();
    int k = (int) (rows.total() - lossWithAmpleTime / 2);

    IncrementalProof.ProvedWeights hurried = prove(k, 1.15 * readings.get());

    WeightedTiling kept = hurried.feasible().rows();
    assertThat(hurried.margin()).isGreaterThan(MARGIN);
    assertThat(kept.total()).isGreaterThan(k);
    var certificate =
        new Certificate(
            drawn.select(kept.tiling().sources()),
            Arrays.stream(kept.weights())
                .mapToLong(w -> Math.max(1, (long) (w / WeightedTiling.WEIGHT_UNIT)))
                .toArray(),
            RADIUS / (1 + hurried.margin()) * (1 - 1e-4));
    assertThat(CertificateCheck.objection(certificate, k, 1)).isEmpty();
  }

  private IncrementalProof.ProvedWeights prove(int k, double clockReadings) {
    var deadline = Deadline.after(clockReadings, () -> 1_000_000_000 * readings.incrementAndGet());
    var scheduler = new Scheduler(1, deadline, 3);
    var proved = new ArrayList<IncrementalProof.ProvedWeights>();
    scheduler.runAbortably(loop ->
        proved.add(
            new IncrementalProof(new BranchAndBoundOracle(drawn.space(), loop), k, scheduler)
                .makeFeasible(rows, RADIUS, MARGIN)));
    return proved.getFirst();
  }
}
