package depot.cli.common;

import depot.formats.OutputFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/// What a shell command prints. A pipe cannot tell an export that ended from one that died, and an
/// exit code can.
final class ProgramOutput {
  private ProgramOutput() {}

  /// No message repeats the command, which may hold a password.
  ///
  /// @throws IOException unless it exits with 0, as every program of a pipeline must
  static void save(String command, Path copy) throws IOException {
    Process program =
        new ProcessBuilder("bash", "-o", "pipefail", "-c", command)
            .redirectInput(Redirect.INHERIT)
            .redirectError(Redirect.INHERIT)
            .start();
    try (InputStream printed = program.getInputStream();
        var out = new OutputFile(copy)) {
      printed.transferTo(out);
      if (program.waitFor() != 0) {
        throw new IOException(
            "the program of --command exited with %s, so its output may be cut short, and nothing was changed"
                .formatted(program.exitValue()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the program of --command ran");
    } finally {
      program.destroy();
    }
  }
}
