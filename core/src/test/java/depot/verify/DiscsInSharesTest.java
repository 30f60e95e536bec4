package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.SolidDiscs;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Joined shares must judge a disc as one check of all the drops does.
class DiscsInSharesTest {
  private static final long AMPLE = Long.MAX_VALUE;
  private static final long SEED = Long.getLong("depot.seed", 1);

  /// Drops in a square about a disc, whose bound is a degree or one unit.
  private record Scene(Space space, double offset, Points drops) {
    static Scene of(Space space, double offset, int drops) {
      double[] coordinates =
          new SplittableRandom(SEED).doubles(2L * drops, offset - 2.6, offset + 2.6).toArray();
      return new Scene(space, offset, new Points(space, coordinates));
    }

    /// A second disc overlaps the first, and has a wider hole.
    DiscSolidityCheck check(double hole, long maxBytes) throws Exception {
      double bound = space == Space.GEO ? 111_000 : 1;
      var discs =
          new SolidDiscs(
              Points.of(space, offset, offset + 0.3, offset, offset),
              new double[] {1, 2},
              new double[] {hole * bound, 1.1 * hole * bound},
              new long[] {1, 1});
      var certificate =
          new Certificate(
              Points.of(space), new long[0], bound, discs, Certificate.Centres.ANYWHERE);
      return new DiscSolidityCheck(new ScaledDiscs(certificate, 1), bound, maxBytes);
    }

    double[] vectors(IntStream some) {
      return new ReferenceGeometry(space).vectors(drops.select(some.toArray()));
    }

    IntStream all() {
      return IntStream.range(0, drops.size());
    }

    List<WrittenShare> shares(boolean byArea, double hole, long maxBytes) throws Exception {
      var shares = new ArrayList<WrittenShare>();
      for (int share : new int[] {0, 1, 2}) {
        double[] vectors = vectors(all().filter(drop -> share == (byArea ? band(drop) : drop % 3)));
        DiscSolidityCheck check = check(hole, maxBytes);
        var border = new ByteArrayOutputStream();
        var findings = new ByteArrayOutputStream();
        do {
          check.accept(vectors);
        } while (check.writeBorderDrops(true, new DataOutputStream(border)));
        check.writeShare(new DataOutputStream(findings));
        shares.add(new WrittenShare(border.toByteArray(), findings.toByteArray()));
      }
      return shares;
    }

    boolean isSolid(List<WrittenShare> shares, double hole, long maxBytes) throws Exception {
      DiscSolidityCheck joined = check(hole, maxBytes);
      for (WrittenShare share : shares) {
        joined.readShare(WrittenShare.input(share.findings()));
      }
      do {
        for (WrittenShare share : shares) {
          for (DataInputStream in = WrittenShare.input(share.borderDrops()); in.available() > 0; ) {
            joined.readBorderDrops(true, in);
          }
        }
      } while (joined.beginAnotherPass());
      return joined.objection().isEmpty();
    }

    private int band(int drop) {
      double across =
          drops.coordinate(drop, 0) - offset + 0.3 * (drops.coordinate(drop, 1) - offset);
      return across < -0.5 ? 0 : across < 0.6 ? 1 : 2;
    }
  }

  @ParameterizedTest
  @CsvSource({"EUCLIDEAN_2, 0", "EUCLIDEAN_2, 1e9", "GEO, 0"})
  void theWidestHoleDecidesHoweverTheDropsAreShared(Space space, double offset) throws Exception {
    Scene scene = Scene.of(space, offset, 6_000);
    double tooNarrow = 0.04;
    double enough = 0.2;
    while (enough - tooNarrow > 1e-5) {
      double hole = (tooNarrow + enough) / 2;
      DiscSolidityCheck whole = scene.check(hole, AMPLE);
      whole.accept(scene.vectors(scene.all()));
      if (whole.objection().isEmpty()) {
        enough = hole;
      } else {
        tooNarrow = hole;
      }
    }
    for (boolean byArea : new boolean[] {true, false}) {
      for (long bytes : new long[] {AMPLE, 1 << 16}) {
        for (double hole : new double[] {tooNarrow - 2e-6, enough + 2e-6}) {
          List<WrittenShare> shares = scene.shares(byArea, hole, bytes);
          assertThat(scene.isSolid(shares, hole, bytes))
              .as("by area: %s, with %s bytes", byArea, bytes)
              .isEqualTo(hole > enough);
        }
      }
    }
  }

  @Test
  void aShareOfOneAreaPassesOnFewOfItsDrops() throws Exception {
    Scene scene = Scene.of(Space.EUCLIDEAN_2, 0, 200_000);

    List<WrittenShare> shares = scene.shares(true, 0.1, AMPLE);

    assertThat(shares.stream().mapToInt(share -> share.borderDrops().length / 24).sum())
        .isBetween(100, 2_000);
    assertThat(scene.isSolid(shares, 0.1, AMPLE)).isTrue();
    assertThat(scene.isSolid(shares.subList(0, 2), 0.1, AMPLE)).isFalse();
  }

  @Test
  void aShareRefusesOtherDropsInALaterPass() throws Exception {
    Scene scene = Scene.of(Space.EUCLIDEAN_2, 0, 20_000);
    DiscSolidityCheck check = scene.check(0.01, 1 << 16);
    var out = new DataOutputStream(new ByteArrayOutputStream());
    check.accept(scene.vectors(scene.all()));
    assertThat(check.writeBorderDrops(true, out)).isTrue();

    check.accept(scene.vectors(scene.all().skip(1)));

    assertThatThrownBy(() -> check.writeBorderDrops(true, out)).hasMessageContaining("changed");
  }
}
