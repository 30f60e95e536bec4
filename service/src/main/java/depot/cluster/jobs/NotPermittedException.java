package depot.cluster.jobs;

/// Only an administrator may do what the caller asked for.
public final class NotPermittedException extends RuntimeException {
  NotPermittedException(String message) {
    super(message, null, false, false);
  }
}
