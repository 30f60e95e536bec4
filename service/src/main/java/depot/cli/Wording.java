package depot.cli;

import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Progress;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/// Plans in words. Shortening a figure never flatters it: radii and factors round up, bounds down.
final class Wording {
  private static final int DIGITS = 5;

  private Wording() {}

  static List<String> of(Plan plan) {
    var lines = new ArrayList<String>();
    if (!plan.complete()) {
      lines.add("PARTIAL: this plan leaves out the partitions " + plan.missing());
    }
    lines.add(
        "%s for %s in %s"
            .formatted(
                count(plan.sites().size(), "site"),
                count(plan.coverage().drops(), "drop"),
                count(plan.coverage().entries().size(), "partition")));
    Plan.Service service = plan.service();
    String farthest =
        service == null
            ? "an upper bound, from one round"
            : "to the drop at %s in partition %s"
                .formatted(Arrays.toString(service.farthestDrop()), service.farthestPartition());
    lines.add("  radius       %-12s %s".formatted(radius(plan.space(), plan.radius()), farthest));
    lines.add(
        "  lower bound  %-12s no plan does better, by a certificate of %s"
            .formatted(
                bound(plan.space(), plan.lowerBound()),
                count(plan.certificate().rows().size(), "drop")));
    lines.add("  factor       " + shorten(plan.factor(), RoundingMode.UP));
    Plan.Movement movement = plan.movement();
    if (movement != null) {
      lines.add(
          "  moved        %s since plan %s, by at most %s"
              .formatted(
                  count(movement.moved(), "site"),
                  movement.fromPlan(),
                  radius(plan.space(), movement.farthestDistance())));
    }
    return lines;
  }

  static String of(Space space, Progress progress) {
    return String.format(
        Locale.ROOT,
        "Planning %.1f s: radius %s, lower bound %s, factor %s",
        progress.seconds(),
        radius(space, progress.radius()),
        bound(space, progress.lowerBound()),
        shorten(progress.factor(), RoundingMode.UP));
  }

  static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  static String radius(Space space, double distance) {
    return length(space, distance, RoundingMode.UP);
  }

  static String bound(Space space, double distance) {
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
