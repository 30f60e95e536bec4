package depot.cli.common;

import depot.plan.Question;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The option `--threads`.
public final class ThreadsOption {
  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "How many threads to use (default: one for each core).")
  private @Nullable Integer asked;

  /// The number given, or 0 if none was, which leaves the choice to the node that does the work.
  public int asked() {
    if (asked != null && (asked < 1 || asked > Question.MAX_THREADS)) {
      throw new IllegalArgumentException(
          "threads must be from 1 to %s, not %s".formatted(Question.MAX_THREADS, asked));
    }
    return asked == null ? 0 : asked;
  }

  /// The number for work in this process.
  public int here() {
    return asked() == 0 ? Runtime.getRuntime().availableProcessors() : asked();
  }
}
