package depot.client;

import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/// Founds a cluster on seeds that are all empty, as `depot init` does. For one thread.
public final class FoundingClient {
  public static final String PATH = "/v1/admin/init";

  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private final ClusterConnection connection;
  private String revision = "0";
  private String waitingFor = "";

  public FoundingClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /// Waits for nodes that are still starting, and returns the new cluster's identity.
  ///
  /// @param progress hears each new reason for waiting
  /// @throws ClusterException 409 if there is a cluster already, or the seeds cannot found one
  public String found(Duration timeout, Consumer<String> progress) throws IOException {
    long startNanos = System.nanoTime();
    for (String reported = ""; ; pause()) {
      String reason;
      try {
        Optional<String> identity = step();
        if (identity.isPresent()) {
          return identity.get();
        }
        reason = waitingFor;
      } catch (IOException failure) {
        if (failure instanceof InterruptedIOException
            || (failure instanceof ClusterException refusal && !refusal.isTransient())) {
          throw failure;
        }
        reason = String.valueOf(failure.getMessage());
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "no cluster was founded in %s s: %s. It is safe to try again"
                .formatted(timeout.toSeconds(), reason));
      } else if (!reason.equals(reported)) {
        progress.accept(reason);
        reported = reason;
      }
    }
  }

  /// Sends one request. Returns the identity once the cluster is founded; until then, call again.
  public Optional<String> step() throws IOException {
    HttpResponse<byte[]> reply =
        connection.sendWithoutIdentity(
            ApiRequest.of("POST", PATH, "application/json", new byte[0])
                .withHeader(RequestIntegrity.REVISION_HEADER, revision));
    switch (reply.statusCode()) {
      case 200 -> {
        return Optional.of(ClusterConnection.json(reply, "identity").get("identity").asString());
      }
      case 202 -> waitingFor = ClusterConnection.json(reply, "reason").get("reason").asString();
      case 412 -> {
        waitingFor =
            revision.equals("0")
                ? "the seeds are empty, and will now be told to found a cluster"
                : "the first seed has dropped the order, after a restart or a seed's silence; sending it again";
        revision = ClusterConnection.json(reply, "revision").get("revision").asString();
      }
      default -> throw ClusterException.of(reply);
    }
    return Optional.empty();
  }

  /// Why the last [#step] gave no identity.
  public String waitingFor() {
    return waitingFor;
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(POLL_PERIOD);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the seeds");
    }
  }
}
