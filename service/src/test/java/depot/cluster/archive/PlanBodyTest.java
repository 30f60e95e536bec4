package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.RoadMaps;
import depot.formats.CertificateHeader;
import depot.formats.PlanJson;
import depot.formats.SiteFormats;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Goal;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.plan.SolidDiscs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

class PlanBodyTest {
  @Test
  void solidDiscsComeBackBitForBit() {
    Points points = Points.of(Space.EUCLIDEAN_2, 1, 2, 3, 4.5);
    var discs =
        new SolidDiscs(points, new double[] {0.7, 2}, new double[] {0.1, 0}, new long[] {5, 6});
    var certificate =
        new Certificate(points, new long[] {7, 8}, 1, discs, Certificate.Centres.ANYWHERE);
    Plan sample = SamplePlans.at(null, 1);
    var plan =
        Plan.builder(sample.question(), sample.sites(), 2)
            .issuedAt(sample.issuedAt())
            .coverage(sample.coverage())
            .missing(sample.missing())
            .certificate(certificate)
            .steps(sample.steps())
            .build();

    assertThat(PlanBody.of(plan).plan().certificate())
        .usingRecursiveComparison()
        .isEqualTo(certificate);
  }

  /// The next double is then farther off than any rounding to decimals.
  @Test
  void anEnormousFactorComesBack() {
    Plan sample = SamplePlans.at(null, 1);
    var weak = new Certificate(sample.sites().select(0), new long[] {1}, 3e-13);
    Plan plan = Plan.builder(sample.question(), sample.sites(), 2).certificate(weak).build();

    assertThat(PlanBody.of(plan).plan().factor()).isEqualTo(plan.factor()).isGreaterThan(1e12);
  }

  /// The plan's weight is then more than its sites' total.
  @Test
  void aCoverMayLeaveOutWeightThatNoRoadReaches() {
    RoadMaps.Builder roads = new RoadMaps.Builder().maxLeg(1_000);
    for (int island = 0; island < 3; island++) {
      roads.addVertex(island, 0, true);
      roads.addVertex(island, 0.01, true);
      roads.addArc(2 * island, 2 * island + 1, 60_000);
      roads.addArc(2 * island + 1, 2 * island, 60_000);
    }
    Drops drops =
        Drops.weighted(Points.of(Space.GEO, 1e-4, 0, 1e-4, 0.01, 1, 0, 2, 0), 150, 150, 2.5, 0.5);
    Question question =
        Question.sites(List.of(1, 2))
            .withRoads(ByRoad.on(roads.build(_ -> {})))
            .withLeaveOut(3)
            .withSeconds(0);
    Plan plan = KCenter.of(List.of(drops)).reproducible(1).solve(question);

    assertThat(PlanBody.of(plan).plan().forEachK())
        .hasSize(2)
        .allSatisfy(one -> assertThat(one.weight().orElseThrow()).isEqualByComparingTo("303"));

    ObjectNode forged = PlanJson.toTree(plan);
    ((ObjectNode) forged.at("/smallerPlans/0")).put("weight", 300);
    assertThatThrownBy(
            () -> PlanJson.read(PlanJson.write(forged), CertificateHeader::withoutRows, it -> it))
        .hasMessageContaining("weight must be");
  }

  static Stream<Question> withAValueForEachCandidate() {
    List<String> values = List.of("9", "1", "7", "8");
    return Stream.of(
        Question.of(new Goal.MinCost(0, 0, List.of(), 1).withOwn(values)),
        Question.of(
            new Goal.MinCost(Goal.Limits.of(List.of(1, 2)), 0, List.of(), 1).withOwn(values)),
        Question.sites(2)
            .withRules(ServiceRules.DEFAULT.with(Capacity.parse("5").withOwn(List.of(), values))));
  }

  @ParameterizedTest
  @MethodSource("withAValueForEachCandidate")
  void theFrontAloneHasTheSitesThoughTheCandidatesAreMore(Question question) {
    Points places = Points.of(Space.EUCLIDEAN_2, 0, 0, 0, 1, 50, 0, 50, 1);
    Plan plan = KCenter.of(places).solve(question.withCandidates(places).withSeconds(0));
    PlanBody whole = PlanBody.of(plan);

    Plan front = new PlanBody(Arrays.copyOf(whole.bytes(), whole.frontLength())).plan();

    assertThat(front.sites().size()).isEqualTo(2);
    assertThat(SiteFormats.csv(front)).isEqualTo(SiteFormats.csv(whole.plan()));
    assertThat(whole.plan().question().siting()).isEqualTo(plan.question().siting());
  }
}
