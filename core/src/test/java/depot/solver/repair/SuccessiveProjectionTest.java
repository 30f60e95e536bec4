package depot.solver.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.plan.Siting;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.greedy.FarthestFirst;
import depot.solver.index.BucketIndex;
import depot.solver.state.TentativeSolution;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SuccessiveProjectionTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Property(seed = "1", tries = 100)
  void aCircumcentreIsEquallyFarFromItsSites(@ForAll long seed, @ForAll boolean onSphere) {
    Points points = Fixtures.even(onSphere ? Space.GEO : PLANE, 3, 1, new SplittableRandom(seed));
    double[][] sites = Vec.unpack(Vectors.of(points));
    Circumcentre corner = Circumcentre.of(sites[0], sites[1], sites[2]);
    for (double[] site : sites) {
      assertThat(Math.sqrt(Vec.squaredChord(site, corner.at())) / corner.radius())
          .isCloseTo(1, within(1e-6));
    }
  }

  @Property(seed = "1", tries = 40)
  void everyKnownDropEndsUpCoveredByShortMoves(@ForAll long seed, @ForAll boolean onSphere) {
    var random = new SplittableRandom(seed);
    Space space = onSphere ? Space.GEO : PLANE;
    Points drops = Fixtures.even(space, 3_000, 1, random);
    Points depots = FarthestFirst.traverse(drops, 30);
    var problem = new Problem(space, 27, Siting.ANYWHERE, depots.select(27, 28, 29));
    double[][] before = Vec.unpack(Vectors.of(depots));
    double radius = farthest(drops, before);

    TentativeSolution result = project(problem, drops, before, 0.9 * radius, 0.04 * radius);

    double[][] after = Vec.concat(result.sites(), Arrays.copyOfRange(before, 27, 30));
    assertThat(farthest(drops, after)).isLessThan(1.001 * result.radius());
    for (int site = 0; site < after.length; site++) {
      assertThat(Math.sqrt(Vec.squaredChord(before[site], after[site])))
          .isLessThan(0.0401 * radius);
    }
  }

  /// A honeycomb of radius 1 is shaken, and one audit finds the deepest drop of each gap. To cover
  /// just those would leave their neighbours uncovered.
  @Test
  void gapsCloseThoughOnlyOneDropInEachIsKnown() {
    var random = new SplittableRandom(1);
    var honeycomb = new double[100][];
    Arrays.setAll(
        honeycomb,
        site ->
            new double[] {
              Math.sqrt(3) * (site % 10 + site / 10 % 2 / 2.0 - 1) + random.nextDouble(0.1),
              1.5 * (site / 10 - 1) + random.nextDouble(0.1)
            });
    Points all = lattice(0.02);
    Points sites = Vec.pack(honeycomb).locate(PLANE);
    Points found =
        AuditRequest.beyond(sites, 0.9).run(ShardId.root(0), List.of(Segment.of(all))).drops(PLANE);

    TentativeSolution result =
        project(new Problem(PLANE, 100, Siting.ANYWHERE), found, honeycomb, 1, 0.2);

    assertThat(farthest(all, honeycomb)).isGreaterThan(1.02);
    assertThat(farthest(all, result.sites())).isLessThan(1.005);
  }

  private static TentativeSolution project(
      Problem problem, Points drops, double[][] depots, double radius, double maxMove) {
    ParallelLoop loop = Fixtures.loop(1);
    BucketIndex known = Fixtures.known(drops, depots.length, radius, loop);
    ActiveConstraints constraints = ActiveConstraints.of(known, depots, radius, maxMove, loop);
    return new SuccessiveProjection(problem, constraints, depots, maxMove)
        .run(radius, 0, () -> false);
  }

  private static Points lattice(double spacing) {
    int side = (int) (10 / spacing);
    return new Points(
        PLANE,
        IntStream.range(0, 2 * side * side)
            .mapToDouble(at -> spacing * (at % 2 == 0 ? at / 2 % side : at / 2 / side))
            .toArray());
  }

  private static double farthest(Points drops, double[][] sites) {
    return Arrays.stream(Vec.unpack(Vectors.of(drops)))
        .mapToDouble(drop -> Fixtures.chord(drop, sites))
        .max()
        .orElseThrow();
  }
}
