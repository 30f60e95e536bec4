package depot.cli;

import depot.cli.common.ExitCode;
import depot.client.ClusterException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

// Gains the stack trace; there is nothing to measure. Off, so that a failure is one clear line. Set
// it to report a bug. No journal entry covers it.
/// Turns whatever ends a command into one line and an exit code. `DEPOT_DEBUG=1` adds the stack
/// trace.
final class ErrorHandler {
  private ErrorHandler() {}

  static int usage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    return say(
        command, ExitCode.BAD_INPUT, "%s (see '%s --help')".formatted(mistake.getMessage(), name));
  }

  static int report(Throwable failure, CommandLine command) {
    if (System.getenv("DEPOT_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return switch (unwrap(failure)) {
      case IllegalArgumentException bad -> say(command, ExitCode.BAD_INPUT, message(bad));
      case NoSuchFileException absent ->
          say(command, ExitCode.BAD_INPUT, absent.getFile() + ": there is no such file");
      case FileAlreadyExistsException taken ->
          say(
              command,
              ExitCode.BAD_INPUT,
              taken.getFile() + ": a file with this name exists already");
      case AccessDeniedException denied ->
          say(command, ExitCode.FAILED, denied.getFile() + ": permission is denied");
      case ClusterException problem when problem.status() == 401 ->
          say(
              command,
              ExitCode.FAILED,
              message(problem) + "; give a token in DEPOT_TOKEN or --token-file");
      case ClusterException problem ->
          say(
              command,
              problem.status() == 400 ? ExitCode.BAD_INPUT : ExitCode.FAILED,
              message(problem));
      case IOException trouble -> say(command, ExitCode.FAILED, message(trouble));
      case OutOfMemoryError _ ->
          say(
              command,
              ExitCode.FAILED,
              "out of memory; allow more with DEPOT_JAVA_OPTIONS=-Xmx<size>");
      case Throwable defect ->
          say(command, ExitCode.FAILED, defect + " (DEPOT_DEBUG=1 shows where)");
    };
  }

  private static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof UncheckedIOException
            // Futures and pools wrap an exception from another thread in this way.
            || (cause != null && cause.toString().equals(failure.getMessage()));
    return wrapper && cause != null ? unwrap(cause) : failure;
  }

  private static String message(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  private static int say(CommandLine command, int code, String message) {
    command.getErr().println("depot: " + message.replaceAll("\\R", " "));
    command.getErr().flush();
    return code;
  }
}
