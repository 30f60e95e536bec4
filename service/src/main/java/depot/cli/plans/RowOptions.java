package depot.cli.plans;

import depot.plan.DateWindow;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What `assign` and `compare` are told of rows that lack a plan's dates or weights.
final class RowOptions {
  @Option(
      names = "--undated",
      paramLabel = "include|exclude",
      description =
          "Whether rows without a date count. Under a window, files need this or their dates.")
  private @Nullable String undated;

  // Gains the use of rows with no weights; there is nothing to measure. Off, because a forgotten
  // --weight-column would give other loads and means. Turn it on if the drops have no weights and
  // the plan does not say so. See journal/bugs/rows-were-guessed-at.md.
  @Option(
      names = "--unweighted",
      description = "Each drop weighs 1, for a plan that cannot say so itself.")
  private boolean unweighted;

  Optional<DateWindow.Undated> undated() {
    return Optional.ofNullable(undated).map(DateWindow.Undated::parse);
  }

  boolean areUnweighted() {
    return unweighted;
  }
}
