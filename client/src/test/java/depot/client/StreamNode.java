package depot.client;

import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.formats.DropBinary;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// A stand-in for a node, which keeps the receipts of streams.
final class StreamNode implements AutoCloseable {
  /// @param first negative for a batch that named no offsets
  /// @param rows their latitudes, in thousandths
  record Receipt(String id, long first, long last, List<Long> rows) {
    boolean collidesWith(Receipt other) {
      return id.equals(other.id)
          && (first < 0 || other.first < 0 || (first <= other.last && other.first <= last));
    }
  }

  private record Reply(int status, String members) {}

  volatile int formatLevel = 8;
  volatile boolean purged;

  /// The status for batches that [#refused] selects.
  volatile int refusal;

  volatile Predicate<Receipt> refused = _ -> true;

  final List<String> guardedPaths = new CopyOnWriteArrayList<>();
  final ClusterConnection connection;

  private final List<Receipt> receipts = new ArrayList<>();
  private final HttpServer server;

  StreamNode() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    server = HttpServer.create(address, 200, "/", this::answer);
    server.start();
    connection =
        ClusterConnection.to(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .expecting(OWN);
  }

  synchronized List<Long> savedRows() {
    return receipts.stream().flatMap(it -> it.rows().stream()).sorted().toList();
  }

  synchronized int batches() {
    return receipts.size();
  }

  synchronized void lose(Predicate<Receipt> lost) {
    receipts.removeIf(lost);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] sent = exchange.getRequestBody().readAllBytes();
      guardedPaths.add(
          String.valueOf(exchange.getRequestHeaders().getFirst(RequestIntegrity.PATH_HEADER)));
      Reply reply =
          sent.length == 0
              ? new Reply(
                  200, "\"space\": \"geo\", \"partitions\": 1, \"formatLevel\": " + formatLevel)
              : save(exchange.getRequestURI(), sent);
      byte[] body = ("{" + reply.members() + "}").getBytes(UTF_8);
      exchange.getResponseHeaders().set(RequestIntegrity.IDENTITY_HEADER, OWN);
      exchange.sendResponseHeaders(reply.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private synchronized Reply save(URI uri, byte[] sent) {
    String query = uri.getQuery() == null ? "-1 -1" : uri.getQuery();
    List<Long> span =
        Pattern.compile("-?\\d+")
            .matcher(query)
            .results()
            .map(MatchResult::group)
            .map(Long::valueOf)
            .toList();
    var offered = new Receipt(uri.getPath(), span.get(0), span.get(1), rowsIn(sent));
    if (offered.first() >= 0 && formatLevel < 8) {
      return new Reply(400, "");
    } else if (refusal != 0 && refused.test(offered)) {
      return new Reply(refusal, "");
    }
    Receipt saved =
        receipts.stream()
            .filter(offered::collidesWith)
            .min(Comparator.comparingLong(Receipt::first))
            .orElse(null);
    if (saved == null && query.contains("onlyIfSaved")) {
      return new Reply(404, "");
    } else if (saved == null) {
      receipts.add(offered);
      return replyWith(200, offered);
    } else if (offered.first() < 0 && saved.first() >= 0) {
      return new Reply(409, "\"needsOffsets\": true");
    } else if (purged && saved.first() == offered.first() && saved.last() == offered.last()) {
      return replyWith(410, saved);
    }
    return replyWith(saved.equals(offered) ? 200 : 409, saved);
  }

  private static Reply replyWith(int status, Receipt saved) {
    String members = "\"partition\": 0, \"version\": 1, \"drops\": " + saved.rows().size();
    String span =
        ", \"firstOffset\": %s, \"lastOffset\": %s".formatted(saved.first(), saved.last());
    return new Reply(status, saved.first() < 0 ? members : members + span);
  }

  private static List<Long> rowsIn(byte[] sent) {
    var block = DropBinary.open(Space.GEO, ByteBuffer.wrap(sent));
    Points places = block.drops(0, block.size()).places();
    return IntStream.range(0, places.size())
        .mapToObj(row -> Math.round(places.at(row)[0] * 1e3))
        .toList();
  }

  @Override
  public void close() {
    connection.close();
    server.stop(0);
  }
}
