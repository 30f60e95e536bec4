package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.DropBinary;
import depot.formats.SiteLookup;
import depot.geometry.Points;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import tools.jackson.core.JacksonException;

/// Asks a cluster which of a plan's sites serves each of some places. One call may have any number
/// of places, and one plan answers them all. Safe for any number of threads.
public final class LookupClient {
  private static final int ROWS_PER_REQUEST = 1 << 16;
  private static final int MAX_IN_FLIGHT = 4;

  /// A node that is silent for longer may be paused.
  private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

  private static final int ROWS_PER_MILLISECOND = 200;

  private final ClusterConnection connection;

  public LookupClient(ClusterConnection connection) {
    this.connection = connection;
  }

  /// By the schedule's newest plan.
  ///
  /// @throws ClusterException 400 if there is no schedule, and otherwise as [#assign(String,
  ///   Points)]
  public SiteLookup assign(Points places) throws IOException {
    return assignAt("latest/assign", places);
  }

  /// By the newest complete plan of a name.
  ///
  /// @throws ClusterException 404 if there is none, and 410 if it was deleted
  public SiteLookup assign(String name, Points places) throws IOException {
    return assignAt("latest/assign?name=" + URLEncoder.encode(name, UTF_8), places);
  }

  /// By any plan of the archive.
  public SiteLookup assign(long plan, Points places) throws IOException {
    return assignAt(plan + "/assign", places);
  }

  /// The first request settles the plan, and the others overlap.
  private SiteLookup assignAt(String path, Points places) throws IOException {
    places.requireValid("the places");
    var parts = new ArrayList<>(List.of(send(path, part(places, 0))));
    long plan = parts.getFirst().plan();
    var inFlight = new ArrayDeque<Future<SiteLookup>>();
    try {
      for (int from = ROWS_PER_REQUEST; from < places.size(); from += ROWS_PER_REQUEST) {
        if (inFlight.size() == MAX_IN_FLIGHT) {
          parts.add(inFlight.remove().get());
        }
        Points some = part(places, from);
        var request = new FutureTask<>(() -> send(plan + "/assign", some));
        inFlight.add(request);
        Thread.startVirtualThread(request);
      }
      while (!inFlight.isEmpty()) {
        parts.add(inFlight.remove().get());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the wait for a look-up was interrupted");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      inFlight.forEach(request -> request.cancel(true));
    }
    return new SiteLookup(
        plan,
        parts.stream().flatMapToLong(part -> Arrays.stream(part.sites())).toArray(),
        parts.stream().flatMapToDouble(part -> Arrays.stream(part.distances())).toArray());
  }

  private static Points part(Points places, int from) {
    int to = Math.min(places.size(), from + ROWS_PER_REQUEST);
    return new Points(
        places.space(),
        Arrays.copyOfRange(places.coordinates(), places.offset(from), places.offset(to)));
  }

  private SiteLookup send(String path, Points places) throws IOException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/plans/" + path, DropBinary.MEDIA_TYPE, DropBinary.encode(places))
            .withHeader(PartitionClient.SPACE_HEADER, places.space().toString())
            .hedgedAfter(HEDGE_DELAY.plusMillis(places.size() / ROWS_PER_MILLISECOND));
    byte[] reply = connection.send(request).body();
    try {
      SiteLookup found = SiteLookup.fromJson(reply);
      if (found.sites().length != places.size()) {
        throw new IOException(
            "%s places got %s sites".formatted(places.size(), found.sites().length));
      }
      return found;
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IOException("the reply to a look-up is not a node's: " + e.getMessage(), e);
    }
  }
}
