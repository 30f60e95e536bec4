package depot.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class QuestionPartsTest {
  private static final Points SITE = Points.of(Space.EUCLIDEAN_2, 1, 2);
  private static final Question PLAIN = Question.sites(5);

  @Test
  void aSeriesIgnoresEffortNameAndStart() {
    Question other = PLAIN.withSeconds(1).withEpsilon(1).withName("a").withFrom(SITE);

    assertThat(other.isOfSameSeries(PLAIN)).isTrue();
    assertThat(other.hasSameDrops(PLAIN)).isTrue();
  }

  @Test
  void otherSitesOfTheSameDropsAreAnotherSeries() {
    assertThat(List.of(Question.sites(6), PLAIN.withFixed(SITE), PLAIN.withCandidates(SITE)))
        .noneMatch(PLAIN::isOfSameSeries)
        .allMatch(PLAIN::hasSameDrops);
  }

  @Test
  void otherPartitionsOrPolygonsAreAnotherSeriesAndOtherDrops() {
    List<Polygon> box = List.of(Polygon.rectangle(0, 0, 1, 1));

    assertThat(
            List.of(
                new Scope(List.of(1), List.of(), List.of()),
                new Scope(List.of(), box, List.of()),
                new Scope(List.of(), List.of(), box)))
        .map(PLAIN::withScope)
        .noneMatch(PLAIN::isOfSameSeries)
        .noneMatch(PLAIN::hasSameDrops);
  }

  @Test
  void aQuestionHasEachRuleOnceAndOneThatDefinesTheRadius() {
    var nearest = new NearestSite();

    assertThat(PLAIN.withRules(ServiceRules.DEFAULT.with(nearest))).isEqualTo(PLAIN);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ServiceRules(List.of(nearest, nearest)))
        .withMessage("nearestSite cannot be combined with nearestSite");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ServiceRules(List.of()))
        .withMessage("one rule must define the radius");
  }

  @Test
  void aScoreCannotLoseItsDepots() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Question.score(SITE).withFixed(null))
        .withMessage("a score needs depots");
  }

  /// A field that the builder forgot would be lost when a plan is published.
  @Test
  void aPlansBuilderCopiesEveryField() {
    var statistics = new Plan.SiteStatistics(SITE.at(0), 0, new long[] {4}, new double[] {3});
    var plan =
        new Plan(
            PLAIN,
            new Plan.Publication(
                7,
                "identity",
                Instant.ofEpochSecond(1),
                Instant.ofEpochSecond(2),
                List.of(new Plan.Step("pin", 1, 2))),
            new Plan.CoveredDrops(
                Coverage.of(new Coverage.Entry(0, 1, 4)),
                List.of(1),
                new TreeMap<>(Map.of(0, 2L)),
                OptionalLong.of(9),
                Optional.of(true)),
            new Plan.SiteLayout(SITE, 3, List.of(statistics)),
            new Plan.Proof(new Certificate(SITE, new long[] {1}, 2), 1),
            new Plan.SiteHistory(
                List.of(new SiteLabel(8, Map.of())), 20, new Plan.Movement(6, 1, 1, 1)),
            List.of(Plan.builder(Question.sites(2), SITE, 4).build()));

    assertThat(plan.toBuilder().build()).isEqualTo(plan);
  }
}
