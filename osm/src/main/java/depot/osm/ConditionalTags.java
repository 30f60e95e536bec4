package depot.osm;

import com.graphhopper.reader.ReaderElement;
import java.util.List;
import java.util.regex.Pattern;

/// Reads OpenStreetMap's conditional restrictions, such as `access:conditional=no @ (Nov-May)`.
final class ConditionalTags {
  /// A value and its condition. A semicolon outside brackets begins the next.
  private static final Pattern RULE = Pattern.compile("([^@]+)@((?:\\([^)]*+\\)|[^;])*+);?");

  /// Hours, weekdays, holidays, months or seasons.
  private static final Pattern RECURRING =
      Pattern.compile(
          "(?i)\\d:\\d\\d|\\b(mo|tu|we|th|fr|sa|su|ph|sh|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
              + "|sunrise|sunset|dawn|dusk|winter|summer)\\b");

  /// A year marks works or an event, and a comparison some kinds of vehicle, such as heavy ones.
  private static final Pattern EXCEPTIONAL = Pattern.compile("\\b(19|20)\\d\\d\\b|[<>=]");

  private ConditionalTags() {}

  /// The values that a key has for every van at times that come again.
  static List<String> valuesAtTimes(ReaderElement element, String key) {
    String rules = element.getTag(key + ":conditional", "");
    return rules.isEmpty()
        ? List.of()
        : RULE.matcher(rules)
            .results()
            .filter(rule ->
                RECURRING.matcher(rule.group(2)).find()
                    && !EXCEPTIONAL.matcher(rule.group(2)).find())
            .map(rule -> rule.group(1).strip())
            .toList();
  }
}
