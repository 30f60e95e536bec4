package depot.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sends away clients that trickle their headers. Jetty times only silence, so a byte now and then
/// would keep a connection for days, before any credentials are checked.
final class HeaderDeadline {
  private static final Logger log = LoggerFactory.getLogger(HeaderDeadline.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(2);

  private HeaderDeadline() {}

  /// Goes on until the connector stops.
  static void enforceOn(ServerConnector connector) {
    connector.getConnectedEndPoints().forEach(HeaderDeadline::inspect);
    connector.getScheduler().schedule(() -> enforceOn(connector), BETWEEN_SWEEPS);
  }

  private static void inspect(EndPoint client) {
    if (client.getConnection() instanceof SslConnection tls) {
      inspect(tls.getSslEndPoint());
      if (neverAsked(tls)) {
        client.close();
      }
    } else if (overdue(client)) {
      sendAway(client);
    }
  }

  /// A handshake can be trickled too, and the parser sees nothing of it.
  private static boolean neverAsked(SslConnection tls) {
    return tls.getSslEndPoint().getConnection() instanceof HttpConnection http
        && http.getMessagesIn() == 0
        && System.currentTimeMillis() - tls.getCreatedTimeStamp() > TIMEOUT.toMillis();
  }

  private static boolean overdue(EndPoint client) {
    if (!(client.getConnection() instanceof HttpConnection connection)) {
      return false;
    }
    HttpParser parser = connection.getParser();
    return parser.inHeaderState()
        && !parser.isStart()
        && System.nanoTime() - parser.getBeginNanoTime() > TIMEOUT.toNanos();
  }

  private static void sendAway(EndPoint client) {
    byte[] problem = new ProblemException(408, "the headers came too slowly").reply().body();
    String reply =
        "HTTP/1.1 408 Request Timeout\r\nContent-Type: application/problem+json\r\nConnection: close\r\n\r\n"
            + new String(problem, UTF_8);
    try (client) {
      client.flush(ByteBuffer.wrap(reply.getBytes(UTF_8)));
    } catch (IOException e) {
      log.debug("a slow client has already gone", e);
    }
  }
}
