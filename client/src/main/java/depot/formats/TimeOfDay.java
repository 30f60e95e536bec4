package depot.formats;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads what follows a written date, to find the day of that moment in another zone.
final class TimeOfDay {
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)(?:[T:_]|,? +(?:at )?)(\\d\\d?)(?:[:.]?(\\d\\d))?(?:[:.]?\\d\\d)?(?:[.,]\\d+)?(?:\\h*([ap])m\\b)?\\h*(.*)");

  /// An offset, perhaps with a name after it; or the name of a region. An abbreviation such as IST
  /// has several meanings.
  private static final Pattern ZONE =
      Pattern.compile(
          "(?i)(?:UTC|GMT)?(?<sign>[+-])(?<hours>\\d\\d?)(?::?(?<minutes>\\d\\d))?(?:[\\h\\[(].*)?"
              + "|(?<utc>Z|UTC|GMT)(?:\\[.*)?|\\[?(?<region>\\w+/[-+/\\w]+)]?");

  private TimeOfDay() {}

  /// A time with no zone of its own is local, and keeps its day.
  ///
  /// @param rest the text after the date
  /// @return a day, or [DateFormat#AMBIGUOUS] if the time or its zone cannot be read
  static int dayIn(ZoneId wanted, int writtenDay, String rest) {
    Matcher time = TIME.matcher(rest);
    if (!time.matches() || time.group(4).isEmpty()) {
      return writtenDay;
    }
    int hour = Integer.parseInt(time.group(1));
    if (time.group(3) != null) {
      hour = hour % 12 + (time.group(3).equalsIgnoreCase("p") ? 12 : 0);
    }
    try {
      LocalTime clock =
          LocalTime.of(hour, time.group(2) == null ? 0 : Integer.parseInt(time.group(2)));
      return dayIn(wanted, writtenDay, clock, time.group(4));
    } catch (DateTimeException _) {
      return DateFormat.AMBIGUOUS;
    }
  }

  /// The same for a clock that has been read.
  ///
  /// @param own the zone as it was written; empty if there is none
  static int dayIn(ZoneId wanted, int writtenDay, LocalTime clock, String own) {
    if (own.isEmpty()) {
      return writtenDay;
    }
    Matcher zone = ZONE.matcher(own);
    try {
      return zone.matches() ? dayIn(wanted, writtenDay, clock, zoneOf(zone)) : DateFormat.AMBIGUOUS;
    } catch (DateTimeException _) {
      return DateFormat.AMBIGUOUS;
    }
  }

  static int dayIn(ZoneId wanted, int writtenDay, LocalTime clock, ZoneId own) {
    return DateFormat.dayIn(
        wanted, LocalDate.ofEpochDay(writtenDay).atTime(clock).atZone(own).toInstant());
  }

  private static ZoneId zoneOf(Matcher zone) {
    if (zone.group("sign") == null) {
      return zone.group("utc") != null ? ZoneOffset.UTC : ZoneId.of(zone.group("region"));
    }
    int sign = zone.group("sign").equals("-") ? -1 : 1;
    String minutes = zone.group("minutes");
    return ZoneOffset.ofHoursMinutes(
        sign * Integer.parseInt(zone.group("hours")),
        minutes == null ? 0 : sign * Integer.parseInt(minutes));
  }
}
