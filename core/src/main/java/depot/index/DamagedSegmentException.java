package depot.index;

/// Bytes that should be a segment are not: they fail a checksum or make no sense.
public final class DamagedSegmentException extends RuntimeException {
  public DamagedSegmentException(String message) {
    super(message);
  }
}
