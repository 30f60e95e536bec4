package depot.cli.common;

import depot.formats.BadInputException;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Demand;
import depot.plan.Distances;
import depot.plan.MisplacedDepot;
import depot.plan.OpenLoad;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SiteLabel;
import depot.plan.Siting;
import depot.plan.SuspectSite;
import depot.spatial.NearestNeighbourIndex;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;

/// Describes plans as text. Rounding never makes a plan look better: radii and factors round up,
/// bounds down.
public final class PlanSummaryText {
  private static final int DIGITS = 5;
  private static final int MAX_LOADS_SHOWN = 5;
  private static final int MAX_DEPOTS_SHOWN = 5;

  private static final String CURVE_ROW = "%9s  %-12s %-12s %-7s %-20s %s";

  /// A draft above this factor has no real bound yet.
  private static final double MAX_FACTOR_SHOWN = 4;

  /// A site this many times as isolated as the median site is remote, however many drops it has.
  private static final double REMOTE_ISOLATION = 10;

  private PlanSummaryText() {}

  public static List<String> of(Plan plan) {
    var lines = new ArrayList<>(caveats(plan));
    lines.add(
        "%s for %s in %s"
            .formatted(
                sites(plan),
                count(plan.coverage().drops(), "drop"),
                count(plan.coverage().partitions().size(), "partition")));
    Plan.SiteStatistics service = plan.statistics();
    String farthest =
        service == null
            ? "an upper bound, from one round"
            : plan.details(PartialCover.Outcome.class).isPresent()
                    && plan.details(Capacity.Outcome.class).isEmpty()
                ? "the least at which these sites cover enough"
                : "to the drop at %s in partition %s"
                    .formatted(
                        Arrays.toString(service.farthestDrop()), service.farthestPartition());
    lines.add("  radius       %-12s %s".formatted(radius(plan, plan.radius()), farthest));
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
    if (service != null) {
      lines.addAll(service(plan, service));
    }
    if (plan.sites().size() - plan.fixedSites() < plan.k()) {
      String reason =
          plan.radius() == 0
              ? ", since more would not shorten the radius"
              : plan.question().maxMoved() < plan.k() ? ", under the limit on moves" : "";
      lines.add("  sites        fewer than the %s asked for%s".formatted(number(plan.k()), reason));
    }
    lines.addAll(suspects(plan));
    return lines;
  }

  /// A table with a row for each k.
  public static List<String> curve(Plan plan) {
    var lines = new ArrayList<>(caveats(plan));
    lines.add(
        "Plans for %s in %s"
            .formatted(
                count(plan.coverage().drops(), "drop"),
                count(plan.coverage().partitions().size(), "partition")));
    lines.add(
        CURVE_ROW.formatted(
            "k", "radius", "lower bound", "factor", "median distance", "greatest demand"));
    for (Plan one : plan.forEachK()) {
      Optional<Plan.SiteStatistics> service = Optional.ofNullable(one.statistics());
      lines.add(
          CURVE_ROW.formatted(
              number(one.k()),
              radius(one, one.radius()),
              bound(one, one.lowerBound()),
              shorten(one.factor(), RoundingMode.UP),
              service
                  .map(Plan.SiteStatistics::distances)
                  .map(it -> estimate(one, it.median()))
                  .orElse(""),
              service.flatMap(Demand::of).map(it -> number(it.greatest())).orElse("")));
    }
    return lines;
  }

  private static List<String> caveats(Plan plan) {
    var lines = new ArrayList<String>();
    if (!plan.complete()) {
      lines.add("PARTIAL: this plan leaves out the partitions " + plan.missing());
    }
    lines.addAll(openLoads(plan.coverage().openLoads()));
    lines.addAll(scope(plan));
    return lines;
  }

  public static String weight(BigDecimal weight) {
    return String.format(Locale.ROOT, "%,." + weight.scale() + "f", weight);
  }

