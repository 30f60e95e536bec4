package depot.cli.plans;

import depot.plan.DateWindow;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that narrow a question to the drops of some days.
final class WindowOptions {
  @Option(
      names = "--since",
      paramLabel = "DAY",
      description =
          "Only the drops of this day, such as 2026-01-01, and later. The plan says how many it left out.")
  private @Nullable String since;

  @Option(
      names = "--until",
      paramLabel = "DAY",
      description = "Only the drops of this day and earlier.")
  private @Nullable String until;

  @Option(
      names = "--last",
      paramLabel = "12mo|90d",
      description = "In place of --since: so many months or days, up to today or to --until.")
  private @Nullable String last;

  @Option(
      names = "--months",
      split = ",",
      paramLabel = "M",
      description = "Only these months of each year, such as 11,12.")
  private List<Integer> months = List.of();

  @Option(
      names = "--undated",
      paramLabel = "include|exclude",
      description =
          "Whether drops without a date count (default: a window is refused if there are any).")
  private @Nullable String undated;

  /// The options that ask for a plan's window.
  static List<String> namesFor(DateWindow window) {
    return Stream.of(
            window.since() == null ? "" : "--since",
            window.until() == null ? "" : "--until",
            window.months().isEmpty() ? "" : "--months",
            window.undated() == DateWindow.Undated.UNSTATED ? "" : "--undated")
        .filter(name -> !name.isEmpty())
        .toList();
  }

  DateWindow window() {
    return new DateWindow(
        since == null ? null : DateWindow.parseDay("--since", since),
        until == null ? null : DateWindow.parseDay("--until", until),
        last == null ? null : DateWindow.parseLength(last),
        months,
        undated == null ? DateWindow.Undated.UNSTATED : DateWindow.Undated.parse(undated));
  }
}
