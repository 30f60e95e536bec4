package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.audit.AuditRequest;
import depot.audit.BandAudit;
import depot.audit.DistanceBins;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.FormatLevel;
import depot.query.BandDropsQuery;
import depot.query.BandQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.spatial.Rounding;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DistanceQuantileTest {
  /// Drops in three partitions of two runs, on a cluster of some format level.
  private record Cluster(DropSource all, int formatLevel, List<Class<?>> asked)
      implements DropSource {
    static Cluster of(Points drops, int formatLevel) {
      List<Segment> runs =
          Shapes.split(drops, 6, new SplittableRandom(1)).stream().map(Segment::of).toList();
      List<PartitionSnapshot> snapshots =
          IntStream.range(0, 3)
              .mapToObj(it -> PartitionSnapshot.of(it, 1, runs.subList(2 * it, 2 * it + 2)))
              .toList();
      return new Cluster(
          new LocalDropSource(drops.space(), snapshots, ForkJoinPool.commonPool()),
          formatLevel,
          new ArrayList<>());
    }

    DistanceQuantile.Radius radius(Points sites, int leftOut, double guess) {
      Deadline unlimited = Deadline.after(1, () -> 0);
      var cut = new Cut(this, pin(unlimited), unlimited, 1);
      return DistanceQuantile.published(
          cut, sites, leftOut * Weights.UNIT, DistanceQuantile.around(cut, sites, guess));
    }

    @Override
    public Space space() {
      return all.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return all.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return all.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      assertThat(query.formatLevel()).isLessThanOrEqualTo(formatLevel);
      asked.add(query.getClass());
      return all.ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }

  @Property(seed = "1", tries = 150)
  void bothFormatLevelsFindWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = random.nextBoolean() ? Space.GEO : Shapes.anySpace(random);
    Points drops = Shapes.awkward(space, random.nextInt(1, 6_000), random);
    Points sites = drops.select(random.ints(random.nextInt(1, 30), 0, drops.size()).toArray());
    int leftOut = random.nextInt(drops.size());
    double exact = quantile(drops, sites, leftOut);
    double guess = exact * Math.exp(random.nextGaussian() / 50);

    DistanceQuantile.Radius found =
        Cluster.of(drops, FormatLevel.RELEASE_0_5).radius(sites, leftOut, guess);

    assertThat(found.radius()).isCloseTo(Rounding.radiusUp(exact), withinPercentage(4e-6));
    assertThat(found.beyond().bins()).isEqualTo(beyond(drops, sites, found.radius()));
    assertThat(Cluster.of(drops, FormatLevel.RELEASE_0_4).radius(sites, leftOut, guess))
        .isEqualTo(found);
  }

  /// All the drops are about as far from the site, so each bin of the first band holds many.
  @Example
  void aGoodGuessTakesTwoQueries() {
    var random = new SplittableRandom(2);
    var ring = new double[2 * 100_000];
    for (int at = 0; at < ring.length; at += 2) {
      double angle = random.nextDouble(2 * Math.PI);
      double distance = random.nextDouble(1, 1.001);
      ring[at] = distance * Math.cos(angle);
      ring[at + 1] = distance * Math.sin(angle);
    }
    var drops = new Points(Space.EUCLIDEAN_2, ring);
    Points site = Points.of(Space.EUCLIDEAN_2, 0, 0);
    Cluster cluster = Cluster.of(drops, FormatLevel.RELEASE_0_5);

    DistanceQuantile.Radius found = cluster.radius(site, 1_000, 1);

    assertThat(found.radius()).isEqualTo(Rounding.radiusUp(quantile(drops, site, 1_000)));
    assertThat(found.beyond().bins()).isEqualTo(beyond(drops, site, found.radius()));
    assertThat(cluster.asked()).containsExactly(BandQuery.class, BandDropsQuery.class);
  }

  private static double quantile(Points drops, Points sites, int leftOut) {
    return IntStream.range(0, drops.size())
        .mapToDouble(drop -> Shapes.gap(drops, drop, sites))
        .sorted()
        .toArray()[drops.size() - 1 - leftOut];
  }

  private static List<DistanceBins.Bin> beyond(Points drops, Points sites, double radius) {
    var counts = new long[sites.size()];
    AuditRequest tally = AuditRequest.counting(sites);
    IntStream.range(0, drops.size())
        .filter(drop -> Shapes.gap(drops, drop, sites) > radius)
        .forEach(drop -> counts[tally.siteOf(drops, drop)]++);
    return IntStream.range(0, counts.length)
        .filter(site -> counts[site] > 0)
        .mapToObj(site ->
            new DistanceBins.Bin(
                BandAudit.BINS + site, counts[site], counts[site] * Weights.UNIT, 0, 0))
        .toList();
  }
}
