package depot.cli.plans;

import depot.files.PolygonReader;
import depot.formats.DistanceLiteral;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.NearestSite;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRule;
import depot.plan.ServiceRules;
import depot.plan.ShorterTrips;
import depot.plan.SiteColumns;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// The options that say which drops are to be served and under which [ServiceRules], for every
/// command that asks or checks a question, and what those commands print of each rule.
final class ServiceOptions {
  @Mixin private ScopeOptions scope = new ScopeOptions();

  @Mixin private RoadOptions roads = new RoadOptions();

  @Option(
      names = "--shorten-trips",
      paramLabel = "SHARE",
      description = "Give up this much of the radius, such as 5%%, for a lower mean distance.")
  private @Nullable String shortenTrips;

  @Option(
      names = "--cover",
      paramLabel = "SHARE",
      description =
          "Only this share of the drops' weight, such as 99.9%%, need be within the radius.")
  private @Nullable String cover;

  @Option(
      names = "--leave-out",
      paramLabel = "WEIGHT",
      description = "This many drops, or this much of their weight, may be beyond the radius.")
  private @Nullable Double leaveOut;

  @Option(
      names = "--capacity",
      paramLabel = "U|2x|N/day",
      description =
          "The most drops, or weight, that one depot serves: a number, a multiple of the mean, or so much for each day of the window. A column 'capacity' gives fixed depots and candidates their own; say 'column' if all have one.")
  private @Nullable String capacity;

  @Option(
      names = "--per-candidate",
      paramLabel = "N",
      description = "Under a capacity, the most depots that one candidate takes (default: 1).")
  private @Nullable Integer perCandidate;

  private final List<DistanceLiteral> lengths = new ArrayList<>();

  /// The lines that a plan's summary and its verification have for its rules.
  static List<String> describe(Plan plan) {
    var lines = new ArrayList<String>();
    for (ServiceRule rule : plan.question().rules().all()) {
      lines.addAll(
          switch (rule) {
            case ByRoad _ -> RoadOptions.describe(plan);
            case Capacity limit -> CapacityText.of(limit, plan);
            case NearestSite _ -> List.<String>of();
            case PartialCover partial -> CoverText.of(partial, plan);
            case ShorterTrips trips ->
                List.of(
                    "  trips        may take up to %s more radius"
                        .formatted(percent(trips.share())));
          });
    }
    return lines;
  }

  static String percent(double share) {
    return BigDecimal.valueOf(share).movePointRight(2).stripTrailingZeros().toPlainString() + "%";
  }

  /// @param defaults a plan's own rules, for the settings of a rule that were not given
  ServiceRules rules(ServiceRules defaults) {
    ServiceRules rules = roads.addTo(ServiceRules.DEFAULT, defaults);
    if (cover != null && leaveOut != null) {
      throw new IllegalArgumentException("give only one of --cover and --leave-out");
    }
    if (cover != null) {
      rules = rules.with(PartialCover.parseShare(cover));
    }
    if (leaveOut != null) {
      rules = rules.with(PartialCover.leavingOut(leaveOut));
    }
    if (capacity != null) {
      Capacity given = Capacity.parse(capacity);
      rules =
          rules.with(
              defaults
                  .find(Capacity.class)
                  .filter(own -> own.text().equals(given.text()))
                  .orElse(given));
    }
    if (perCandidate != null) {
      Capacity limited =
          rules
              .find(Capacity.class)
              .or(() -> defaults.find(Capacity.class))
              .orElseThrow(() ->
                  new IllegalArgumentException(
                      "--per-candidate needs --capacity; without one, a second depot at a candidate would serve nothing"));
      rules = rules.with(limited.withPerCandidate(perCandidate));
    }
    if (shortenTrips != null) {
      rules = rules.with(ShorterTrips.parse(shortenTrips));
    }
    return rules;
  }

  /// Whether `--per-candidate` was given, and the plan is from before there was such a limit.
  boolean limitsCandidatesUnlike(Plan plan) {
    return perCandidate != null && CapacityText.hasUnlimitedCandidates(plan);
  }

  RoadOptions roads() {
    return roads;
  }

  ScopeOptions scope() {
    return scope;
  }

  /// Call it last, since a rule may refuse the question's other options.
  Question applyTo(Question question, PolygonReader reader) {
    return question.withScope(scope.scope(reader)).withRules(rules(ServiceRules.DEFAULT));
  }

  /// Reads an option such as `30km`, whose unit [#requireIn] checks once the space is known. By
  /// road it is a time, in seconds.
  double length(String name, String text) {
    if (roads.takesTime(text)) {
      return roads.seconds(name, text);
    }
    lengths.add(DistanceLiteral.parse(name, text));
    return lengths.getLast().value();
  }

  /// @throws IllegalArgumentException if a length has a unit and the space has none, or the reverse
  void requireIn(Space space) {
    lengths.forEach(length -> length.in(space));
  }

  /// Without `--capacity`, a column of that name may hold any text. A later question may read it
  /// from the plan.
  SiteColumns columnsOf(Optional<QuestionFiles.SiteTable> table) {
    return table
        .map(it -> capacity == null ? it.withPortableCapacities() : it.withPlainCapacities())
        .orElse(SiteColumns.NONE);
  }
}
