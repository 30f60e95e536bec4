package depot.cli.common;

import depot.formats.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/// What a shell command prints. A pipe cannot tell an export that ended from one that died, and an
/// exit code can.
///
/// @param script an unused path, for a copy of `run-command.bash`
/// @param failures the same, for the statuses that the script notes
record ProgramOutput(Path script, Path failures) {
  /// The launcher keeps each variable that it may change under this prefix: as `=VALUE`, or as
  /// empty text if it was not set.
  private static final String CALLERS = "DEPOT_CALLER_";

  /// No message repeats the command, which may hold a password.
  ///
  /// @param environment that of this process
  /// @throws IOException unless every program that it runs exits with 0
  void save(String command, Map<String, String> environment, Path copy) throws IOException {
    if (command.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          "--command has bytes that are no text in this locale, and bash would get others; write them as in $'\\xF1', or put the command in a script");
    }
    try (InputStream text = ProgramOutput.class.getResourceAsStream("run-command.bash")) {
      Files.copy(Objects.requireNonNull(text), script);
    }
    Files.createFile(failures);
    var bash =
        new ProcessBuilder("bash", script.toString(), failures.toString(), command)
            .redirectInput(Redirect.INHERIT)
            .redirectError(Redirect.INHERIT);
    restoreCallers(environment, bash.environment());
    // The JDK closes a program's output when that ends. This one outlives every writer.
    var cat = new ProcessBuilder("cat").redirectError(Redirect.INHERIT);
    List<Process> programs = ProcessBuilder.startPipeline(List.of(bash, cat));
    try (InputStream printed = programs.getLast().getInputStream();
        var out = new OutputFile(copy)) {
      printed.transferTo(out);
      Optional<String> failure = firstFailure(programs);
      if (failure.isPresent()) {
        throw new IOException(
            "a program of --command exited with %s, so its output may be cut short, and nothing was changed"
                .formatted(failure.get()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the program of --command ran");
    } finally {
      programs.forEach(Process::destroy);
    }
  }

  /// Waits for their ends.
  private Optional<String> firstFailure(List<Process> programs)
      throws IOException, InterruptedException {
    for (Process program : programs) {
      if (program.waitFor() != 0) {
        return Optional.of(Integer.toString(program.exitValue()));
      }
    }
    return Files.readAllLines(failures).stream().findFirst();
  }

  private static void restoreCallers(Map<String, String> own, Map<String, String> programs) {
    own.forEach((saved, value) -> {
      if (saved.startsWith(CALLERS)) {
        String name = saved.substring(CALLERS.length());
        programs.remove(saved);
        programs.compute(name, (_, _) -> value.isEmpty() ? null : value.substring(1));
      }
    });
  }
}
