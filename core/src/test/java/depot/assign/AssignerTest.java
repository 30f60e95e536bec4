package depot.assign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AssignerTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void aPlaceGetsItsNearestSite(Space space) {
    Plan plan = solve(anywhere(space, 2_000, 1), Question.of(40, 0));
    Points places = anywhere(space, 5_000, 2);
    if (space == Space.GEO) {
      places = places.concat(Points.of(space, 90, 0, 90, 180, -90, 7, 10, 180, 10, -180));
    }
    Trips trips = Assigner.of(plan, 1).assign(places);
    for (int place = 0; place < places.size(); place++) {
      assertThat(trips.distances()[place])
          .isEqualTo(places.distance(place, plan.sites(), trips.sites()[place]))
          .isEqualTo(leastDistance(places, place, plan.sites()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underACapacityAPlaceGetsTheMainSiteOfItsBox(boolean hasCover) {
    Points drops = anywhere(Space.GEO, 2_000, 3);
    Question question = Question.of(9, 0).withCapacity("1.01x");
    Plan plan = solve(drops, hasCover ? question.withCover(0.9) : question);
    Assignment rows = plan.details(Assignment.class).orElseThrow();
    Points places = drops.concat(anywhere(Space.GEO, 500, 4));
    Trips trips = Assigner.of(plan, 1).assign(places);
    int inNoBox = 0;
    int pastTheNearest = 0;
    for (int place = 0; place < places.size(); place++) {
      double[] at = places.at(place);
      Integer main =
          IntStream.range(0, rows.sites().length)
              .filter(row -> holds(rows, row, at))
              .boxed()
              .max(Comparator.comparingLong(row -> rows.weights()[row]))
              .orElse(null);
      double least = leastDistance(places, place, plan.sites());
      if (main != null) {
        assertThat(trips.sites()[place]).isEqualTo(rows.sites()[main]);
        pastTheNearest += trips.distances()[place] > least ? 1 : 0;
      } else {
        inNoBox++;
        assertThat(Double.valueOf(trips.distances()[place]))
            .isEqualTo(Double.valueOf(hasCover ? Double.NaN : least));
        assertThat(trips.sites()[place] == Trips.NO_SITE).isEqualTo(hasCover);
      }
    }
    assertThat(inNoBox).isPositive();
    assertThat(pastTheNearest).isPositive();
  }

  @Test
  void placesOutsideThePlansSpaceAreRefused() {
    Assigner assigner = Assigner.of(solve(anywhere(Space.GEO, 9, 5), Question.of(2, 0)), 1);
    assertThatThrownBy(() -> assigner.assign(Points.of(Space.euclidean(2), 1, 2)))
        .hasMessageContaining("the plan is of space geo");
    assertThatThrownBy(() -> assigner.assign(Points.of(Space.GEO, 91, 2)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static boolean holds(Assignment rows, int row, double[] place) {
    return IntStream.range(0, 2)
        .allMatch(axis ->
            rows.lows().coordinate(row, axis) <= place[axis]
                && place[axis] <= rows.highs().coordinate(row, axis));
  }

  private static double leastDistance(Points places, int place, Points sites) {
    return IntStream.range(0, sites.size())
        .mapToDouble(site -> places.distance(place, sites, site))
        .min()
        .orElseThrow();
  }

  private static Plan solve(Points drops, Question question) {
    return KCenter.of(drops).reproducible(1).solve(question);
  }

  private static Points anywhere(Space space, int count, long seed) {
    var random = new SplittableRandom(seed);
    return new Points(
        space,
        IntStream.range(0, count * space.axes())
            .mapToDouble(at -> random.nextDouble(-90, 90) * (1 + at % 2))
            .toArray());
  }
}
