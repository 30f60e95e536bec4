package depot.cli.common;

import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/// What a plan's distances are in, and the unit in which each is shown.
public enum Measure {
  PLAIN("", Double.POSITIVE_INFINITY, ""),
  METRES(" m", 1_000, " km"),
  SECONDS(" s", 60, " min");

  private final String smallUnit;
  private final double largeSize;
  private final String largeUnit;

  Measure(String smallUnit, double largeSize, String largeUnit) {
    this.smallUnit = smallUnit;
    this.largeSize = largeSize;
    this.largeUnit = largeUnit;
  }

  public static Measure of(Space space) {
    return space == Space.GEO ? METRES : PLAIN;
  }

  public static Measure of(Space space, Question question) {
    return question.rules().find(ByRoad.class).isPresent() ? SECONDS : of(space);
  }

  public static Measure of(Plan plan) {
    return of(plan.space(), plan.question());
  }

  /// A distance rounded down to one digit, as an option takes it.
  public String roundLiteral(double distance) {
    BigDecimal number =
        BigDecimal.valueOf(distance / unitSize(distance))
            .round(new MathContext(1, RoundingMode.DOWN));
    String digits =
        Math.abs(number.scale()) < 10
            ? number.toPlainString()
            : number.toString().replace('E', 'e');
    return digits + suffix(distance).strip();
  }

  /// The size of the unit in which a distance is shown.
  double unitSize(double distance) {
    return isLarge(distance) ? largeSize : 1;
  }

  /// What follows its number.
  String suffix(double distance) {
    return isLarge(distance) ? largeUnit : smallUnit;
  }

  private boolean isLarge(double distance) {
    return distance >= largeSize;
  }
}
