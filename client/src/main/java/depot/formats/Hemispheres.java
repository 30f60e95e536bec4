package depot.formats;

import depot.geometry.Space;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Decimal degrees with a letter for their sign, as in `12.5S`, `12.5° S` or `S 12.5`.
final class Hemispheres {
  private static final Pattern LETTERED =
      Pattern.compile("(?i)([NSEW]?) ?(\\d{1,3}(?:[.,]\\d+)?) ?[°º]? ?([NSEW]?)");

  private Hemispheres() {}

  /// The same with a sign. Any other text is left as it is, and so is a letter of the other axis.
  static String signed(String text, Space space, int slot) {
    Matcher angle = LETTERED.matcher(text.strip());
    if (space != Space.GEO || slot >= space.axes() || !angle.matches()) {
      return text;
    }
    return switch (slot + (angle.group(1) + angle.group(3)).toUpperCase(Locale.ROOT)) {
      case "0N", "1E" -> angle.group(2);
      case "0S", "1W" -> "-" + angle.group(2);
      default -> text;
    };
  }
}
