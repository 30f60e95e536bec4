package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.plan.SuspectSite;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/// Checks every statement of a plan against the raw drops, which it sees once and does not keep.
///
/// Give it all the drops, in any order and from any number of threads, and then call [#finish].
public final class Verifier {
  /// A planner chooses the nearest site by chords of its own, so sites tie when their chords are
  /// within the errors of both programs: on the Earth, a tenth of a micrometre.
  private static final int ERRORS_IN_A_TIE = 5;

  /// A closed ball lies in any larger open one. This much larger is well clear of rounding.
  private static final double JUST_OVER = 1 + 1e-9;

  private final Plan plan;
  private final ReferenceGeometry ruler;
  private final VantagePointTree sites;
  private final ReferencePointInPolygon within;
  private final ReferencePointInPolygon exclude;
  private final ClaimedDrops certificateRows;
  private final ClaimedDrops sitesAtDrops;
  private final ClaimedDrops farthestDrop;
  private final CoverageCheck coverage;
  private final CertificateCheck certificate;

  /// One for each thread that has been here at once.
  private final Queue<NearestSiteCounts> idleTallies = new ConcurrentLinkedQueue<>();

  public Verifier(Plan plan) {
    this.plan = plan;
    ruler = new ReferenceGeometry(plan.space());
    sites = new VantagePointTree(ruler.vectors(plan.sites()), ERRORS_IN_A_TIE * ruler.chordError());
    coverage = new CoverageCheck(plan);
    certificate = certificateCheck(plan);
    Scope scope = plan.question().scope();
    within = new ReferencePointInPolygon(scope.within());
    exclude = new ReferencePointInPolygon(scope.exclude());
    Points none = Points.of(plan.space());
    Plan.SiteStatistics service = plan.service();
    certificateRows = new ClaimedDrops(plan.certificate().rows());
    sitesAtDrops =
        new ClaimedDrops(
            plan.question().siting() instanceof Siting.AtDrops ? plan.newSites() : none);
    farthestDrop =
        new ClaimedDrops(service == null ? none : Points.of(plan.space(), service.farthestDrop()));
  }

  /// Takes some drops of a partition, one at each point.
  public void accept(int partition, Points drops) {
    accept(partition, drops, _ -> 1);
  }

  /// Takes some drops of a partition, `counts[i]` of them at point i.
  public void accept(int partition, Points places, long[] counts) {
    if (counts.length != places.size() || Arrays.stream(counts).anyMatch(count -> count < 1)) {
      throw new IllegalArgumentException(
          "%s places need as many positive counts, not %s".formatted(places.size(), counts.length));
    }
    accept(partition, places, place -> counts[place]);
  }

  /// Takes the drops that another verifier of the same plan has seen. They do not count towards
  /// filling solid discs: for those, one verifier must see the drops itself.
  public void accept(PartialVerification other) {
    var tally = new NearestSiteCounts(plan.sites().size());
    other.served().forEach(tally::add);
    idleTallies.add(tally);
    other.drops().forEach(coverage::addServed);
    other.leftOut().forEach(coverage::addLeftOut);
    certificateRows.crossOff(other.rowsSeen());
    sitesAtDrops.crossOff(other.sitesSeen());
    farthestDrop.crossOff(other.farthestSeen());
    certificate.acceptHeavyBall(other.heavyBall());
  }

  /// What has been seen so far, for another verifier to finish with.
  public PartialVerification evidence() {
    return new PartialVerification(
        groups().entrySet().stream()
            .map(it ->
                new PartialVerification.Served(
                    it.getKey(), it.getValue().drops(), it.getValue().radius()))
            .toList(),
        coverage.served(),
        coverage.leftOut(),
        certificateRows.matched(),
        sitesAtDrops.matched(),
        farthestDrop.matched(),
        certificate.heavyBallAtDrop());
  }

  /// @param partitions all that exist, empty or not; the plan must cover each in its scope, or say
  ///   it is missing
  /// @param threads for the check of the certificate
  public VerificationResult finish(Set<Integer> partitions, int threads) {
    Map<List<Integer>, NearestSiteCounts.Group> groups = groups();
    double radius =
        groups.values().stream().mapToDouble(NearestSiteCounts.Group::radius).max().orElse(0);
    var faults = new VerificationErrors();
    coverage.report(partitions, faults);
    checkRadius(radius, faults);
    Plan.SiteStatistics service = plan.service();
    if (service != null && !plan.sites().isEmpty()) {
      checkFarthestDrop(service, faults);
      new SiteCheck(service, groups).report(faults);
    }
    sitesAtDrops
        .unmatched()
        .forEach(site ->
            faults.require(
                false, "the site at %s is not at a covered drop", text(plan.newSites(), site)));
    checkRows(faults);
    new QuestionConformanceCheck(plan).report(faults);
    certificate.objections(threads).forEach(objection -> faults.require(false, "%s", objection));
    return new VerificationResult(
        coverage.served().values().stream().mapToLong(drops -> drops).sum(),
        radius,
        faults.lines());
  }

