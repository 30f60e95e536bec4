package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Space;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A length as a person writes it: `30km`, `500 m`, `12mi`, or a bare number in a Euclidean space.
///
/// @param name what it is the length of, for messages
/// @param value in metres if it had a unit
public record DistanceLiteral(String name, String text, double value, boolean hasUnit) {
  private static final Pattern FORM =
      Pattern.compile("([0-9]{1,20}(?:\\.[0-9]{1,30})?(?:e[-+]?[0-9]{1,2})?) ?(km|mi|m)?");

  /// Reads a radius.
  public static DistanceLiteral parse(String text) {
    return parse("radius", text);
  }

  public static DistanceLiteral parse(String name, String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches() || new BigDecimal(form.group(1)).signum() == 0) {
      throw new IllegalArgumentException(
          name + " must be a positive length such as 30km, 500m or 12mi, not " + quote(text));
    }
    String metres =
        switch (form.group(2)) {
          case "km" -> "1000";
          case "mi" -> "1609.344";
          case null, default -> "1";
        };
    double value = new BigDecimal(form.group(1)).multiply(new BigDecimal(metres)).doubleValue();
    return new DistanceLiteral(name, text, value, form.group(2) != null);
  }

  /// On a map a bare 30 could be meant as metres, kilometres or miles, so it is not guessed at.
  public double in(Space space) {
    if (hasUnit != (space == Space.GEO)) {
      throw new IllegalArgumentException(
          hasUnit
              ? "%s %s has a unit, but the drops are of space %s, which has none"
                  .formatted(name, quote(text), space)
              : "%s %s needs a unit on a map: m, km or mi".formatted(name, quote(text)));
    }
    return value;
  }
}
