package depot.lab.faults.history;

/// A broken promise, with the exchanges and values that show it.
public record Violation(Promise promise, String evidence) {
  @Override
  public String toString() {
    return promise + ": " + evidence;
  }
}
