package depot;

import org.junit.jupiter.api.function.Executable;

/// Marks a check as expected to fail, because it shows a bug of `docs/known-issues.md`.
///
/// The check states the right behaviour. The build fails once it passes, or if it fails for another
/// reason, so that neither a fix nor a broken set-up goes unnoticed.
public final class KnownBug {
  private KnownBug() {}

  /// Requires that the check fails with a message that contains the symptom.
  ///
  /// @param id the bug's id there
  /// @param symptom what the message of the failure, or of a cause, says was observed. Runs of
  ///   white space count as one space. An assertion's label does not count, since every failure has
  ///   it
  public static void expectFailure(String id, String symptom, Executable check) {
    try {
      check.execute();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        String message = String.valueOf(cause.getMessage()).replaceAll("\\s+", " ");
        if (message.replaceFirst("^\\[.*?] ", "").contains(symptom)) {
          return;
        }
      }
      throw new AssertionError(
          "%s was expected to fail with '%s', and failed otherwise".formatted(id, symptom),
          failure);
    }
    throw new AssertionError(
        id + " no longer fails. Make this a plain test, and take it out of the known issues.");
  }
}
