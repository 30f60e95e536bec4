package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.Rounding;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Sites, the radius that they reach over exactly the covered drops, and proof of how good it is.
///
/// @param id 0 until it is published
/// @param issuedAt when its final cut began
/// @param coverage counts only the drops in the question's area
/// @param sites the question's fixed depots in their order, and then the new sites
/// @param certificate its bound is 0 unless the question gave k
/// @param service absent from a one-round plan, whose radius is only an upper bound
/// @param movement present if the plan started from an earlier one
/// @param leftOut for each partition that has drops outside the question's area, how many
/// @param leastSites if the question gave a radius, the certificate proves that it takes this many
///   new sites; otherwise 0
/// @param publishedAt when it got its id; absent until then
public record Plan(
    long id,
    Instant issuedAt,
    Question question,
    Coverage coverage,
    List<Integer> missing,
    Points sites,
    double radius,
    Certificate certificate,
    @Nullable SiteStatistics service,
    @Nullable Movement movement,
    List<Step> steps,
    SortedMap<Integer, Long> leftOut,
    int leastSites,
    @Nullable Instant publishedAt) {

  /// What the final audit found: the farthest drop of all, and each site's drops and radius.
  public record SiteStatistics(
      double[] farthestDrop, int farthestPartition, long[] drops, double[] radii) {}

  /// How far the sites stand from the nearest site of the plan that this one started from.
  ///
  /// @param moved the sites that are more than a tenth of the radius away
  public record Movement(long fromPlan, int moved, double meanDistance, double farthestDistance) {}

  /// What one of the five steps cost.
  public record Step(String name, double seconds, long bytesMoved) {}

  public Plan {
    missing = missing.stream().sorted().toList();
    steps = List.copyOf(steps);
    leftOut = Collections.unmodifiableSortedMap(new TreeMap<>(leftOut));
  }

  /// A plan with no time of publication.
  public Plan(
      long id,
      Instant issuedAt,
      Question question,
      Coverage coverage,
      List<Integer> missing,
      Points sites,
      double radius,
      Certificate certificate,
      @Nullable SiteStatistics service,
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
        service,
        movement,
        steps,
        leftOut,
        leastSites,
        null);
  }

  /// How many of the sites, from the first, were given and not chosen.
  public int fixedSites() {
    Points fixed = question.fixed();
    return fixed == null ? 0 : fixed.size();
  }

  public Points newSites() {
    return sites.select(IntStream.range(fixedSites(), sites.size()).toArray());
  }

  /// The number of new sites that was asked for, or else that was found.
  public int k() {
    return question.k() > 0 ? question.k() : sites.size() - fixedSites();
  }

  public long dropsLeftOut() {
    return leftOut.values().stream().mapToLong(drops -> drops).sum();
  }

  public Space space() {
    return sites.space();
  }

  public boolean complete() {
    return missing.isEmpty();
  }

  public double lowerBound() {
    return certificate.lowerBound();
  }

  public double factor() {
    return Rounding.factorUp(radius, lowerBound());
  }

  public Plan published(long newId, Instant at) {
    return new Plan(
        newId,
        issuedAt,
        question,
        coverage,
        missing,
        sites,
        radius,
        certificate,
        service,
        movement,
        steps,
        leftOut,
        leastSites,
        at);
  }
}
