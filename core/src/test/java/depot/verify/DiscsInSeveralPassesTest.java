package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.SolidDiscs;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A disc with fine holes, whose drops come in random order and do not fit in memory.
class DiscsInSeveralPassesTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int MAX_BYTES = 1 << 20;
  private static final double HOLE = 0.025;
  private static final Points DROPS =
      new Points(PLANE, new SplittableRandom(1).doubles(400_000, -2.1, 2.1).toArray());
  private static final double[] VECTORS = new ReferenceGeometry(PLANE).vectors(DROPS);

  @Test
  void theVerifierKeepsFewOfTheDropsThatHaveYetToFillADisc() throws InvalidDiscException {
    DiscSolidityCheck check = check(0.002);

    check.accept(VECTORS);

    assertThat(check.heldDrops()).isLessThan(MAX_BYTES / 32);
    assertThat(check.beginAnotherPass()).isFalse();
    assertThat(check.objection().orElseThrow()).contains("is not solid");
  }

  @Test
  void aSolidDiscIsAcceptedOnlyAfterTheLastPass() throws InvalidDiscException {
    DiscSolidityCheck check = check(HOLE, MAX_BYTES / 4);
    check.accept(VECTORS);
    assertThat(check.objection().orElseThrow()).contains("another pass");
    assertThat(check.beginAnotherPass()).isTrue();

    assertThat(afterAllPasses(check, VECTORS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-0.6, -0.6", "-0.6, 0.6", "0.6, -0.6", "0.6, 0.6", "0, 0", "0.95, 0"})
  void oneHoleIsFoundInWhicheverPassItFalls(double x, double y) throws InvalidDiscException {
    Points hole = Points.of(PLANE, x, y);
    Points rest =
        DROPS.select(
            IntStream.range(0, DROPS.size())
                .filter(drop -> DROPS.distance(drop, hole, 0) > HOLE * 1.01)
                .toArray());
    double[] vectors = new ReferenceGeometry(PLANE).vectors(rest);

    assertThat(afterAllPasses(check(HOLE, MAX_BYTES / 4), vectors).orElseThrow())
        .contains("is not solid");
  }

  @Test
  void otherDropsInALaterPassProveNothing() throws InvalidDiscException {
    DiscSolidityCheck check = check(HOLE, MAX_BYTES / 4);
    check.accept(VECTORS);
    assertThat(check.beginAnotherPass()).isTrue();
    double[] others = VECTORS.clone();
    others[0] = 0.5;

    assertThat(afterAllPasses(check, others).orElseThrow()).contains("the drops changed");
  }

  /// The drops lie on a circle just beyond a hole, so each is the nearest to some point of it.
  @Test
  void theVerifierKeepsToItsMemoryAroundOneHole() throws InvalidDiscException {
    assertThat(aroundOneHole(1.01, 1).orElseThrow()).contains("is not solid");
  }

  /// Drops that come in order of angle fill nothing until they are over half way round.
  @ParameterizedTest
  @CsvSource({
    "0.99, 1",
    "0.9999, 1",
    "1.00001, 1",
    "0.99, 1.2567e-4",
    "0.9999, 1.2567e-4",
    "1.00001, 1.2567e-4"
  })
  void oneHoleIsJudgedExactlyWithinThatMemory(double rimHoles, double radiansPerDrop)
      throws InvalidDiscException {
    assertThat(aroundOneHole(rimHoles, radiansPerDrop).isEmpty()).isEqualTo(rimHoles < 1);
  }

  private static Optional<String> aroundOneHole(double rimHoles, double radiansPerDrop)
      throws InvalidDiscException {
    int maxBytes = 1 << 17;
    DiscSolidityCheck check = check(HOLE, maxBytes);
    var drops = new Points.Builder(PLANE);
    for (int column = -110; column <= 110; column++) {
      for (int row = -110; row <= 110; row++) {
        if (Math.hypot(column, row) > 1.5) {
          drops.add(new double[] {0.02 * column, 0.02 * row}, 0);
        }
      }
    }
    double rim = rimHoles * HOLE;
    for (int drop = 0; drop < 50_000; drop++) {
      double angle = drop * radiansPerDrop;
      drops.add(new double[] {rim * Math.cos(angle), rim * Math.sin(angle)}, 0);
    }
    double[] vectors = new ReferenceGeometry(PLANE).vectors(drops.build());
    int passes = 0;
    do {
      check.accept(vectors);
      assertThat(check.heldDrops()).as("the drops held").isLessThan(maxBytes / 32);
      assertThat(++passes).isLessThan(50);
    } while (check.beginAnotherPass());
    return check.objection();
  }

  private static Optional<String> afterAllPasses(DiscSolidityCheck check, double[] vectors) {
    int passes = 0;
    do {
      check.accept(vectors);
      assertThat(check.heldDrops()).isLessThan(MAX_BYTES / 32);
      assertThat(++passes).isLessThan(30);
    } while (check.beginAnotherPass());
    return check.objection();
  }

  private static DiscSolidityCheck check(double hole) throws InvalidDiscException {
    return check(hole, MAX_BYTES);
  }

  private static DiscSolidityCheck check(double hole, int maxBytes) throws InvalidDiscException {
    var disc =
        new SolidDiscs(
            Points.of(PLANE, 0, 0), new double[] {2}, new double[] {hole}, new long[] {1});
    var certificate =
        new Certificate(Points.of(PLANE), new long[0], 1, disc, Certificate.Centres.ANYWHERE);
    return new DiscSolidityCheck(new ScaledDiscs(certificate, 1), 1, maxBytes);
  }
}
