package depot.planner;

import static depot.planner.Plans.ask;
import static depot.planner.Plans.drops;
import static depot.planner.Plans.issued;
import static depot.planner.QuestionsTest.verified;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.NetExtractor;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.query.AreaFilter;
import depot.query.CountQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.spatial.Area;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ScopeTest {
  private static final Polygon FRAME = new Polygon(List.of(square(0, 0, 10), square(4, 4, 2)));

  @Test
  void boundariesAreInsideAndHolesAreNot() {
    var area =
        new Area(
            Space.EUCLIDEAN_2, List.of(FRAME, new Polygon(List.of(square(9, 9, 3)))), List.of());
    Points inside = Points.of(Space.EUCLIDEAN_2, 0, 0, 10, 5, 4, 5, 1, 4, 9.5, 9.5, 12, 12);
    Points outside = Points.of(Space.EUCLIDEAN_2, 5, 5, -1, 0, -1, 4, 11, 5, Math.nextUp(4.0), 5);

    assertThat(keptBy(area, inside.concat(outside))).isEqualTo(inside);
  }

  @Property(seed = "1", tries = 200)
  void aClippedSegmentIsTheSegmentOfTheDropsInTheArea(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points all = lattice(Shapes.anySpace(random), random);
    var area = new Area(all.space(), stars(random), stars(random));
    Segment expected = Segment.of(keptBy(area, all));

    Segment clipped = Segment.of(all).clippedTo(area);

    assertThat(clipped.drops()).isEqualTo(expected.drops());
    assertThat(Segment.of(all.space(), List.of(clipped)).bytes().mismatch(expected.bytes()))
        .isEqualTo(-1);
    int level = random.nextInt(100, 300);
    int budget = random.nextInt(1, 3_000);
    assertThat(NetExtractor.of(clipped, level, budget))
        .isEqualTo(NetExtractor.of(expected, level, budget));
  }

  /// Many drops of the lattice lie on edges and corners, where the verifier must agree too.
  @Property(seed = "2", tries = 200)
  void aScopedPlanServesItsDropsAndCountsTheRest(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points all = lattice(Shapes.anySpace(random), random);
    List<Points> partitions = Shapes.split(all, 3, random);
    boolean some = random.nextBoolean();
    var scope = new Scope(some ? List.of(0, 2) : List.of(), stars(random), stars(random));
    Points asked = some ? partitions.get(0).concat(partitions.get(2)) : all;
    Points kept = keptBy(new Area(all.space(), scope.within(), scope.exclude()), asked);
    Question question = question(random.nextInt(1, 30), random.nextInt(6) == 0, scope);

    if (kept.isEmpty()) {
      assertThat(ask(drops(partitions), question)).isInstanceOf(PlanOutcome.Unanswerable.class);
    } else {
      Plan plan = verified(question, partitions);
      assertThat(plan.coverage().drops()).isEqualTo(kept.size());
      assertThat(plan.dropsLeftOut()).isEqualTo(asked.size() - kept.size());
      assertThat(plan.radius()).isGreaterThanOrEqualTo(Shapes.radius(kept, plan.sites()));
    }
  }

  @Test
  void neitherAnEarlierPlanNorACachedNetCrossesScopes() {
    Points near = Points.of(Space.EUCLIDEAN_2, 1, 1, 2, 1, 3, 3, 1, 8);
    Points far = Points.of(Space.EUCLIDEAN_2, 100, 100, 200, 100, 300, 300, 100, 800);
    var planner =
        new Planner(drops(List.of(near, far)), PlanPublisher.ALONE, InstantSource.system(), 1);
    Deadline now = Deadline.after(0, System::nanoTime);
    Plan whole = issued(planner.answer(question(2, false, Scope.EVERYTHING), now, null, _ -> {}));

    for (Scope scope :
        List.of(
            new Scope(List.of(0), List.of(), List.of()),
            new Scope(List.of(), List.of(FRAME), List.of()))) {
      Plan plan = issued(planner.answer(question(2, false, scope), now, whole, _ -> {}));
      assertThat(Shapes.radius(plan.sites().concat(plan.certificate().rows()), near)).isZero();
      assertThat(plan.movement()).isNull();
      assertThat(issued(planner.answer(question(2, false, scope), now, plan, _ -> {})).movement())
          .isNotNull();
    }
  }

  @Test
  void theSampleOfDistancesIsSizedForTheDropsInTheArea() {
    var random = new SplittableRandom(1);
    var inside = new Points(Space.EUCLIDEAN_2, random.doubles(2 * 50, 0, 3).toArray());
    var outside = new Points(Space.EUCLIDEAN_2, random.doubles(2 * 70_000, 20, 30).toArray());
    var scope = new Scope(List.of(), List.of(FRAME), List.of());

    Plan plan = verified(question(2, false, scope), List.of(inside, outside));

    Distances distances = requireNonNull(requireNonNull(plan.statistics()).distances());
    assertThat(distances.sampled()).isEqualTo(50);
    assertThat(distances.mean().error()).isZero();
  }

  @Test
  void anAreaQuerySurvivesEncoding() {
    var area =
        new Area(Space.EUCLIDEAN_2, List.of(FRAME), List.of(new Polygon(List.of(square(0, 0, 1)))));
    var query = new AreaFilter(area).around(new CountQuery(area.space()));
    var snapshot =
        PartitionSnapshot.of(
            3, 7, List.of(Segment.of(Points.of(area.space(), 1, 1, 2, 2, 2, 2, 5, 5))));

    Object answer = PartitionQuery.decode(ByteBuffer.wrap(query.encode())).answer(snapshot);

    assertThat(answer).isEqualTo(Coverage.of(new Coverage.Entry(3, 7, 2)));
    assertThat(query.decodeResult(ByteBuffer.wrap(query.encodeResult((Coverage) answer))))
        .isEqualTo(answer);
  }

  private static Question question(int k, boolean oneRound, Scope scope) {
    return Question.of(k, 0)
        .withSiting(Siting.AT_DROPS)
        .withOneRound(oneRound)
        .withThreads(2)
        .withScope(scope);
  }

  private static Points keptBy(Area area, Points points) {
    return points.select(
        IntStream.range(0, points.size())
            .filter(point -> area.contains(points.coordinates(), points.offset(point)))
            .toArray());
  }

  private static Points square(double x, double y, double side) {
    return Points.of(Space.EUCLIDEAN_2, x, y, x + side, y, x + side, y + side, x, y + side, x, y);
  }

  private static Points lattice(Space space, SplittableRandom random) {
    double step = random.nextBoolean() ? 0.5 : 0.1;
    int steps = (int) (20 / step);
    return new Points(
        space,
        random
            .ints(random.nextLong(1, 5_000) * space.axes(), -steps, steps)
            .mapToDouble(n -> n * step)
            .toArray());
  }

  /// Up to two eight-pointed stars with whole coordinates, each with a target.
  private static List<Polygon> stars(SplittableRandom random) {
    return Stream.generate(() -> star(random)).limit(random.nextInt(3)).toList();
  }

  private static Polygon star(SplittableRandom random) {
    int x = random.nextInt(-10, 10);
    int y = random.nextInt(-10, 10);
    var shell = new Points.Builder(Space.EUCLIDEAN_2);
    for (int spoke = 0; spoke < 8; spoke++) {
      int length = random.nextInt(3, 16);
      double angle = spoke * Math.PI / 4;
      shell.add(
          new double[] {
            x + length * Math.rint(Math.cos(angle)), y + length * Math.rint(Math.sin(angle))
          },
          0);
    }
    return new Polygon(List.of(shell.add(shell.build(), 0).build(), square(x - 1, y - 1, 2)));
  }
}
