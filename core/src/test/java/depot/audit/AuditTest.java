package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AuditTest {
  @Property(seed = "1", tries = 200)
  void findsTheRadiusThatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 4_000), random);
    Points sites = drops.select(random.ints(random.nextInt(1, 60), 0, drops.size()).toArray());
    double radius = Shapes.radius(drops, sites);
    double beyond = radius * random.nextDouble(0.99);

    AuditResult audit = run(AuditRequest.counting(sites), drops, random);
    AuditResult worst = run(AuditRequest.beyond(sites, beyond), drops, random);

    assertThat(audit.radius()).isCloseTo(radius, withinPercentage(4e-6));
    assertThat(worst.radius()).isCloseTo(radius, withinPercentage(4e-6));
    assertThat(audit.findings().stream().mapToLong(AuditResult.Finding::drops).sum())
        .isEqualTo(drops.size());
    for (AuditResult.Finding finding : worst.findings()) {
      var drop = new Points(drops.space(), finding.drop());
      assertThat(Shapes.gap(drop, 0, drops)).isZero();
      assertThat(Shapes.gap(drop, 0, sites)).isGreaterThan(beyond * (1 - 1e-7));
    }
  }

  /// Random sites in a plain cloud leave no ties, so each site's figures are unique.
  @Property(seed = "2", tries = 40)
  void countsEachSiteAsAScanDoes(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    var drops = new Points(space, random.doubles(30_000L * space.axes(), -90, 90).toArray());
    var sites =
        new Points(space, random.doubles(random.nextLong(1, 30) * space.axes(), -90, 90).toArray());
    assertCountsAsAScan(drops, sites, random);
  }

  /// With a few drops for each site, all are found among neighbours. The patch has any width, and
  /// may reach a pole or the date line.
  @Property(seed = "5", tries = 60)
  void auditsSparseSegmentsAsAScanDoes(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = random.nextBoolean() ? Space.GEO : Shapes.anySpace(random);
    double width = 90 * Math.pow(10, -random.nextDouble(4));
    double north = random.nextBoolean() ? 90 : random.nextDouble(90);
    var coordinates = new double[4_300 * space.axes()];
    for (int at = 0; at < coordinates.length; at++) {
      double east = 180 + random.nextDouble(-width, width);
      coordinates[at] =
          at % space.axes() == 0 ? north - random.nextDouble(width) : Math.IEEEremainder(east, 360);
    }
    var both = new Points(space, coordinates);
    Points sites = both.select(IntStream.range(0, 300).toArray());
    Points drops = both.select(IntStream.range(300, both.size()).toArray());
    double radius = Shapes.radius(drops, sites);

    assertCountsAsAScan(drops, sites, random);
    assertThat(run(AuditRequest.beyond(sites, 0.9999 * radius), drops, random).radius())
        .isCloseTo(radius, withinPercentage(4e-6));
  }

  private static void assertCountsAsAScan(Points drops, Points sites, SplittableRandom random) {
    var counts = new long[sites.size()];
    var radii = new double[sites.size()];
    for (int drop = 0; drop < drops.size(); drop++) {
      int site = Shapes.nearest(drops, drop, sites);
      counts[site] += 2;
      radii[site] = Math.max(radii[site], drops.distance(drop, sites, site));
    }
    for (AuditResult.Finding finding :
        run(AuditRequest.counting(sites), drops.concat(drops), random).findings()) {
      assertThat(finding.drops()).isEqualTo(counts[finding.site()]);
      assertThat(finding.distance()).isEqualTo(radii[finding.site()]);
      counts[finding.site()] = 0;
    }
    assertThat(counts).containsOnly(0);
  }

  @Property(seed = "6", tries = 200)
  void aDropThatTiesCountsForTheSameSiteHoweverItIsFound(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    double step = random.nextBoolean() ? 1 : 1e-6;
    var drops =
        new Points(
            space,
            random.ints(3_000L * space.axes(), -12, 13).mapToDouble(it -> it * step).toArray());
    Points sites = drops.select(random.ints(random.nextInt(2, 400), 0, drops.size()).toArray());
    var audit = AuditRequest.counting(sites);

    var counts = new long[sites.size()];
    for (int drop = 0; drop < drops.size(); drop++) {
      counts[audit.siteOf(drops, drop)]++;
    }
    run(audit, drops, random).findings().forEach(found -> counts[found.site()] -= found.drops());

    assertThat(counts).containsOnly(0);
  }

  /// With more sites than drops, these are found among neighbours and not filtered.
  @Property(seed = "4", tries = 20)
  void findsTheRadiusAmongManySites(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points both = Shapes.awkward(Shapes.anySpace(random), 3_000, random);
    Points drops = both.select(random.ints(300, 0, both.size()).toArray());
    Points sites = both.select(random.ints(2_000, 0, both.size()).toArray());
    double radius = Shapes.radius(drops, sites);

    AuditResult audit = run(AuditRequest.counting(sites), drops, random);
    AuditResult worst = run(AuditRequest.beyond(sites, radius / 2), drops, random);

    assertThat(audit.radius()).isCloseTo(radius, withinPercentage(4e-6));
    assertThat(worst.radius()).isCloseTo(radius, withinPercentage(4e-6));
    assertThat(audit.findings().stream().mapToLong(AuditResult.Finding::drops).sum())
        .isEqualTo(drops.size());
  }

  @Property(seed = "3", tries = 100)
  void aLookupFindsExactlyTheDrops(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points called = Shapes.awkward(Shapes.anySpace(random), 600, random);
    Points drops = called.select(random.ints(400, 0, called.size()).toArray());
    var places = IntStream.range(0, drops.size()).mapToObj(drops::select).toList();
    assertThat(DropLookup.of(called, List.of(Segment.of(drops))).stream().toArray())
        .isEqualTo(
            IntStream.range(0, called.size())
                .filter(point -> places.contains(called.select(point)))
                .toArray());
  }

  private static AuditResult run(AuditRequest audit, Points drops, SplittableRandom random) {
    AuditResult result = AuditResult.NONE;
    int partition = 0;
    for (Points part : Shapes.split(drops, random.nextInt(1, 4), random)) {
      result =
          result.merge(
              audit.run(
                  ShardId.root(partition++),
                  Shapes.split(part, 2, random).stream().map(Segment::of).toList()));
    }
    return result;
  }
}
