package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/// What an [Assignment] gives each site, once the drops of its boxes have been counted. None of it
/// depends on how trips are measured.
final class AssignedLoads {
  private final Plan plan;
  private final Assignment assignment;
  private final long[] weights;
  private final long[] drops;

  /// The first so many rows of a box get the same share of its drops as of its weight, rounded
  /// down.
  AssignedLoads(
      Plan plan,
      Assignment assignment,
      IntToLongFunction boxWeights,
      IntToLongFunction boxDrops,
      VerificationErrors errors) {
    this.plan = plan;
    this.assignment = assignment;
    weights = new long[plan.sites().size()];
    drops = new long[weights.length];
    int[] boxStarts = assignment.boxStarts();
    for (int box = 0; box + 1 < boxStarts.length; box++) {
      long whole = boxWeights.applyAsLong(box);
      long given = 0;
      long dropsGiven = 0;
      for (int row = boxStarts[box]; row < boxStarts[box + 1]; row++) {
        if (assignment.weights()[row] > whole - given) {
          errors.require(
              false,
              "the assignment gives out more than the %s that the drops in its box at %s weigh",
              Weights.decimal(whole),
              Verifier.text(assignment.lows(), row));
          break;
        }
        given += assignment.weights()[row];
        long upTo =
            BigInteger.valueOf(given)
                .multiply(BigInteger.valueOf(boxDrops.applyAsLong(box)))
                .divide(BigInteger.valueOf(whole))
                .longValue();
        weights[assignment.sites()[row]] += assignment.weights()[row];
        drops[assignment.sites()[row]] += upTo - dropsGiven;
        dropsGiven = upTo;
      }
    }
  }

  /// Empty if the plan has none that fits its space and its sites.
  static Assignment statedIn(Plan plan) {
    Points none = Points.of(plan.space());
    return plan.details(Assignment.class)
        .filter(it -> it.lows().space() == plan.space())
        .filter(it -> Arrays.stream(it.sites()).allMatch(site -> site < plan.sites().size()))
        .orElseGet(() -> new Assignment(none, none, new int[0], new long[0]));
  }

  long weight(int site) {
    return weights[site];
  }

  /// Checks that enough is served and no depot is over, and returns the weight that may be left
  /// out.
  long report(
      ReferenceCapacities capacities,
      long totalDrops,
      long totalWeight,
      VerificationErrors errors) {
    capacities.report(totalDrops, totalWeight, errors);
    Optional<PartialCover> cover = plan.question().rules().find(PartialCover.class);
    long allowed = cover.map(rule -> PartialCoverCheck.allowed(rule, totalWeight)).orElse(0L);
    errors.require(
        assignment.sites().length > 0, "the plan has no assignment of drops to its sites");
    long unserved = totalWeight - Arrays.stream(weights).sum();
    errors.require(
        unserved <= allowed,
        "the assignment gives no depot to drops that weigh %s, but only %s may have none",
        Weights.decimal(unserved),
        Weights.decimal(allowed));
    for (int site = 0; site < weights.length; site++) {
      errors.require(
          weights[site] <= capacities.ofSite(site),
          "site %s serves %s, which is over its capacity of %s",
          site,
          Weights.decimal(weights[site]),
          Weights.decimal(capacities.ofSite(site)));
    }
    if (cover.isPresent()) {
      checkUnserved(totalDrops - Arrays.stream(drops).sum(), Weights.decimal(unserved), errors);
    }
    return allowed;
  }

  /// Checks each site's drops and weight, and says whether the plan has figures for all.
  boolean reportStatistics(VerificationErrors errors) {
    Plan.SiteStatistics stated = plan.statistics();
    if (stated == null
        || IntStream.of(
                stated.drops().length, stated.radii().length, stated.weightsInThousandths().length)
            .anyMatch(length -> length != weights.length)) {
      errors.require(
          false, "the plan does not have figures for each of its %s sites", weights.length);
      return false;
    }
    errors.require(
        stated.distances() == null,
        "the plan gives distances, which an assignment of boxes does not determine");
    long[] statedWeights = stated.weightsInThousandths();
    for (int site = 0; site < weights.length; site++) {
      errors.require(
          stated.drops()[site] == drops[site] && statedWeights[site] == weights[site],
          "site %s is assigned %s drops of weight %s, not %s of weight %s",
          site,
          drops[site],
          Weights.decimal(weights[site]),
          stated.drops()[site],
          Weights.decimal(statedWeights[site]));
    }
    return true;
  }

  private void checkUnserved(long count, BigDecimal weight, VerificationErrors errors) {
    errors.require(
        plan.details(PartialCover.Outcome.class)
            .filter(stated -> !stated.factorGuaranteed())
            .map(PartialCover.Outcome::beyond)
            .filter(it ->
                it.drops() == count && it.weight().compareTo(weight) == 0 && it.sites().isEmpty())
            .isPresent(),
        "the plan's cover does not say just that %s drops of weight %s have no depot",
        count,
        weight);
  }
}
