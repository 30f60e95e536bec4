package depot.server.http;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/// A [Router] on a port, with a virtual thread for each request.
public final class HttpServer implements AutoCloseable {
  private static final int MOST_CONNECTIONS = 4096;
  private static final long IDLE_MILLIS = 30_000;

  private final Server server;
  private final ServerConnector connector;

  /// Starts to serve.
  ///
  /// @throws IllegalArgumentException if the address is beyond loopback and there is no secret
  public HttpServer(
      InetSocketAddress address,
      Credentials credentials,
      Optional<SSLContext> tls,
      Router router,
      PrometheusRegistry metrics)
      throws IOException {
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve " + address.getHostString());
    }
    if (credentials.secret().isEmpty() && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on %s without a cluster secret: set DEPOT_SECRET or give --secret-file"
              .formatted(address.getHostString()));
    }
    var threads = new QueuedThreadPool(16, 2);
    threads.setName("http");
    threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server = new Server(threads);
    connector = connector(server, address, tls);
    server.addConnector(connector);
    var limit = new NetworkConnectionLimit(MOST_CONNECTIONS, server);
    limit.setEndPointIdleTimeout(IDLE_MILLIS / 10);
    server.addBean(limit);
    server.setHandler(new Dispatcher(router, credentials, tls.isPresent(), metrics));
    server.setErrorHandler(HttpServer::refuseMalformed);
    try {
      server.start();
      HeaderDeadline.enforceOn(connector);
    } catch (Exception e) {
      close();
      throw new IOException("cannot listen on %s: %s".formatted(address, e.getCause()), e);
    }
  }

  private static ServerConnector connector(
      Server server, InetSocketAddress address, Optional<SSLContext> tls) {
    var http = new HttpConfiguration();
    http.setSendServerVersion(false);
    // A batch id may hold any character. Paths name no files, and are split before they are
    // decoded.
    http.setUriCompliance(
        UriCompliance.DEFAULT.with(
            "batch ids",
            UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
            UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
            UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
    http.setHeaderCacheSize(0);
    http.setHeaderCacheCaseSensitive(true);
    var factory = new HttpConnectionFactory(http);
    factory.setInputBufferSize(32 << 10);
    ConnectionFactory[] protocols =
        tls.isPresent() ? Https.around(factory, tls.get()) : new ConnectionFactory[] {factory};
    var connector = new ServerConnector(server, 1, 1, protocols);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_MILLIS);
    connector.setAcceptQueueSize(MOST_CONNECTIONS);
    return connector;
  }

  /// For requests that Jetty itself refuses, such as bytes that are not HTTP.
  private static boolean refuseMalformed(Request request, Response response, Callback callback) {
    String detail = "bad request: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    Dispatcher.write(
        new ProblemException(response.getStatus(), detail).reply(), response, callback);
    return true;
  }

  public int port() {
    return connector.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IOException("the HTTP server did not stop", e);
    }
  }
}
