package depot.server.http;

import depot.runtime.Timing;
import java.nio.ByteBuffer;
import java.security.Provider;
import java.security.Security;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/// Bounds the TLS key updates of one connection. Each has five bytes and costs about as much as a
/// request. An honest caller sends one in gigabytes.
///
/// Counting records would come too late: the JDK works through the 3,000 updates that one record
/// can hold in a single call, which takes a thread for a tenth of a second. The only code of ours
/// that it runs meanwhile is a [Provider], which it asks before each derivation of a key.
final class KeyUpdateLimit {
  /// An update takes three, or six if it asks for one in return. The end of a handshake takes about
  /// ten.
  private static final int DERIVATIONS_PER_PERIOD = 90;

  private static final ScopedValue<KeyUpdateLimit> CURRENT = ScopedValue.newInstance();

  /// Offers nothing, so the usual providers do all the work.
  private static final class Counter extends Provider {
    private static final long serialVersionUID = 1;

    Counter() {
      super("depot", "1", "counts the key updates of callers");
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
      if (type.equals("KDF") && CURRENT.isBound()) {
        CURRENT.get().count();
      }
      return null;
    }
  }

  static {
    Security.insertProviderAt(new Counter(), 1);
  }

  private long periodBeganNanos = System.nanoTime();
  private int derivations;

  /// Decrypts a record. Even the last of a handshake may hold updates. Calls must not overlap.
  ///
  /// @throws SSLException also if the limit is exceeded, which ends the connection
  SSLEngineResult unwrap(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    return ScopedValue.where(CURRENT, this).call(() -> engine.unwrap(input, output));
  }

  private void count() {
    long now = System.nanoTime();
    if (now - periodBeganNanos > Timing.Http.KEY_UPDATE_PERIOD.toNanos()) {
      periodBeganNanos = now;
      derivations = 0;
    }
    if (++derivations > DERIVATIONS_PER_PERIOD) {
      throw new IllegalStateException("the caller updates its TLS keys too often");
    }
  }
}
