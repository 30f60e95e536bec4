package depot.store;

/// Intact bytes that this program cannot read: a log entry or a file of another format.
///
/// Unlike damage, it cannot be repaired from a peer, whose copy is the same. A replica that meets
/// one stops, keeps its files and says so in the status.
public final class UnknownFormatException extends IllegalArgumentException {
  public UnknownFormatException(String message) {
    super(message);
  }

  /// @param what the entry or file, in words
  public UnknownFormatException(String what, Throwable cause) {
    super(what + ": " + cause.getMessage(), cause);
  }
}
