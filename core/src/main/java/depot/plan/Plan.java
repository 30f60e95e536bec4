package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.spatial.Rounding;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An answer: the sites, the radius that they reach, and a proof of how near it is to the optimum.
///
/// Each field of a part has an accessor here, such as [#sites()] and [#radius()].
///
/// @param question what was asked
/// @param publication its id, and when and how it was made
/// @param covered the drops that it is about
/// @param layout the sites, and how they serve those drops
/// @param proof that no plan is much better
/// @param history how the sites relate to those of earlier plans
/// @param smallerPlans if several values of k were asked for, this plan is for the greatest, and
///   these are for the others, ascending. They have the same id and cover the same drops
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Plan(
    Question question,
    Publication publication,
    CoveredDrops covered,
    SiteLayout layout,
    Proof proof,
    SiteHistory history,
    List<Plan> smallerPlans) {

  /// A plan's id, and when and how it was made.
  public record Publication(
      long id,
      @Nullable String cluster,
      Instant issuedAt,
      @Nullable Instant publishedAt,
      List<Step> steps) {
    /// Copies the steps.
    public Publication {
      steps = List.copyOf(steps);
    }
  }

  /// The drops that a plan is about.
  public record CoveredDrops(
      Coverage coverage,
      List<Integer> missing,
      SortedMap<Integer, Long> leftOut,
      OptionalLong rejectedRows,
      Optional<Boolean> weighted) {
    /// Copies the collections.
    public CoveredDrops {
      missing = missing.stream().sorted().toList();
      leftOut = Collections.unmodifiableSortedMap(new TreeMap<>(leftOut));
    }
  }

  /// A plan's sites, and how they serve its drops.
  public record SiteLayout(Points sites, double radius, List<ServiceRule.Details> details) {
    /// Copies the details.
    public SiteLayout {
      details = List.copyOf(details);
    }
  }

  /// A certificate, and what it proves beside its own bound.
  public record Proof(Certificate certificate, int leastSites) {}

  /// How a plan's sites relate to those of the plans that led to it.
  public record SiteHistory(List<SiteLabel> labels, long nextSiteId, @Nullable Movement movement) {
    /// Raises `nextSiteId` to above the ids of the labels.
    public SiteHistory {
      labels = List.copyOf(labels);
      nextSiteId = Math.max(nextSiteId, SiteLabel.idAfter(labels));
    }
  }

  /// What the final pass over all the drops found. Under a [Capacity], a site's drops are those of
  /// the [Assignment], and not those nearest to it; but a new site that could stand anywhere has 0
  /// for its nearest if it stands on any drop.
  ///
  /// @param farthestDrop the coordinates of the drop that is farthest from its nearest site
  /// @param farthestPartition the partition that holds it
  /// @param drops for each site, how many drops are nearest to it
  /// @param radii for each site, the distance to the farthest of them
  /// @param nearest for each site, the distance to the nearest of them, or 0 if it has none; null
  ///   if the plan does not say
  /// @param distances null if the plan does not say
  /// @param thousandths for each site, the [weight][Weights] of its drops; null if that is their
  ///   count at every site
  public record SiteStatistics(
      double[] farthestDrop,
      int farthestPartition,
      long[] drops,
      double[] radii,
      double @Nullable [] nearest,
      @Nullable Distances distances,
      long @Nullable [] thousandths)
      implements ServiceRule.Details {
    /// Leaves out weights that say no more than the counts.
    public SiteStatistics(
        double[] farthestDrop,
        int farthestPartition,
        long[] drops,
        double[] radii,
        double @Nullable [] nearest,
        @Nullable Distances distances,
        long @Nullable [] thousandths) {
      this.farthestDrop = farthestDrop;
      this.farthestPartition = farthestPartition;
      this.drops = drops;
      this.radii = radii;
      this.nearest = nearest;
      this.distances = distances;
      this.thousandths = Arrays.equals(thousandths, atUnitWeight(drops)) ? null : thousandths;
    }

    /// For drops that each weigh 1.
    public SiteStatistics(
        double[] farthestDrop,
        int farthestPartition,
        long[] drops,
        double[] radii,
        double @Nullable [] nearest,
        @Nullable Distances distances) {
      this(farthestDrop, farthestPartition, drops, radii, nearest, distances, null);
    }

    /// Only the figures that every exact plan must have.
    public SiteStatistics(
        double[] farthestDrop, int farthestPartition, long[] drops, double[] radii) {
      this(farthestDrop, farthestPartition, drops, radii, null, null);
    }

    /// For each site, the weight of its drops in thousandths, whether or not they were given any.
    public long[] weightsInThousandths() {
      return thousandths != null ? thousandths : atUnitWeight(drops);
    }

    /// Whether a site has drops, or under a [Capacity] a part of one.
    public boolean serves(int site) {
      return drops[site] > 0 || (thousandths != null && thousandths[site] > 0);
    }

    private static long[] atUnitWeight(long[] drops) {
      return Arrays.stream(drops).map(count -> count * Weights.UNIT).toArray();
    }
  }

  /// How far the sites stand from the nearest site of the plan that this one started from.
  ///
  /// @param fromPlan the id of that plan, or 0 if the question gave the sites
  /// @param moved how many sites are more than a tenth of the radius away
  /// @param meanDistance the mean over the sites
  /// @param farthestDistance the maximum over the sites
  public record Movement(long fromPlan, int moved, double meanDistance, double farthestDistance) {}

  /// What one step of planning cost.
  ///
  /// @param name pin, summarise, solve, audit, search, queue or issue; or a method that the search
  ///   used, which is charged nothing
  /// @param seconds the time that it took
  /// @param bytesMoved the network traffic that it caused
  /// @param slowestNode on a cluster, the node that one of its pins or queries waited for longest
  public record Step(String name, double seconds, long bytesMoved, Optional<NodeTime> slowestNode) {
    /// A step that asked no node.
    public Step(String name, double seconds, long bytesMoved) {
      this(name, seconds, bytesMoved, Optional.empty());
    }
  }

  /// How long a node took over its own partitions' part of one pin or query.
  ///
  /// @param node its id
  /// @param seconds including the time in its queue
  public record NodeTime(String node, double seconds) {
    /// The longer of two, either of which may be absent.
    public static Optional<NodeTime> longer(Optional<NodeTime> a, Optional<NodeTime> b) {
      return a.isEmpty() || (b.isPresent() && b.get().seconds > a.get().seconds) ? b : a;
    }
  }

  /// Checks the sites' ids. A [#builder] is easier to read.
  public Plan {
    smallerPlans = List.copyOf(smallerPlans);
    List<SiteLabel> labels = history.labels();
    if (labels.size() != layout.sites().size()
        || labels.stream().mapToLong(SiteLabel::id).distinct().count() != labels.size()) {
      throw new IllegalArgumentException("each site needs an id of its own");
    }
  }

  /// Begins a plan with the fields that have no default.
  public static PlanBuilder builder(Question question, Points sites, double radius) {
    return new PlanBuilder(question, sites, radius);
  }

  /// Begins a changed copy.
  public PlanBuilder toBuilder() {
    return PlanBuilder.copyOf(this);
  }

  /// 0 until it is published.
  public long id() {
    return publication.id();
  }

  /// The identity of the cluster that gave it its id, which a restore keeps. Null for a plan over
  /// files, or from before format level 7.
  public @Nullable String cluster() {
    return publication.cluster();
  }

  /// When the snapshot of the drops that it covers was begun.
  public Instant issuedAt() {
    return publication.issuedAt();
  }

  /// When it got its id; null until then.
  public @Nullable Instant publishedAt() {
    return publication.publishedAt();
  }

  /// What each step of planning cost.
  public List<Step> steps() {
    return publication.steps();
  }

  /// The partition versions that it covers. It counts only the drops in the question's area.
  public Coverage coverage() {
    return covered.coverage();
  }

  /// The partitions that a cluster could not reach, if the question allowed that.
  public List<Integer> missing() {
    return covered.missing();
  }

  /// For each partition that has drops outside the question's area, how many.
  public SortedMap<Integer, Long> leftOut() {
    return covered.leftOut();
  }

  /// How many bad rows of its files were set aside. Empty unless that was allowed.
  public OptionalLong rejectedRows() {
    return covered.rejectedRows();
  }

  /// Whether weights were given with any drops of its partitions, which [#weight()] cannot show if
  /// their mean is 1. It may stay true after those drops are removed. Empty for a plan from before
  /// release 0.4.0.
  public Optional<Boolean> weighted() {
    return covered.weighted();
  }

  /// The question's fixed depots in their order, and then the new sites.
  public Points sites() {
    return layout.sites();
  }

  /// The distance from the farthest drop to its nearest site, rounded up. [ByRoad], it is in
  /// seconds.
  public double radius() {
    return layout.radius();
  }

  /// The radius, for comparing with a straight line. It differs only [by road][ByRoad].
  public double straightRadius() {
    return question.rules().straightLength(radius());
  }

  /// Null for a one-round plan, whose radius is only an upper bound.
  public @Nullable SiteStatistics statistics() {
    return details(SiteStatistics.class).orElse(null);
  }

  /// Its bound is 0 unless the question gave k.
  public Certificate certificate() {
    return proof.certificate();
  }

  /// If the question gave a radius, the certificate proves that it takes this many new sites;
  /// otherwise 0.
  public int leastSites() {
    return proof.leastSites();
  }

  /// One for each site.
  public List<SiteLabel> labels() {
    return history.labels();
  }

  /// Above the id of every site here and in the plans that led to this one, so that a site that has
  /// closed lends its id to none.
  public long nextSiteId() {
    return history.nextSiteId();
  }

  /// Null unless the plan started from an earlier one.
  public @Nullable Movement movement() {
    return history.movement();
  }

  /// What was found for one of the question's [ServiceRule]s, if the plan says.
  public <D extends ServiceRule.Details> Optional<D> details(Class<D> type) {
    for (ServiceRule.Details found : layout.details()) {
      if (type.isInstance(found)) {
        return Optional.of(type.cast(found));
      }
    }
    return Optional.empty();
  }

  /// How many of the sites, from the first, were given and not chosen.
  public int fixedSites() {
    Points fixed = question.fixed();
    return fixed == null ? 0 : fixed.size();
  }

  /// The sites that were chosen, without the fixed depots.
  public Points newSites() {
    return sites().select(IntStream.range(fixedSites(), sites().size()).toArray());
  }

  /// The number of new sites that was asked for, or else that was found.
  public int k() {
    return question.goal() instanceof Goal.MinRadius goal
        ? goal.k()
        : sites().size() - fixedSites();
  }

  /// What the covered drops weigh. Empty if each site's drops weigh as much as they number, and for
  /// a one-round plan.
  public Optional<BigDecimal> weight() {
    // Only under a capacity do the drops that a cover leaves out belong to no site.
    PartialCover.Beyond unserved =
        details(Capacity.Outcome.class)
            .flatMap(_ -> details(PartialCover.Outcome.class))
            .map(PartialCover.Outcome::beyond)
            .orElse(null);
    long rest = unserved == null ? 0 : unserved.weight().scaleByPowerOfTen(3).longValueExact();
    return weights().map(all -> Weights.decimal(Arrays.stream(all).sum() + rest));
  }

  /// Whether its figures show that the drops do not each weigh 1. It states no [#weight()] if only
  /// the drops that a cover leaves unserved have any.
  public boolean weighsOtherThanItsDrops() {
    return weight()
            .filter(all -> all.compareTo(BigDecimal.valueOf(coverage().drops())) != 0)
            .isPresent()
        || details(PartialCover.Outcome.class)
            .map(PartialCover.Outcome::beyond)
            .filter(beyond ->
                weight().isEmpty()
                    && beyond.weight().compareTo(BigDecimal.valueOf(beyond.drops())) != 0)
            .isPresent();
  }

  /// What the drops of one site weigh, as [#weight()] has it for all.
  public Optional<BigDecimal> weight(int site) {
    return weights().map(all -> Weights.decimal(all[site]));
  }

  private Optional<long[]> weights() {
    return details(SiteStatistics.class).map(SiteStatistics::thousandths);
  }

  /// How many drops lie outside the question's area.
  public long dropsLeftOut() {
    return leftOut().values().stream().mapToLong(drops -> drops).sum();
  }

  /// The space of the sites and drops.
  public Space space() {
    return sites().space();
  }

  /// Whether no partition is missing.
  public boolean complete() {
    return missing().isEmpty();
  }

  /// A radius that no k sites can beat, as the certificate proves.
  public double lowerBound() {
    return certificate().lowerBound();
  }

  /// The radius divided by the lower bound: the proved approximation ratio.
  public double factor() {
    return factorOf(radius(), lowerBound(), question.rules().find(ByRoad.class).isPresent());
  }

  /// The [#factor] of a plan with these figures.
  public static double factorOf(double radius, double lowerBound, boolean byRoad) {
    // Times by road are exact, so a plan that meets its bound is optimal.
    return byRoad && radius == lowerBound ? 1 : Rounding.factorUp(radius, lowerBound);
  }

  /// A copy with an id and a time of publication.
  public Plan published(long newId, Instant at) {
    return toBuilder()
        .id(newId)
        .publishedAt(at)
        .smallerPlans(smallerPlans.stream().map(plan -> plan.published(newId, at)).toList())
        .build();
  }

  /// A copy that names its [#cluster].
  public Plan ofCluster(String identity) {
    return toBuilder()
        .cluster(identity)
        .smallerPlans(smallerPlans.stream().map(plan -> plan.ofCluster(identity)).toList())
        .build();
  }

  /// A plan of its own for each k that was asked for, ascending.
  public List<Plan> forEachK() {
    return Stream.concat(
            smallerPlans.stream(), Stream.of(toBuilder().smallerPlans(List.of()).build()))
        .toList();
  }

  /// The one of [#forEachK] that has this k.
  public Optional<Plan> forK(int wanted) {
    return forEachK().stream().filter(plan -> plan.k() == wanted).findFirst();
  }
}
