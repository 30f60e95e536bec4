package depot.formats;

import depot.plan.DateWindow;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// The fields of a question that give its [DateWindow]. Those that are not set are left out.
final class WindowJson {
  static final List<String> FIELDS = List.of("since", "until", "last", "months", "undated");

  private WindowJson() {}

  static DateWindow read(JsonValue question) {
    return new DateWindow(
        day(question, "since"),
        day(question, "until"),
        question.has("last") ? DateWindow.parseLength(question.get("last").text()) : null,
        months(question),
        question.has("undated")
            ? DateWindow.Undated.parse(question.get("undated").text())
            : DateWindow.Undated.UNSTATED);
  }

  static void write(DateWindow window, ObjectNode question) {
    if (window.since() != null) {
      question.put("since", window.since().toString());
    }
    if (window.until() != null) {
      question.put("until", window.until().toString());
    }
    if (window.last() != null) {
      question.put("last", DateWindow.lengthText(window.last()));
    }
    if (!window.months().isEmpty()) {
      window.months().forEach(question.putArray("months")::add);
    }
    if (window.undated() != DateWindow.Undated.UNSTATED) {
      question.put("undated", window.undated().toString());
    }
  }

  private static @Nullable LocalDate day(JsonValue question, String name) {
    return question.has(name) ? DateWindow.parseDay(name, question.get(name).text()) : null;
  }

  private static List<Integer> months(JsonValue question) {
    if (!question.has("months")) {
      return List.of();
    }
    JsonValue months = question.get("months");
    months.require(
        node -> node.isArray() && !node.isEmpty(), "an array of months, such as [11, 12]");
    return months.list().stream().map(JsonValue::integer).toList();
  }
}
