package depot.osm;

import com.graphhopper.reader.ReaderElement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Reads OpenStreetMap's conditional restrictions, such as `access:conditional=no @ (Nov-May)`.
final class ConditionalTags {
  /// A value and its condition. A semicolon outside brackets begins the next.
  private static final Pattern RULE = Pattern.compile("([^@]+)@((?:\\([^)]*+\\)|[^;])*+);?");

  /// Hours, weekdays, holidays, weeks, months or seasons.
  private static final Pattern RECURRING =
      Pattern.compile(
          "(?i)\\d:\\d\\d|\\b(mo|tu|we|th|fr|sa|su|ph|sh|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
              + "|week|sunrise|sunset|dawn|dusk|winter|summer)\\b");

  /// A year marks works or an event, and a comparison some kinds of vehicle, such as heavy ones.
  private static final Pattern EXCEPTIONAL = Pattern.compile("\\b(19|20)\\d\\d\\b|[<>=]");

  /// @param condition without its brackets
  record Rule(String value, String condition) {
    /// Whether it holds for every van at times that come again.
    boolean recurs() {
      return !EXCEPTIONAL.matcher(condition.split(";", -1)[0]).find()
          && Stream.of(condition.split("(?i)\\bAND\\b", -1))
              .allMatch(part -> RECURRING.matcher(part).find());
    }

    /// Whether it holds for a van whenever another rule does.
    boolean covers(Rule other) {
      return condition.equals(other.condition) || condition.matches("delivery|destination|24/7");
    }
  }

  private ConditionalTags() {}

  /// In their order, in which the last that holds wins.
  static List<Rule> rules(ReaderElement element, String key) {
    String rules = element.getTag(key + ":conditional", "");
    return rules.isEmpty()
        ? List.of()
        : RULE.matcher(rules)
            .results()
            .map(it ->
                new Rule(it.group(1).strip(), it.group(2).replaceAll("[()\\s]+", " ").strip()))
            .toList();
  }

  /// The values that a key has for every van at times that come again.
  static List<String> valuesAtTimes(ReaderElement element, String key) {
    return rules(element, key).stream().filter(Rule::recurs).map(Rule::value).toList();
  }
}
