package depot.cluster.tls;

import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's certificate and trusted authorities, for both its ports and both directions. It reloads
/// its files, so a renewal needs no restart. Files that do not match, as when only one of two has
/// been replaced yet, leave the last good ones in use. See journal/decisions/tls.md.
public final class NodeTls implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(NodeTls.class);

  private record Current(TlsIdentity identity, SSLContext context) {}

  private final TlsFiles files;
  private final String host;
  private final InstantSource clock;
  private final PeriodicTask reloading;
  private volatile Current current;
  private volatile Optional<String> problem = Optional.empty();

  /// @param host the name that peers dial
  /// @throws IllegalArgumentException if peers would refuse this certificate, or the key does not
  ///   match it
  public NodeTls(TlsFiles files, String host, InstantSource clock) throws IOException {
    this.files = files;
    this.host = host;
    this.clock = clock;
    TlsIdentity identity = TlsIdentity.read(files);
    current = new Current(identity, identity.contextFor(host));
    Duration delay = Timing.Disk.TLS_RELOAD_DELAY;
    reloading = PeriodicTask.withFixedDelay(Threads.virtual("tls"), delay, delay, this::checkFiles);
  }

  public SSLContext context() {
    return new ReloadableSslContext(() -> current.context());
  }

  /// Of the certificate in use.
  public Instant expiry() {
    return current.identity().expiry();
  }

  /// When the first of the certificates of its issuers expires.
  public Instant issuersExpiry() {
    return current.identity().issuersExpiry();
  }

  /// What an operator must fix, as of the last check of the files.
  public Optional<String> problem() {
    return problem;
  }

  synchronized void checkFiles() {
    Optional<String> found = reload().or(this::expired);
    if (!found.equals(problem)) {
      found.ifPresent(log::error);
    }
    problem = found;
  }

  private Optional<String> reload() {
    try {
      TlsIdentity identity = TlsIdentity.read(files);
      if (!identity.equals(current.identity())) {
        current = new Current(identity, identity.contextFor(host));
        log.info("Loaded new TLS files; {} is valid until {}", files.certificate(), expiry());
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("keeping the old TLS files: " + e);
    } catch (IllegalArgumentException e) {
      return Optional.of("keeping the old TLS files: " + e.getMessage());
    }
  }

  private Optional<String> expired() {
    return Optional.of(expiry())
        .filter(clock.instant()::isAfter)
        .map(end ->
            "%s expired at %s, so new connections fail: renew it"
                .formatted(files.certificate(), end));
  }

  @Override
  public void close() {
    reloading.closeNow();
  }
}
