package depot.cluster.backup;

/// A job that would fail in the same way if it were tried again.
final class BackupRefusedException extends RuntimeException {
  BackupRefusedException(String reason) {
    super(reason);
  }
}
