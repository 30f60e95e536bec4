package depot.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDirFactory;
import org.opentest4j.TestAbortedException;

/// Keeps the logs and [ThreadDumps] of the processes that a failed test has started in its
/// temporary directories. They are copied to `target/failure-logs`, and their ends join the
/// failure's message, since the output may be all that is left of a run.
/// `junit-platform.properties` applies it to every test.
public final class FailureLogs
    implements TempDirFactory,
        TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler {
  private static final int MAX_DEPTH = 3;
  private static final int TAIL_LINES = 12;

  /// The unique id of the test or class that has each directory.
  private static final Map<Path, String> OWNERS = new ConcurrentHashMap<>();

  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    Path directory = Files.createTempDirectory("junit-");
    OWNERS.put(directory, context.getUniqueId());
    return directory;
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    List<Path> directories =
        OWNERS.entrySet().stream()
            .filter(owned -> context.getUniqueId().startsWith(owned.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    String test = context.getRequiredTestClass().getSimpleName();
    throw withLogs(failure, directories, Path.of("target", "failure-logs", test));
  }

  @Override
  public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    handleTestExecutionException(context, failure);
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    handleTestExecutionException(context, failure);
  }

  static Throwable withLogs(Throwable failure, List<Path> directories, Path keptUnder) {
    List<Path> logs = directories.stream().flatMap(it -> logsIn(it, MAX_DEPTH)).sorted().toList();
    if (logs.isEmpty() || failure instanceof TestAbortedException) {
      return failure;
    }
    try {
      Path kept = Files.createTempDirectory(Files.createDirectories(keptUnder), "");
      var message = new StringBuilder(failure.toString());
      for (Path log : logs) {
        Path copy = Files.copy(log, kept.resolve(logs.indexOf(log) + "-" + log.getFileName()));
        if (log.toString().endsWith(ThreadDumps.SUFFIX)) {
          message.append("\n").append(copy.toAbsolutePath()).append(" has a node's threads");
          continue;
        }
        List<String> lines = Files.readAllLines(copy, ISO_8859_1);
        message.append("\n").append(copy.toAbsolutePath()).append(" ends with");
        lines.stream()
            .skip(Math.max(0, lines.size() - TAIL_LINES))
            .forEach(line -> message.append("\n  ").append(line));
      }
      var explained = new AssertionError(message.toString(), failure);
      explained.setStackTrace(failure.getStackTrace());
      return explained;
    } catch (IOException notKept) {
      failure.addSuppressed(notKept);
      return failure;
    }
  }

  /// [Files#walk] fails if a node that is still running deletes a file meanwhile.
  private static Stream<Path> logsIn(Path path, int depth) {
    if (Files.isRegularFile(path)) {
      return Stream.of(path)
          .filter(file ->
              file.toString().endsWith(".log") || file.toString().endsWith(ThreadDumps.SUFFIX));
    }
    return Stream.ofNullable(depth == 0 ? null : path.toFile().list())
        .flatMap(Stream::of)
        .flatMap(name -> logsIn(path.resolve(name), depth - 1));
  }
}
