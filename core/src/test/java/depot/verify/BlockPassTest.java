package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Capacity;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.plan.Question;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// The pass that settles blocks must learn what a plain pass does, which measures each drop exactly
/// against every site and box.
class BlockPassTest {
  private static final int SITES = 12;

  /// Towns of every size, on a lattice that makes ties. One stands midway between two sites.
  record Scene(Space space, double unit, int seed) {
    Points sites() {
      return new Points(
          space,
          new SplittableRandom(seed)
              .ints((long) SITES * space.axes(), -8, 8)
              .mapToDouble(it -> it * unit)
              .toArray());
    }

    List<Drops> batches() {
      var random = new SplittableRandom(seed);
      Points sites = sites();
      var batches = new ArrayList<Drops>();
      for (int batch = 0; batch < 3; batch++) {
        var drops = new Drops.Builder(space, 16);
        for (int town = 0; town < 8; town++) {
          double[] one = sites.at(random.nextInt(SITES));
          double[] other = sites.at(random.nextInt(SITES));
          double step = Math.scalb(unit, -7 - 2 * town);
          for (int left = random.nextInt(600); left > 0; left--) {
            var place = new double[space.axes()];
            Arrays.setAll(place, i -> (one[i] + other[i]) / 2 + step * random.nextInt(-200, 200));
            long count = random.nextLong(1, 4);
            drops.add(place, 0, count, count * Weights.UNIT);
          }
        }
        batches.add(drops.build());
      }
      return batches;
    }

    double distance(Drops drops, int drop, Points sites, int site) {
      return new ReferenceGeometry(space).distance(drops.places(), drop, sites, site);
    }
  }

  static Stream<Scene> scenes() {
    return Stream.of(Space.values())
        .flatMap(space ->
            IntStream.range(0, 12)
                .mapToObj(
                    seed -> new Scene(space, List.of(8.0, 0.25, 0x1p-12).get(seed % 3), seed)));
  }

  static Stream<Scene> flatScenes() {
    return scenes().filter(scene -> scene.space.axes() == 2);
  }

  @ParameterizedTest
  @MethodSource("scenes")
  void nearestSitesAndDistances(Scene scene) throws IOException {
    Points sites = scene.sites();
    var geometry = new ReferenceGeometry(scene.space);
    double radius = 2.1 * scene.unit * (scene.space == Space.GEO ? 111_000 : 1);
    var expected = new NearestSiteCounts(SITES);
    var far = new ArrayList<Double>();
    double sum = 0;
    long below = 0;
    for (Drops drops : scene.batches()) {
      VantagePointTree.Search search =
          new VantagePointTree(geometry.vectors(sites), 5 * geometry.chordError())
          .new Search(geometry.vectors(drops.places()));
      for (int drop = 0; drop < drops.size(); drop++) {
        int[] nearest = search.nearest(drop, -1);
        double distance = Double.POSITIVE_INFINITY;
        for (int site = 0; site < SITES; site++) {
          distance = Math.min(distance, scene.distance(drops, drop, sites, site));
        }
        expected.add(nearest, distance, drops.count(drop), drops.weight(drop));
        sum += distance * (double) drops.count(drop);
        below += distance < radius / 3 ? drops.count(drop) : 0;
        if (distance >= radius) {
          far.add(distance);
        }
      }
    }
    var estimate = new Distances.Estimate(radius / 3, 0);
    var statistics =
        new Plan.SiteStatistics(
            sites.at(0),
            1,
            new long[SITES],
            new double[0],
            null,
            new Distances(1, estimate, estimate, estimate, estimate),
            null);
    var check =
        new NearestSiteCheck(
            Plan.builder(Question.of(SITES, 0), sites, radius).statistics(statistics).build());
    var heard = new ArrayList<Double>();

    for (Drops drops : scene.batches()) {
      check.accept(inScope(drops), (_, _, distance) -> heard.add(distance));
    }

    DataInputStream share = shareOf(check);
    var found = new NearestSiteCounts(SITES);
    found.readShare(share);
    assertThat(found.groups()).isEqualTo(expected.groups());
    assertThat(share.readInt()).isEqualTo(-1);
    assertThat(share.readDouble()).isCloseTo(sum, withinPercentage(1e-7));
    assertThat(share.readLong()).isEqualTo(below);
    assertThat(heard.stream().filter(distance -> distance >= radius)).hasSameSizeAs(far);
  }

