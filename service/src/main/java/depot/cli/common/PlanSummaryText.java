package depot.cli.common;

import depot.geometry.Space;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.plan.SuspectSite;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/// Describes plans as text. Rounding never makes a plan look better: radii and factors round up,
/// bounds down.
public final class PlanSummaryText {
  private static final int DIGITS = 5;
  private static final int MAX_LOADS_SHOWN = 5;

  private PlanSummaryText() {}

  public static List<String> of(Plan plan) {
    var lines = new ArrayList<String>();
    if (!plan.complete()) {
      lines.add("PARTIAL: this plan leaves out the partitions " + plan.missing());
    }
    lines.addAll(openLoads(plan.coverage().openLoads()));
    lines.addAll(scope(plan));
    lines.add(
        "%s for %s in %s"
            .formatted(
                sites(plan),
                count(plan.coverage().drops(), "drop"),
                count(plan.coverage().entries().size(), "partition")));
    Plan.SiteStatistics service = plan.statistics();
    String farthest =
        service == null
            ? "an upper bound, from one round"
            : "to the drop at %s in partition %s"
                .formatted(Arrays.toString(service.farthestDrop()), service.farthestPartition());
    lines.add("  radius       %-12s %s".formatted(radius(plan.space(), plan.radius()), farthest));
    lines.addAll(proof(plan));
    Plan.Movement movement = plan.movement();
    if (movement != null) {
      lines.add(
          "  moved        %s %s, by at most %s"
              .formatted(
                  count(movement.moved(), "site"),
                  movement.fromPlan() == 0
                      ? "from those given"
                      : "since plan " + movement.fromPlan(),
                  radius(plan.space(), movement.farthestDistance())));
    }
    lines.addAll(suspects(plan));
    return lines;
  }

  /// A line for each of the first few loads, and a count of the rest.
  public static List<String> openLoads(List<OpenLoad> loads) {
    var lines = new ArrayList<String>();
    for (OpenLoad load : loads.subList(0, Math.min(loads.size(), MAX_LOADS_SHOWN))) {
      lines.add(
          "OPEN LOAD '%s' in partition %s: %s saved"
              .formatted(load.id(), load.partition(), progress(load)));
    }
    if (loads.size() > MAX_LOADS_SHOWN) {
      lines.add("and %s more; see 'depot loads'".formatted(loads.size() - MAX_LOADS_SHOWN));
    }
    return lines;
  }

  public static String progress(OpenLoad load) {
    return String.format(Locale.ROOT, "%,d of %s", load.savedRows(), count(load.rows(), "row"));
  }

  /// What the question left out, if anything.
  public static List<String> scope(Plan plan) {
    var lines = new ArrayList<String>();
    Scope scope = plan.question().scope();
    if (!scope.hasAllPartitions()) {
      lines.add("ONLY the partitions " + scope.only());
    }
    if (scope.hasArea()) {
      lines.add(
          "LEFT OUT by the polygons: %s in %s"
              .formatted(
                  count(plan.dropsLeftOut(), "drop"), count(plan.leftOut().size(), "partition")));
    }
    return lines;
  }

  /// Formats a number of the sites that the question adds, such as "3 new sites".
  public static String added(Plan plan, int sites) {
    String kind = plan.question().siting() instanceof Siting.Among ? "candidate site" : "site";
    return count(sites, plan.fixedSites() > 0 ? "new " + kind : kind);
  }

  private static String sites(Plan plan) {
    String added = added(plan, plan.sites().size() - plan.fixedSites());
    if (plan.question().kind() == Question.Kind.SCORE) {
      return count(plan.fixedSites(), "given site");
    }
    return plan.fixedSites() == 0
        ? added
        : count(plan.fixedSites(), "fixed depot") + " and " + added;
  }

  private static List<String> proof(Plan plan) {
    int discs = plan.certificate().discs().count();
    String rows =
        count(plan.certificate().rows().size(), "drop")
            + (discs == 0 ? "" : " and " + count(discs, "solid disc"));
    return switch (plan.question().kind()) {
      case PLAN ->
          List.of(
              "  lower bound  %-12s no plan does better, by a certificate of %s"
                  .formatted(bound(plan.space(), plan.lowerBound()), rows),
              "  factor       " + shorten(plan.factor(), RoundingMode.UP));
      case FEWEST ->
          List.of(
              "  lower bound  %-12s no fewer reach %s, by a certificate of %s"
                  .formatted(
                      count(plan.leastSites(), "site"),
                      radius(plan.space(), plan.question().radius()),
                      rows));
      case SCORE -> List.of();
    };
  }

  private static List<String> suspects(Plan plan) {
    List<SuspectSite> suspects = SuspectSite.of(plan);
    if (suspects.isEmpty()) {
      return List.of();
    }
    SuspectSite worst = suspects.getFirst();
    return List.of(
        "  suspects     %-12s far from the rest, such as %s for %s; bad geocodes? See --within"
            .formatted(
                count(suspects.size(), "site"),
                Arrays.toString(plan.sites().at(worst.site())),
                count(worst.drops(), "drop")));
  }

  public static String of(Space space, PlanProgress progress) {
    if (progress.sites() > 0) {
      return String.format(
          Locale.ROOT,
          "Planning %.1f s: %s, lower bound %,d",
          progress.seconds(),
          count(progress.sites(), "site"),
          progress.leastSites());
    }
    return String.format(
        Locale.ROOT,
        "Planning %.1f s: radius %s, lower bound %s, factor %s",
        progress.seconds(),
        radius(space, progress.radius()),
        bound(space, progress.lowerBound()),
        shorten(progress.factor(), RoundingMode.UP));
  }

  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  public static String radius(Space space, double distance) {
    return length(space, distance, RoundingMode.UP);
  }

  public static String bound(Space space, double distance) {
    return length(space, distance, RoundingMode.DOWN);
  }

  private static String length(Space space, double distance, RoundingMode mode) {
    if (space != Space.GEO) {
      return shorten(distance, mode);
    }
    return distance < 1_000
        ? shorten(distance, mode) + " m"
        : shorten(distance / 1_000, mode) + " km";
  }

  private static String shorten(double value, RoundingMode mode) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).round(new MathContext(DIGITS, mode)).toString()
        : "unknown";
  }
}
