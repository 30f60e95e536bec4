package depot.cli.plans;

import depot.cli.common.PlanSummaryText;
import depot.plan.Plan;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/// Draws the radius and the lower bound against k. The axis of k is logarithmic.
final class CurvePlot {
  private static final int LEFT = 60;
  private static final int WIDTH = 600;
  private static final int BOTTOM = 380;
  private static final int HEIGHT = 290;
  private static final String RADIUS_COLOUR = "#b3401a";
  private static final String BOUND_COLOUR = "#1f5fa8";

  private final List<Plan> plans;
  private final StringBuilder svg = new StringBuilder();

  private CurvePlot(List<Plan> plans) {
    this.plans = plans;
  }

  /// @param plans at least two, by ascending k
  static String svg(List<Plan> plans) {
    return new CurvePlot(plans).draw();
  }

  private String draw() {
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 720 440' font-family='sans-serif' font-size='13' text-anchor='middle'>");
    add("<rect width='720' height='440' fill='white'/>");
    add(
        "<text x='360' y='26' font-size='16'>The best possible radius lies between <tspan fill='%s'>the plan's</tspan> and <tspan fill='%s'>the lower bound</tspan></text>",
        RADIUS_COLOUR, BOUND_COLOUR);
    add(
        "<text x='360' y='46' fill='#666'>The points are proved. The lines between them are estimates.</text>");
    add("<path d='M%d %dh%d' stroke='#444'/>", LEFT, BOTTOM, WIDTH);
    add("<text x='%d' y='%d'>0</text>", LEFT - 14, BOTTOM + 4);
    add("<text x='360' y='%d'>sites</text>", BOTTOM + 44);
    line(Plan::radius, RADIUS_COLOUR);
    line(Plan::lowerBound, BOUND_COLOUR);
    for (Plan plan : plans) {
      add("<text x='%.1f' y='%d'>%,d</text>", x(plan), BOTTOM + 22, plan.k());
      point(plan, plan.radius(), RADIUS_COLOUR, -12, PlanSummaryText.radius(plan, plan.radius()));
      point(
          plan,
          plan.lowerBound(),
          BOUND_COLOUR,
          22,
          PlanSummaryText.bound(plan, plan.lowerBound()));
    }
    add("</svg>");
    return svg.toString();
  }

  private void line(ToDoubleFunction<Plan> length, String colour) {
    String points =
        plans.stream()
            .map(plan ->
                String.format(Locale.ROOT, "%.1f,%.1f", x(plan), y(length.applyAsDouble(plan))))
            .collect(Collectors.joining(" "));
    add("<polyline points='%s' fill='none' stroke='%s' stroke-dasharray='4'/>", points, colour);
  }

  private void point(Plan plan, double length, String colour, int labelOffset, String label) {
    add("<circle cx='%.1f' cy='%.1f' r='4' fill='%s'/>", x(plan), y(length), colour);
    add(
        "<text x='%.1f' y='%.1f' fill='%s'>%s</text>",
        x(plan), y(length) + labelOffset, colour, label);
  }

  private double x(Plan plan) {
    double first = plans.getFirst().k();
    return LEFT + WIDTH * Math.log(plan.k() / first) / Math.log(plans.getLast().k() / first);
  }

  private double y(double length) {
    return BOTTOM - (length == 0 ? 0 : HEIGHT * (length / plans.getFirst().radius()));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
