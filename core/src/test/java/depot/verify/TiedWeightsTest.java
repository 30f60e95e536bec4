package depot.verify;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// The audits and the verifier send a weighted drop that ties to the same site.
class TiedWeightsTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void trueScoresOnALatticeAreAccepted(Space space) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 24); seed++) {
      var random = new SplittableRandom(seed);
      double step = List.of(1.0, 0.1, 1e-6).get(seed % 3);
      // The last count stacks hundreds of depots on each place.
      Points depots =
          seed % 4 == 3
              ? lattice(space, 1_500, 2, 2 * step, random)
              : lattice(space, 2 + 40 * (seed % 4), 10, 2 * step, random);
      Points places = lattice(space, 1_000, 20, step, random);
      var drops =
          List.of(new Drops(places, null, random.longs(1_000, 1, 5).map(it -> 500 * it).toArray()));
      Question question = Question.score(depots);

      Plan plan =
          KCenter.of(drops)
              .reproducible(1)
              .solve(space.axes() == 2 ? question.withCover(0.2) : question);

      assertThat(KCenter.verify(plan, drops)).as("seed %s", seed).isEmpty();
      plan.details(PartialCover.Outcome.class)
          .ifPresent(cover ->
              assertThat(cover.beyond().sites())
                  .allMatch(near ->
                      requireNonNull(plan.statistics()).radii()[near.site()] > plan.radius()));
    }
  }

  private static Points lattice(
      Space space, int count, int side, double step, SplittableRandom random) {
    return new Points(
        space,
        random
            .ints((long) count * space.axes(), 0, side)
            .mapToDouble(it -> 30 + step * it)
            .toArray());
  }
}
