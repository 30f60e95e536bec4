package depot.formats;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A drive time as users write it, such as `30min`.
public final class TimeLiteral {
  private static final Pattern TIME = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,9})?) ?(s|min|h)");

  private TimeLiteral() {}

  public static boolean matches(String text) {
    return TIME.matcher(text).matches();
  }

  /// @param name of the option or field, for the message
  public static double seconds(String name, String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      throw new IllegalArgumentException(
          "by road, %s must be a time such as 30min, 90s or 1.5h, not %s"
              .formatted(name, BadInputException.quote(text)));
    }
    int unit = time.group(2).equals("h") ? 3_600 : time.group(2).equals("min") ? 60 : 1;
    return new BigDecimal(time.group(1)).multiply(BigDecimal.valueOf(unit)).doubleValue();
  }
}
