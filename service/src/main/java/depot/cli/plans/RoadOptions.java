package depot.cli.plans;

import static depot.formats.BadInputException.quote;

import depot.RoadMaps;
import depot.cli.common.PlanSummaryText;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.RoadMap;
import depot.plan.ServiceRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// The options of a question [ByRoad].
final class RoadOptions {
  private static final Pattern TIME = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,9})?) ?(s|min|h)");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--roads",
      paramLabel = "FILE",
      description =
          "Measure by drive time, on a map from 'depot roads import'. --radius is then a time, such as 30min.")
  private @Nullable Path file;

  @Option(
      names = "--direction",
      paramLabel = "from|to",
      description = "By road: whether vans drive from the sites or to them (default: from).")
  private @Nullable String direction;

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
    return file != null || TIME.matcher(text).matches();
  }

  double seconds(String name, String text) {
    Matcher time = TIME.matcher(text);
    if (file == null) {
      throw new IllegalArgumentException(
          "%s %s is a time, which needs --roads".formatted(name, quote(text)));
    }
    if (!time.matches()) {
      throw new IllegalArgumentException(
          "by road, %s must be a time such as 30min, 90s or 1.5h, not %s"
              .formatted(name, quote(text)));
    }
    int unit = time.group(2).equals("h") ? 3_600 : time.group(2).equals("min") ? 60 : 1;
    return new BigDecimal(time.group(1)).multiply(BigDecimal.valueOf(unit)).doubleValue();
  }

  /// @param defaults a plan's own rules, for the options that were not given
  ServiceRules addTo(ServiceRules rules, ServiceRules defaults) {
    if (file == null) {
      if (direction != null || offMap != null) {
        throw new IllegalArgumentException("--direction and --off-map need --roads");
      }
      return rules;
    }
    RoadMap roads = read(file);
    ByRoad usual = defaults.find(ByRoad.class).orElse(ByRoad.on(roads));
    return rules.with(
        ByRoad.on(roads)
            .withDirection(
                direction == null ? usual.direction() : ByRoad.Direction.parse(direction))
            .withOffMapSkipped(offMap == null ? usual.skipsOffMap() : ByRoad.parseOffMap(offMap)));
  }

  /// Gives a plan the map, if there is one.
  ///
  /// @throws IllegalArgumentException if the plan was made with other options
  Plan attachTo(Plan plan) {
    Plan attached = file == null ? plan : ByRoad.attach(plan, read(file));
    ServiceRules own = plan.question().rules();
    if (!addTo(own, own).equals(own)) {
      throw new IllegalArgumentException(
          "--direction and --off-map must be as in the plan, or be left out");
    }
    return attached;
  }

  private RoadMap read(Path path) {
    if (command.commandLine().getParseResult().hasMatchedOption("--url")) {
      throw new IllegalArgumentException(
          "--roads cannot be combined with --url, since a cluster holds no road maps. Give the drops as files");
    }
    try {
      map = map == null ? RoadMaps.read(path) : map;
      return map;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