  @ParameterizedTest
  @MethodSource("flatScenes")
  void boxesThatTouchAndOverlap(Scene scene) {
    Assignment boxes = boxes(scene);
    var found = new BoxDemands(boxes.lows(), boxes.highs());
    var expected = new long[SITES];
    var inTwo = new long[2];
    for (Drops drops : scene.batches()) {
      OrderedDrops ordered = OrderedDrops.of(drops);
      found.add(ordered);
      found.forEachRun(
          ordered, (_, from, to, inAnother) -> inTwo[0] += inAnother ? ordered.count(from, to) : 0);
      for (int drop = 0; drop < drops.size(); drop++) {
        List<Integer> holding = boxesOf(boxes, drops.places().at(drop));
        inTwo[1] += holding.size() > 1 ? drops.count(drop) : 0;
        if (!holding.isEmpty()) {
          int box = found.boxOf(drops.places(), drop);
          assertThat(box).isIn(holding);
          expected[box] += drops.weight(drop);
        }
      }
    }

    assertThat(IntStream.range(0, SITES).mapToLong(found::seen).toArray()).isEqualTo(expected);
    assertThat(inTwo[0]).isEqualTo(inTwo[1]);
  }

  @ParameterizedTest
  @MethodSource("flatScenes")
  void theTripsOfAnAssignment(Scene scene) throws IOException {
    Points sites = scene.sites();
    Assignment boxes = boxes(scene);
    Question question = Question.of(SITES, 0).withCapacity("2x");
    var check =
        new CapacityCheck(
            question.rules().find(Capacity.class).orElseThrow(),
            Plan.builder(question, sites, 1).addDetails(List.of(boxes)).build());
    var lookup = new BoxDemands(boxes.lows(), boxes.highs());
    var longest = new double[SITES];
    var shortest = new double[SITES];
    Arrays.fill(shortest, Double.POSITIVE_INFINITY);
    for (Drops drops : scene.batches()) {
      check.accept(inScope(drops));
      for (int drop = 0; drop < drops.size(); drop++) {
        int site = lookup.boxOf(drops.places(), drop);
        if (site >= 0) {
          longest[site] = Math.max(longest[site], scene.distance(drops, drop, sites, site));
          shortest[site] = Math.min(shortest[site], scene.distance(drops, drop, sites, site));
        }
      }
    }

    DataInputStream share = shareOf(check);
    share.skipNBytes(share.available() - 2L * SITES * Double.BYTES);
    for (int site = 0; site < SITES; site++) {
      assertThat(share.readDouble()).isEqualTo(longest[site]);
      assertThat(share.readDouble()).isEqualTo(shortest[site]);
    }
  }

  /// One for each site, and no two alike.
  private static Assignment boxes(Scene scene) {
    double[] corners = scene.sites().coordinates();
    var lows = new double[corners.length];
    var highs = new double[corners.length];
    Arrays.setAll(lows, i -> corners[i] - scene.unit * (i % 5) / 2);
    Arrays.setAll(highs, i -> corners[i] + scene.unit * (i + 1) / 8);
    var weights = new long[SITES];
    Arrays.fill(weights, 1);
    return new Assignment(
        new Points(scene.space, lows),
        new Points(scene.space, highs),
        IntStream.range(0, SITES).toArray(),
        weights);
  }

  private static List<Integer> boxesOf(Assignment boxes, double[] place) {
    return IntStream.range(0, SITES)
        .filter(box ->
            IntStream.range(0, 2)
                .allMatch(axis ->
                    place[axis] >= boxes.lows().coordinate(box, axis)
                        && place[axis] <= boxes.highs().coordinate(box, axis)))
        .boxed()
        .toList();
  }

  private static RuleCheck.DropsInScope inScope(Drops drops) {
    return new RuleCheck.DropsInScope(0, OrderedDrops.of(drops));
  }

  private static DataInputStream shareOf(RuleCheck check) throws IOException {
    var bytes = new ByteArrayOutputStream();
    check.writeShare(new DataOutputStream(bytes));
    return WrittenShare.input(bytes.toByteArray());
  }
}