  /// The faults in the suspects that a plan's document lists. They follow from the plan, so it does
  /// not hold them, and checking them needs no drops.
  public static List<String> checkSuspects(Plan plan, List<SuspectSite> stated) {
    var faults = new VerificationErrors();
    new SuspectCheck(plan, stated).report(faults);
    return faults.lines();
  }

  /// To need m sites for a radius is for m − 1 to leave some drop beyond it.
  static CertificateCheck certificateCheck(Plan plan) {
    Question question = plan.question();
    Certificate stated = plan.certificate();
    Certificate claim =
        switch (question.kind()) {
          case PLAN -> stated;
          case FEWEST ->
              stated.withBound(plan.leastSites() > 0 ? question.radius() * JUST_OVER : 0);
          case SCORE -> stated.withBound(0);
        };
    int k = question.kind() == Question.Kind.FEWEST ? plan.leastSites() - 1 : question.k();
    return new CertificateCheck(claim, k, question.siting(), question.fixed());
  }

  static String text(Points points, int point) {
    return Arrays.toString(points.at(point));
  }

  private void accept(int partition, Points places, IntToLongFunction counts) {
    if (places.space() != plan.space()) {
      throw new IllegalArgumentException(
          "partition %s is of space %s, but the plan is of space %s"
              .formatted(partition, places.space(), plan.space()));
    }
    if (!coverage.concerns(partition)) {
      return;
    }
    int[] inArea =
        IntStream.range(0, places.size()).filter(place -> admits(places, place)).toArray();
    long kept = IntStream.of(inArea).mapToLong(counts).sum();
    coverage.addLeftOut(
        partition, IntStream.range(0, places.size()).mapToLong(counts).sum() - kept);
    serve(partition, places.select(inArea), place -> counts.applyAsLong(inArea[place]));
  }

  private Map<List<Integer>, NearestSiteCounts.Group> groups() {
    var groups = new HashMap<List<Integer>, NearestSiteCounts.Group>();
    idleTallies.forEach(tally -> tally.addTo(groups));
    return groups;
  }

  private boolean admits(Points places, int place) {
    int xAxis = plan.space() == Space.GEO ? 1 : 0;
    double x = places.coordinate(place, xAxis);
    double y = places.coordinate(place, 1 - xAxis);
    return (within.isEmpty() || within.holds(x, y)) && !exclude.holds(x, y);
  }

  private void serve(int partition, Points places, IntToLongFunction counts) {
    NearestSiteCounts idle = idleTallies.poll();
    NearestSiteCounts tally = idle == null ? new NearestSiteCounts(plan.sites().size()) : idle;
    double[] vectors = ruler.vectors(places);
    certificate.accept(places, vectors);
    VantagePointTree.Search search = sites.new Search(vectors);
    long drops = 0;
    for (int place = 0; place < places.size(); place++) {
      int[] nearest = search.nearest(place, -1);
      tally.add(nearest, leastDistance(places, place, nearest), counts.applyAsLong(place));
      drops += counts.applyAsLong(place);
    }
    idleTallies.add(tally);
    coverage.addServed(partition, drops);
    certificateRows.crossOff(places);
    sitesAtDrops.crossOff(places);
    Plan.SiteStatistics service = plan.service();
    if (service != null && service.farthestPartition() == partition) {
      farthestDrop.crossOff(places);
    }
  }

  private double leastDistance(Points places, int place, int[] candidates) {
    double least = Double.POSITIVE_INFINITY;
    for (int site : candidates) {
      least = Math.min(least, ruler.distance(places, place, plan.sites(), site));
    }
    return least;
  }

  private void checkRadius(double radius, VerificationErrors faults) {
    faults.require(
        VerificationErrors.covers(plan.radius(), radius),
        "the radius is %s, but a drop is %s from its nearest site",
        plan.radius(),
        radius);
    faults.require(
        plan.service() == null || VerificationErrors.isTight(plan.radius(), radius),
        "the radius is %s, but no drop is over %s from its nearest site",
        plan.radius(),
        radius);
  }

  private void checkFarthestDrop(Plan.SiteStatistics service, VerificationErrors faults) {
    Points drop = Points.of(plan.space(), service.farthestDrop());
    faults.require(
        farthestDrop.unmatched().findAny().isEmpty(),
        "the farthest drop %s is not a covered drop of partition %s",
        text(drop, 0),
        service.farthestPartition());
    double distance = leastDistance(drop, 0, sites.new Search(ruler.vectors(drop)).nearest(0, -1));
    faults.require(
        VerificationErrors.isTight(plan.radius(), distance),
        "the farthest drop %s is only %s from its nearest site",
        text(drop, 0),
        distance);
  }

  private void checkRows(VerificationErrors faults) {
    Points rows = plan.certificate().rows();
    certificateRows
        .unmatched()
        .forEach(row ->
            faults.require(
                false, "the certificate's row %s is not a covered drop", text(rows, row)));
  }
}
