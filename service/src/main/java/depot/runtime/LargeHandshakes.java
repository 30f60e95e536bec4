package depot.runtime;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/// Bounds a port's unfinished TLS handshakes that have brought more bytes than is usual, by closing
/// the oldest. Until a handshake ends, the JDK keeps what it has parsed, which takes up to twenty
/// times as much memory as it did on the wire.
///
/// An honest one is large because of its certificates. Those come last, so it ends at once.
public final class LargeHandshakes {
  public static final int MAX_AT_ONCE = 128;
  public static final int MAX_SMALL_BYTES = 4 << 10;

  /// One connection's part.
  public final class Handshake {
    private final Runnable closeConnection;
    private long bytes;
    private boolean ended;

    private Handshake(Runnable closeConnection) {
      this.closeConnection = closeConnection;
    }

    public void received(int moreBytes) {
      count(this, moreBytes).ifPresent(oldest -> oldest.closeConnection.run());
    }

    /// In success or not. It may be called again.
    public void end() {
      remove(this);
    }
  }

  private final SequencedSet<Handshake> large = new LinkedHashSet<>();

  public Handshake begin(Runnable closeConnection) {
    return new Handshake(closeConnection);
  }

  /// Returns the one to close.
  private synchronized Optional<Handshake> count(Handshake handshake, int moreBytes) {
    handshake.bytes += moreBytes;
    if (!handshake.ended && handshake.bytes > MAX_SMALL_BYTES) {
      large.add(handshake);
    }
    if (large.size() <= MAX_AT_ONCE) {
      return Optional.empty();
    }
    Handshake oldest = large.getFirst();
    remove(oldest);
    return Optional.of(oldest);
  }

  private synchronized void remove(Handshake handshake) {
    handshake.ended = true;
    large.remove(handshake);
  }
}
