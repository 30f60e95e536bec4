package depot.formats;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Finds the zone of a timestamp that a pattern has matched, for [TimeOfDay] to read. It may be a
/// field, a literal of the pattern, or in the text after the pattern's end.
///
/// @param literal empty if the pattern has none
/// @param hasMinutes whether the pattern reads them
record PatternZone(String literal, boolean hasMinutes) {
  /// Stands for a zone that cannot be told.
  private static final String UNCLEAR = "?";

  private static final Pattern QUOTED_OR_FIELD = Pattern.compile("'([^']*)'|[a-zA-Z]");
  private static final String UTC = "(?<![a-zA-Z])(?i:UTC|GMT|Z)(?![a-zA-Z])";

  /// In a pattern whose fields are `#`. In `##-##-00` the last are seconds, and no offset.
  private static final Pattern LITERAL =
      Pattern.compile(
          String.join(
              "|",
              "(?<!#-##)-\\d\\d?(?::?\\d\\d)?|[+-]\\d\\d:?\\d\\d|\\+\\d\\d?",
              "[a-zA-Z]+/[-+/\\w]+",
              UTC + "(?![+-]\\d)",
              "[A-Z]{3,5}(?![+-]\\d|[A-Za-z])"));

  private static final Pattern NAMED_UTC = Pattern.compile(UTC);

  /// What a pattern may leave of a clock, and what follows that.
  private static final Pattern REST = Pattern.compile("(?s)((?:[:.,]?\\d)*+)\\h*(.*)");

  /// @param pattern in the letters of Java's formatter
  static PatternZone of(String pattern) {
    String literals =
        QUOTED_OR_FIELD
            .matcher(pattern)
            .replaceAll(
                part -> Matcher.quoteReplacement(Objects.requireNonNullElse(part.group(1), "#")));
    return new PatternZone(
        LITERAL.matcher(literals).results().map(MatchResult::group).findFirst().orElse(""),
        pattern.replaceAll("'[^']*'", "").contains("m"));
  }

  /// Empty if the time is local.
  ///
  /// @param fields those that the pattern has read from the text
  /// @param rest the text after those
  String zoneOf(String text, TemporalAccessor fields, String rest) {
    Matcher after = REST.matcher(rest);
    ZoneOffset offset = fields.query(TemporalQueries.offset());
    ZoneId named = fields.query(TemporalQueries.zoneId());
    if (offset != null) {
      return offset.getId();
    } else if (named != null) {
      return asWritten(named, text);
    } else if (!after.matches() || after.group(2).matches("(?i)([ap]m)?")) {
      return literal;
    }
    return hasMinutes ? after.group(2) : UNCLEAR;
  }

  /// For an abbreviation such as IST, the formatter picks one of the regions that use it.
  private static String asWritten(ZoneId named, String text) {
    String id = named.getId();
    if (id.matches("(UTC|GMT)?[+-].*")
        || (id.contains("/")
            && text.toLowerCase(Locale.ROOT).contains(id.toLowerCase(Locale.ROOT)))) {
      return id;
    }
    return NAMED_UTC.matcher(text).find() ? "UTC" : UNCLEAR;
  }
}
