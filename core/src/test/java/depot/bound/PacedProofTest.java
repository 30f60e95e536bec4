package depot.bound;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import depot.verify.CertificateCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// Even weights on random rows, which overload many balls at the first radius.
class PacedProofTest {
  private static final double RADIUS = 0.1;
  private static final double ROOM = 0.1;

  private final AtomicLong readings = new AtomicLong();
  private final Points drawn =
      new Points(Space.EUCLIDEAN_3, new SplittableRandom(1).doubles(3 * 4_000).toArray());
  private final Weighted rows =
      Weighted.of(
          drawn.embed(), new SplittableRandom(2).doubles(4_000, 0.05, 0.06).toArray(), RADIUS);

  @Test
  void withTimeToSpareTheRadiusHolds() {
    assertThat(prove(1, 1e6).room()).isEqualTo(ROOM);
  }

  @Test
  void aLastChanceGivesUpRadiusToKeepItsWeight() {
    double lossAtLeisure = rows.total() - prove(1, 1e6).shaved().rows().total();
    int k = (int) (rows.total() - lossAtLeisure / 2);

    PacedProof.Proved hurried = prove(k, 1.15 * readings.get());

    Weighted kept = hurried.shaved().rows();
    assertThat(hurried.room()).isGreaterThan(ROOM);
    assertThat(kept.total()).isGreaterThan(k);
    var certificate =
        new Certificate(
            drawn.select(kept.tiling().sources()),
            Arrays.stream(kept.weights())
                .mapToLong(w -> Math.max(1, (long) (w / Weighted.GRAIN)))
                .toArray(),
            RADIUS / (1 + hurried.room()) * (1 - 1e-4));
    assertThat(CertificateCheck.objection(certificate, k, 1)).isEmpty();
  }

  private PacedProof.Proved prove(int k, double clockReadings) {
    var deadline = Deadline.after(clockReadings, () -> 1_000_000_000 * readings.incrementAndGet());
    var scheduler = new Scheduler(1, deadline, 3);
    var proved = new ArrayList<PacedProof.Proved>();
    scheduler.runAbortably(loop ->
        proved.add(
            new PacedProof(new BoxOracle(drawn.space(), loop), k).shave(rows, RADIUS, ROOM)));
    return proved.getFirst();
  }
}