  private static List<String> service(Plan plan, Plan.SiteStatistics statistics) {
    var lines = new ArrayList<String>();
    Demand.of(statistics)
        .ifPresent(demand ->
            lines.add(
                "  demand       least %s, median %s and greatest %s drops for a site"
                    .formatted(
                        number(demand.least()),
                        number(demand.median()),
                        number(demand.greatest()))));
    plan.weight()
        .ifPresent(total -> {
          LongSummaryStatistics bySite =
              Arrays.stream(statistics.weightsInThousandths()).summaryStatistics();
          lines.add(
              "  weight       %s in all; least %s and greatest %s for a site"
                  .formatted(
                      weight(total),
                      weight(Weights.decimal(bySite.getMin())),
                      weight(Weights.decimal(bySite.getMax()))));
        });
    Distances distances = statistics.distances();
    if (distances != null) {
      lines.add(
          "  distances    mean %s, median %s, 90th percentile %s, 99th %s"
              .formatted(
                  estimate(plan, distances.mean()),
                  estimate(plan, distances.median()),
                  estimate(plan, distances.p90()),
                  estimate(plan, distances.p99())));
    }
    return lines;
  }

  /// Three digits, and any error to two.
  private static String estimate(Plan plan, Distances.Estimate estimate) {
    double unit = Measure.of(plan).unitSize(estimate.value());
    String error =
        estimate.error() == 0 ? "" : " +/- " + digits(estimate.error() / unit, 2, RoundingMode.UP);
    return digits(estimate.value() / unit, 3, RoundingMode.HALF_EVEN)
        + error
        + Measure.of(plan).suffix(estimate.value());
  }

  private static String digits(double value, int digits, RoundingMode mode) {
    BigDecimal rounded = BigDecimal.valueOf(value).round(new MathContext(digits, mode));
    return Math.abs(rounded.scale()) < 10 ? rounded.toPlainString() : rounded.toString();
  }

