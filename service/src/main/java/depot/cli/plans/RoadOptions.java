package depot.cli.plans;

import static depot.formats.BadInputException.quote;

import depot.RoadMaps;
import depot.cli.common.PlanSummaryText;
import depot.client.ClusterConnection;
import depot.client.RoadMapClient;
import depot.formats.TimeLiteral;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.RoadMap;
import depot.plan.ServiceRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// The options of a question [ByRoad].
final class RoadOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--roads",
      paramLabel = "FILE|NAME",
      description =
          "Measure by drive time, on a map from 'depot roads import', or one that the cluster holds. --radius is then a time, such as 30min.")
  private @Nullable Path file;

  @Option(
      names = "--direction",
      paramLabel = "from|to",
      description = "By road: whether vans drive from the sites or to them (default: from).")
  private @Nullable String direction;

  // Gains a plan when some drops are far from every road. Off, because those then go unserved. Turn
  // it on once you know that they are bad geocodes, or not reached by van. See
  // journal/decisions/plans-by-road.md.
  @Option(
      names = "--off-map",
      paramLabel = "skip",
      description =
          "By road: leave out and count the drops far from every road, which otherwise refuse the question.")
  private @Nullable String offMap;

  private @Nullable RoadMap map;

  /// The lines of a plan's summary.
  static List<String> describe(Plan plan) {
    ByRoad.MapUse use = plan.details(ByRoad.MapUse.class).orElseThrow();
    var lines = new ArrayList<String>();
    lines.add(
        "  roads        drive times %s the sites: exact for the map, one way, without traffic or turn bans"
            .formatted(use.direction()));
    lines.add(
        "  map          %s %s"
            .formatted(use.hash().substring(0, 12), use.credit())
            .stripTrailing());
    if (use.offMap() > 0) {
      lines.add("LEFT OUT as off the map: " + PlanSummaryText.count(use.offMap(), "drop"));
    }
    return lines;
  }

  /// Whether an option such as `--radius` is meant as a time.
  boolean takesTime(String text) {
    return file != null || TimeLiteral.matches(text);
  }

  double seconds(String name, String text) {
    if (file == null && map == null) {
      throw new IllegalArgumentException(
          "%s %s is a time, which needs --roads".formatted(name, quote(text)));
    }
    return TimeLiteral.seconds(name, text);
  }

  /// @param defaults a plan's own rules, for the options that were not given
  ServiceRules addTo(ServiceRules rules, ServiceRules defaults) {
    if (file == null) {
      if (direction != null || offMap != null) {
        throw new IllegalArgumentException("--direction and --off-map need --roads");
      }
      return rules;
    }
    ByRoad given = rule(file);
    ByRoad usual = defaults.find(ByRoad.class).orElse(given);
    return rules.with(
        given
            .withDirection(
                direction == null ? usual.direction() : ByRoad.Direction.parse(direction))
            .withOffMapSkipped(offMap == null ? usual.skipsOffMap() : ByRoad.parseOffMap(offMap)));
  }

  /// Gives a plan the map, if there is one.
  ///
  /// @throws IllegalArgumentException if the plan was made with other options
  Plan attachTo(Plan plan) {
    Plan attached =
        file != null
            ? ByRoad.attach(plan, read(file))
            : map != null ? ByRoad.attach(plan, map) : plan;
    ServiceRules own = plan.question().rules();
    if (!addTo(own, own).equals(own)) {
      throw new IllegalArgumentException(
          "--direction and --off-map must be as in the plan, or be left out");
    }
    return attached;
  }

  /// Downloads the map of a plan by road, unless its file was given.
  void fetchFor(Plan plan, ClusterConnection cluster) throws IOException {
    ByRoad own = plan.question().rules().find(ByRoad.class).orElse(null);
    if (own != null && (file == null || isName(file))) {
      map = new RoadMapClient(cluster).read(file == null ? own.hash() : file.toString());
    }
  }

  private ByRoad rule(Path given) {
    return map == null && isName(given) ? ByRoad.named(given.toString()) : ByRoad.on(read(given));
  }

  private boolean isName(Path given) {
    return command.commandLine().getParseResult().hasMatchedOption("--url")
        && given.getParent() == null
        && !Files.isRegularFile(given);
  }

  private RoadMap read(Path path) {
    try {
      map = map == null ? RoadMaps.read(path) : map;
      return map;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
