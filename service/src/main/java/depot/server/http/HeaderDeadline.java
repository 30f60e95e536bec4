package depot.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Disconnects clients that send their headers too slowly. Jetty times out only on silence, so an
/// occasional byte would keep a connection open for days, before any credentials are checked.
final class HeaderDeadline {
  private static final Logger log = LoggerFactory.getLogger(HeaderDeadline.class);

  private HeaderDeadline() {}

  /// Checks periodically until the connector stops.
  static void enforceOn(ServerConnector connector) {
    connector.getConnectedEndPoints().forEach(HeaderDeadline::inspect);
    connector.getScheduler().schedule(() -> enforceOn(connector), Timing.Http.HEADER_CHECK_DELAY);
  }

  private static void inspect(EndPoint client) {
    if (client.getConnection() instanceof SslConnection tls) {
      inspect(tls.getSslEndPoint());
      if (handshakeOverdue(tls)) {
        client.close();
      }
    } else if (overdue(client)) {
      rejectSlowClient(client);
    }
  }

  /// A TLS handshake can also be sent slowly, and the HTTP parser does not see it.
  private static boolean handshakeOverdue(SslConnection tls) {
    return tls.getSslEndPoint().getConnection() instanceof HttpConnection http
        && http.getMessagesIn() == 0
        && System.currentTimeMillis() - tls.getCreatedTimeStamp()
            > Timing.Http.HEADER_TIMEOUT.toMillis();
  }

  private static boolean overdue(EndPoint client) {
    if (!(client.getConnection() instanceof HttpConnection connection)) {
      return false;
    }
    HttpParser parser = connection.getParser();
    return parser.inHeaderState()
        && !parser.isStart()
        && System.nanoTime() - parser.getBeginNanoTime() > Timing.Http.HEADER_TIMEOUT.toNanos();
  }

  private static void rejectSlowClient(EndPoint client) {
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
