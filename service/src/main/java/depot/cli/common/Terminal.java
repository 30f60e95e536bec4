package depot.cli.common;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import picocli.CommandLine.Model.CommandSpec;

/// A command's output: results on stdout, and progress on stderr. Safe for any number of threads.
///
/// Progress starts only once the work has lasted a second. A person sees one line that changes; a
/// log gets a new one each second.
public final class Terminal implements AutoCloseable {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final String ERASE_LINE = "\r\033[K";
  private static final int MAX_WARNINGS = 3;

  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean interactive;
  private final LongSupplier nanoClock;
  private final List<String> warnings = new ArrayList<>();
  private long nextProgressNanos;
  private boolean lineIsOpen;

  private Terminal(PrintWriter out, PrintWriter err, boolean interactive, LongSupplier nanoClock) {
    this.out = out;
    this.err = err;
    this.interactive = interactive;
    this.nanoClock = nanoClock;
    nextProgressNanos = nanoClock.getAsLong() + SECOND_NANOS;
  }

  /// The launcher sets `depot.terminal` if stderr is a terminal, which Java cannot detect.
  public static Terminal of(CommandSpec command) {
    return of(command, command.commandLine().getOut());
  }

  /// For a command whose data goes to stdout, so that its results must go to stderr.
  public static Terminal besideData(CommandSpec command) {
    return of(command, command.commandLine().getErr());
  }

  private static Terminal of(CommandSpec command, PrintWriter results) {
    return new Terminal(
        results,
        command.commandLine().getErr(),
        Boolean.getBoolean("depot.terminal"),
        System::nanoTime);
  }

  /// Defers a warning until there is a result, so that an error is printed without warnings.
  public synchronized void warn(String warning) {
    warnings.add(warning);
  }

  public synchronized void result(String line) {
    warnings.stream().limit(MAX_WARNINGS).forEach(warning -> note("warning: " + warning));
    if (warnings.size() > MAX_WARNINGS) {
      note("warning: and %s more".formatted(warnings.size() - MAX_WARNINGS));
    }
    warnings.clear();
    close();
    out.println(line);
    out.flush();
  }

  /// Prints a line on stderr that progress does not overwrite.
  public synchronized void note(String line) {
    close();
    err.println(line);
    err.flush();
  }

  public synchronized void progress(String line) {
    long now = nanoClock.getAsLong();
    if (now - nextProgressNanos >= 0) {
      nextProgressNanos = now + (interactive ? SECOND_NANOS / 10 : SECOND_NANOS);
      err.print(interactive ? ERASE_LINE + line : line + System.lineSeparator());
      err.flush();
      lineIsOpen = interactive;
    }
  }

  /// Shows the progress of some work, whose steps are passed to the returned consumer.
  ///
  /// @param total of all the steps; 0 if it is not known
  public LongConsumer meter(String work, long total, String unit) {
    var done = new AtomicLong();
    long startNanos = nanoClock.getAsLong();
    return step -> {
      long sum = done.addAndGet(step);
      String share = total == 0 ? "" : " " + Math.min(100, 100 * sum / total) + "%";
      double millionsASecond = 1e3 * sum / Math.max(1, nanoClock.getAsLong() - startNanos);
      progress(
          String.format(
              Locale.ROOT, "%s%s, %.2f million %s a second", work, share, millionsASecond, unit));
    };
  }

  /// Erases the progress line.
  @Override
  public synchronized void close() {
    if (lineIsOpen) {
      err.print(ERASE_LINE);
      err.flush();
      lineIsOpen = false;
    }
  }
}
