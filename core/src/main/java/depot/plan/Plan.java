package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.Rounding;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An answer: the sites, the radius that they reach, and a proof of how near it is to the optimum.
///
/// @param id 0 until it is published
/// @param issuedAt when the snapshot of the drops that it covers was begun
/// @param question what was asked
/// @param coverage the partition versions that it covers. It counts only the drops in the
///   question's area
/// @param missing the partitions that a cluster could not reach, if the question allowed that
/// @param sites the question's fixed depots in their order, and then the new sites
/// @param radius the distance from the farthest drop to its nearest site, rounded up
/// @param certificate its bound is 0 unless the question gave k
/// @param statistics null for a one-round plan, whose radius is only an upper bound
/// @param movement null unless the plan started from an earlier one
/// @param steps what each step of planning cost
/// @param leftOut for each partition that has drops outside the question's area, how many
/// @param leastSites if the question gave a radius, the certificate proves that it takes this many
///   new sites; otherwise 0
/// @param publishedAt when it got its id; null until then
/// @param labels one for each site
/// @param smallerPlans if several values of k were asked for, this plan is for the greatest, and
///   these are for the others, ascending. They have the same id and cover the same drops
/// @param nextSiteId above the id of every site here and in the plans that led to this one, so that
///   a site that has closed lends its id to none. It is raised to above those of the labels
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Plan(
    long id,
    Instant issuedAt,
    Question question,
    Coverage coverage,
    List<Integer> missing,
    Points sites,
    double radius,
    Certificate certificate,
    @Nullable SiteStatistics statistics,
    @Nullable Movement movement,
    List<Step> steps,
    SortedMap<Integer, Long> leftOut,
    int leastSites,
    @Nullable Instant publishedAt,
    List<SiteLabel> labels,
    List<Plan> smallerPlans,
    long nextSiteId) {

  /// What the final pass over all the drops found.
  ///
  /// @param farthestDrop the coordinates of the drop that is farthest from its nearest site
  /// @param farthestPartition the partition that holds it
  /// @param drops for each site, how many drops are nearest to it
  /// @param radii for each site, the distance to the farthest of them
  /// @param nearest for each site, the distance to the nearest of them, or 0 if it has none; null
  ///   if the plan does not say
  /// @param distances null if the plan does not say
  public record SiteStatistics(
      double[] farthestDrop,
      int farthestPartition,
      long[] drops,
      double[] radii,
      double @Nullable [] nearest,
      @Nullable Distances distances) {
    /// Only the figures that every exact plan must have.
    public SiteStatistics(
        double[] farthestDrop, int farthestPartition, long[] drops, double[] radii) {
      this(farthestDrop, farthestPartition, drops, radii, null, null);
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

  /// Copies the collections.
  public Plan {
    missing = missing.stream().sorted().toList();
    steps = List.copyOf(steps);
    labels = List.copyOf(labels);
    smallerPlans = List.copyOf(smallerPlans);
    if (labels.size() != sites.size()
        || labels.stream().mapToLong(SiteLabel::id).distinct().count() != sites.size()) {
      throw new IllegalArgumentException("each site needs an id of its own");
    }
    leftOut = Collections.unmodifiableSortedMap(new TreeMap<>(leftOut));
    nextSiteId = Math.max(nextSiteId, SiteLabel.idAfter(labels));
  }

  /// A plan that knows of no site that has closed.
  public Plan(
      long id,
      Instant issuedAt,
      Question question,
      Coverage coverage,
      List<Integer> missing,
      Points sites,
      double radius,
      Certificate certificate,
      @Nullable SiteStatistics statistics,
      @Nullable Movement movement,
      List<Step> steps,
      SortedMap<Integer, Long> leftOut,
      int leastSites,
      @Nullable Instant publishedAt,
      List<SiteLabel> labels,
      List<Plan> smallerPlans) {
    this(
        id,
        issuedAt,
        question,
        coverage,
        missing,
        sites,
        radius,
        certificate,
        statistics,
        movement,
        steps,
        leftOut,
        leastSites,
        publishedAt,
        labels,
        smallerPlans,
        0);
  }

  /// An unpublished plan for one k, whose sites are only numbered.
  public Plan(
      long id,
      Instant issuedAt,
      Question question,
      Coverage coverage,
      List<Integer> missing,
      Points sites,
      double radius,
      Certificate certificate,
      @Nullable SiteStatistics statistics,
      @Nullable Movement movement,
      List<Step> steps,
      SortedMap<Integer, Long> leftOut,
      int leastSites) {
    this(
        id,
        issuedAt,
        question,
        coverage,
        missing,
        sites,
        radius,
        certificate,
        statistics,
        movement,
        steps,
        leftOut,
        leastSites,
        null,
        SiteLabel.numbered(sites.size()),
        List.of());
  }

  /// How many of the sites, from the first, were given and not chosen.
  public int fixedSites() {
    Points fixed = question.fixed();
    return fixed == null ? 0 : fixed.size();
  }

  /// The sites that were chosen, without the fixed depots.
  public Points newSites() {
    return sites.select(IntStream.range(fixedSites(), sites.size()).toArray());
  }

  /// The number of new sites that was asked for, or else that was found.
  public int k() {
    return question.k() > 0 ? question.k() : sites.size() - fixedSites();
  }

  /// How many drops lie outside the question's area.
  public long dropsLeftOut() {
    return leftOut.values().stream().mapToLong(drops -> drops).sum();
  }

  /// The space of the sites and drops.
  public Space space() {
    return sites.space();
  }

  /// Whether no partition is missing.
  public boolean complete() {
    return missing.isEmpty();
  }

  /// A radius that no k sites can beat, as the certificate proves.
  public double lowerBound() {
    return certificate.lowerBound();
  }

  /// The radius divided by the lower bound: the proved approximation ratio.
  public double factor() {
    return Rounding.factorUp(radius, lowerBound());
  }

  /// A copy with an id and a time of publication.
  public Plan published(long newId, Instant at) {
    return copy(newId, at, smallerPlans.stream().map(plan -> plan.published(newId, at)).toList());
  }

  /// A plan of its own for each k that was asked for, ascending.
  public List<Plan> forEachK() {
    return Stream.concat(smallerPlans.stream(), Stream.of(copy(id, publishedAt, List.of())))
        .toList();
  }

  /// The one of [#forEachK] that has this k.
  public Optional<Plan> forK(int wanted) {
    return forEachK().stream().filter(plan -> plan.k() == wanted).findFirst();
  }

  private Plan copy(long newId, @Nullable Instant at, List<Plan> smaller) {
    return new Plan(
        newId,
        issuedAt,
        question,
        coverage,
        missing,
        sites,
        radius,
        certificate,
        statistics,
        movement,
        steps,
        leftOut,
        leastSites,
        at,
        labels,
        smaller,
        nextSiteId);
  }
}