  private static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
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
    if (scope.window().filters()) {
      lines.add("WINDOW: " + scope.window());
    }
    if (scope.filters()) {
      // A partition's count includes its drops that are off a road map.
      long offMap = plan.details(ByRoad.MapUse.class).map(ByRoad.MapUse::offMap).orElse(0L);
      lines.add(
          "LEFT OUT by the %s: %s%s"
              .formatted(
                  !scope.hasArea()
                      ? "window"
                      : scope.window().filters() ? "window and the polygons" : "polygons",
                  count(plan.dropsLeftOut() - offMap, "drop"),
                  offMap > 0 ? "" : " in " + count(plan.leftOut().size(), "partition")));
    }
    return lines;
  }

  /// Formats a number of the sites that the question adds, such as "3 new sites".
  public static String added(Plan plan, int sites) {
    String kind = plan.question().siting() instanceof Siting.Among ? "candidate site" : "site";
    return count(sites, plan.fixedSites() > 0 ? "new " + kind : kind);
  }

  /// Qualifies a lower bound that need not hold for sites that may stand anywhere.
  public static String atDrops(Plan plan) {
    return plan.question().siting() instanceof Siting.AtDrops ? " at drops" : "";
  }

  /// The plans for which a lower bound holds.
  private static String restrictions(Plan plan) {
    return (plan.question().siting() instanceof Siting.Among
            ? " among the candidates"
            : atDrops(plan))
        + (plan.fixedSites() == 0 ? "" : " with the fixed depots");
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
        count(plan.certificate().rows().size(), plan.certificate().boxes() == null ? "drop" : "row")
            + (discs == 0 ? "" : " and " + count(discs, "solid disc"));
    return switch (plan.question().kind()) {
      case PLAN ->
          List.of(
              "  lower bound  %-12s no plan%s does better, by a certificate of %s"
                  .formatted(bound(plan, plan.lowerBound()), restrictions(plan), rows),
              "  factor       " + shorten(plan.factor(), RoundingMode.UP));
      case FEWEST ->
          List.of(
              "  lower bound  %-12s no fewer%s reach %s, by a certificate of %s"
                  .formatted(
                      count(plan.leastSites(), "site"),
                      restrictions(plan),
                      bound(plan, plan.question().radius()),
                      rows));
      case SCORE -> List.of();
    };
  }

  private static List<String> suspects(Plan plan) {
    var lines = new ArrayList<String>();
    List<SuspectSite> suspects = SuspectSite.of(plan);
    String advice = plan.question().scope().hasArea() ? "--exclude" : "--within";
    if (!suspects.isEmpty()) {
      lines.add(
          "  suspects     %-12s far from the rest with few drops, such as %s; bad geocodes? See %s"
              .formatted(
                  count(suspects.size(), "site"),
                  describe(plan, suspects.getFirst().site()),
                  advice));
    }
    remotestSite(plan)
        .filter(site -> suspects.stream().noneMatch(suspect -> suspect.site() == site))
        .ifPresent(site ->
            lines.add(
                "  remote       %s is very far from all others; bad geocodes? See %s"
                    .formatted(describe(plan, site), advice)));
    return lines;
  }

  /// A warning for each of the first few given depots that seem misplaced, and a count of the rest.
  public static List<String> misplacedDepots(Plan plan) {
    List<MisplacedDepot> all = MisplacedDepot.of(plan);
    var lines = new ArrayList<String>();
    for (MisplacedDepot depot : all.subList(0, Math.min(all.size(), MAX_DEPOTS_SHOWN))) {
      SiteLabel label = plan.labels().get(depot.site());
      String name = label.columns().getOrDefault("name", label.code());
      lines.add(
          "the given depot %s at %s serves no drop, but %s is near them. Are its coordinates swapped, or is a sign wrong?"
              .formatted(
                  name.isEmpty() ? label.id() : BadInputException.quote(name),
                  Arrays.toString(plan.sites().at(depot.site())),
                  depot.likelyAt()));
    }
    if (all.size() > MAX_DEPOTS_SHOWN) {
      lines.add(
          "and so for %s more; see \"misplaced\" in plan.json"
              .formatted(all.size() - MAX_DEPOTS_SHOWN));
    }
    return lines;
  }

  private static Optional<Integer> remotestSite(Plan plan) {
    Points sites = plan.sites();
    if (sites.size() < 3) {
      return Optional.empty();
    }
    var nearest = new NearestNeighbourIndex(sites);
    double[] isolation =
        IntStream.range(0, sites.size())
            .mapToDouble(site -> sites.distance(site, sites, nearest.toExcept(sites, site, site)))
            .toArray();
    double median = Arrays.stream(isolation).sorted().toArray()[isolation.length / 2];
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(
            site -> isolation[site] > REMOTE_ISOLATION * Math.max(median, plan.straightRadius()))
        .boxed()
        .max(Comparator.comparingDouble(site -> isolation[site]));
  }

  private static String describe(Plan plan, int site) {
    double[] at =
        Arrays.stream(plan.sites().at(site))
            .map(it -> BigDecimal.valueOf(it).round(new MathContext(10)).doubleValue())
            .toArray();
    Plan.SiteStatistics statistics = plan.statistics();
    return "site %s at %s%s"
        .formatted(
            plan.labels().get(site).id(),
            Arrays.toString(at),
            statistics == null ? "" : " for " + count(statistics.drops()[site], "drop"));
  }

  /// @param seconds since the question was asked
  public static String of(Measure measure, PlanProgress progress, double seconds) {
    String start = String.format(Locale.ROOT, "Planning %.1f s: ", seconds);
    if (progress.sites() > 0) {
      return start
          + "%s, lower bound %s"
              .formatted(count(progress.sites(), "site"), number(progress.leastSites()));
    }
    String proof =
        ", lower bound %s, factor %s"
            .formatted(
                length(measure, progress.lowerBound(), RoundingMode.DOWN),
                shorten(progress.factor(), RoundingMode.UP));
    return start
        + "radius "
        + length(measure, progress.radius(), RoundingMode.UP)
        + (progress.factor() <= MAX_FACTOR_SHOWN ? proof : "");
  }

  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  /// A straight line, rounded up.
  public static String radius(Space space, double distance) {
    return length(Measure.of(space), distance, RoundingMode.UP);
  }

  public static String radius(Plan plan, double distance) {
    return length(Measure.of(plan), distance, RoundingMode.UP);
  }

  /// A sum of many distances, with no exponent.
  public static String total(Plan plan, double distance) {
    Measure measure = Measure.of(plan);
    double number = distance / measure.unitSize(distance);
    return number < 1_000
        ? length(measure, distance, RoundingMode.HALF_UP)
        : String.format(Locale.ROOT, "%,.0f%s", number, measure.suffix(distance));
  }

  public static String bound(Plan plan, double distance) {
    return length(Measure.of(plan), distance, RoundingMode.DOWN);
  }

  private static String length(Measure measure, double distance, RoundingMode mode) {
    return shorten(distance / measure.unitSize(distance), mode) + measure.suffix(distance);
  }

  private static String shorten(double value, RoundingMode mode) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).round(new MathContext(DIGITS, mode)).toString()
        : "unknown";
  }
}
