package depot.plan;

import depot.geometry.Points;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Makes a [Plan]. Each setter is named for the plan's accessor, which says what the value means.
/// What is not set is empty, absent or 0, and the sites are numbered from 0.
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public final class PlanBuilder {
  private Question question;
  private Points sites;
  private double radius;
  private Certificate certificate;
  private long id;
  private @Nullable String cluster;
  private Instant issuedAt = Instant.EPOCH;
  private @Nullable Instant publishedAt;
  private List<Plan.Step> steps = List.of();
  private Coverage coverage = Coverage.NONE;
  private List<Integer> missing = List.of();
  private SortedMap<Integer, Long> leftOut = new TreeMap<>();
  private final List<ServiceRule.Details> details = new ArrayList<>();
  private OptionalLong rejectedRows = OptionalLong.empty();
  private Optional<Boolean> weighted = Optional.empty();
  private int leastSites;
  private @Nullable List<SiteLabel> labels;
  private long nextSiteId;
  private Plan.@Nullable Movement movement;
  private List<Plan> smallerPlans = List.of();

  PlanBuilder(Question question, Points sites, double radius) {
    this.question = question;
    this.sites = sites;
    this.radius = radius;
    this.certificate = Certificate.none(sites.space());
  }

  static PlanBuilder copyOf(Plan plan) {
    return new PlanBuilder(plan.question(), plan.sites(), plan.radius())
        .certificate(plan.certificate())
        .id(plan.id())
        .cluster(plan.cluster())
        .issuedAt(plan.issuedAt())
        .publishedAt(plan.publishedAt())
        .steps(plan.steps())
        .coverage(plan.coverage())
        .missing(plan.missing())
        .leftOut(plan.leftOut())
        .rejectedRows(plan.rejectedRows())
        .weighted(plan.weighted())
        .addDetails(plan.layout().details())
        .leastSites(plan.leastSites())
        .labels(plan.labels())
        .nextSiteId(plan.nextSiteId())
        .movement(plan.movement())
        .smallerPlans(plan.smallerPlans());
  }

  /// @throws IllegalArgumentException unless each site has an id of its own
  public Plan build() {
    return new Plan(
        question,
        new Plan.Publication(id, cluster, issuedAt, publishedAt, steps),
        new Plan.CoveredDrops(coverage, missing, leftOut, rejectedRows, weighted),
        new Plan.SiteLayout(sites, radius, details),
        new Plan.Proof(certificate, leastSites),
        new Plan.SiteHistory(
            labels == null ? SiteLabel.numbered(sites.size()) : labels, nextSiteId, movement),
        smallerPlans);
  }

  /// Sets [Plan#statistics()], or takes them away if null.
  public PlanBuilder statistics(Plan.@Nullable SiteStatistics value) {
    details.removeIf(Plan.SiteStatistics.class::isInstance);
    return addDetails(value == null ? List.of() : List.of(value));
  }

  /// Adds to [Plan#details(Class)], in place of any of the same types.
  public PlanBuilder addDetails(List<ServiceRule.Details> values) {
    for (ServiceRule.Details value : values) {
      details.removeIf(value.getClass()::isInstance);
      details.add(value);
    }
    return this;
  }

  public PlanBuilder question(Question value) {
    question = value;
    return this;
  }

  public PlanBuilder sites(Points value) {
    sites = value;
    return this;
  }

  public PlanBuilder radius(double value) {
    radius = value;
    return this;
  }

  public PlanBuilder certificate(Certificate value) {
    certificate = value;
    return this;
  }

  public PlanBuilder id(long value) {
    id = value;
    return this;
  }

  public PlanBuilder cluster(@Nullable String value) {
    cluster = value;
    return this;
  }

  public PlanBuilder issuedAt(Instant value) {
    issuedAt = value;
    return this;
  }

  public PlanBuilder publishedAt(@Nullable Instant value) {
    publishedAt = value;
    return this;
  }

  public PlanBuilder steps(List<Plan.Step> value) {
    steps = value;
    return this;
  }

  public PlanBuilder coverage(Coverage value) {
    coverage = value;
    return this;
  }

  public PlanBuilder missing(List<Integer> value) {
    missing = value;
    return this;
  }

  public PlanBuilder leftOut(SortedMap<Integer, Long> value) {
    leftOut = value;
    return this;
  }

  public PlanBuilder rejectedRows(OptionalLong value) {
    rejectedRows = value;
    return this;
  }

  public PlanBuilder weighted(Optional<Boolean> value) {
    weighted = value;
    return this;
  }

  public PlanBuilder leastSites(int value) {
    leastSites = value;
    return this;
  }

  public PlanBuilder labels(List<SiteLabel> value) {
    labels = value;
    return this;
  }

  public PlanBuilder nextSiteId(long value) {
    nextSiteId = value;
    return this;
  }

  public PlanBuilder movement(Plan.@Nullable Movement value) {
    movement = value;
    return this;
  }

  public PlanBuilder smallerPlans(List<Plan> value) {
    smallerPlans = value;
    return this;
  }
}
