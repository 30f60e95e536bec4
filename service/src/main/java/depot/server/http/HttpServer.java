package depot.server.http;

import depot.runtime.Threads;
import depot.runtime.Timing;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.LoggerFactory;

/// A [Router] on a port, with a virtual thread for each request.
public final class HttpServer implements AutoCloseable {
  /// Of clients. With those of other nodes too, unless the heap has room for more.
  static final int MAX_CONNECTIONS = 4096;

  /// Every node of a large cluster may hold a few to the catalog's leader.
  private static final int MAX_CONNECTIONS_WITH_PEERS = 32_768;

  /// An eighth of the heap, at the 32 KiB that an idle connection of a node holds at most.
  private static final int HEAP_BYTES_PER_PEER = 8 * (32 << 10);

  /// About the most that a caller can make one connection hold: buffers, headers and a TLS session.
  private static final int CONNECTION_BYTES = 128 << 10;

  static final int INPUT_BUFFER_BYTES = 32 << 10;

  /// Sockets that have been accepted but are not yet in the [ConnectionTable].
  private static final int MAX_OPENING_CONNECTIONS = 256;

  private final AccessLog accessLog = new AccessLog(LoggerFactory.getLogger(AccessLog.class)::info);
  private final FairHandshakes handshakes;
  private final RefusalPacer strangers = new RefusalPacer(Integer.MAX_VALUE);
  private final Counter opened;
  private final Server server;
  private final ServerConnector connector;

  /// Whose connections a port keeps, and whose it serves first.
  ///
  /// @param clients the most connections of clients
  /// @param total the same with those of other nodes
  /// @param isHub tells by a caller's IP address whether it is a seed or a member of the catalog
  /// @param catalogIsStarting whether this node's own replica of the catalog is
  public record Capacity(
      int clients, int total, Predicate<String> isHub, BooleanSupplier catalogIsStarting) {
    static Capacity ofClients(int clients) {
      return new Capacity(clients, MAX_CONNECTIONS, _ -> false, () -> false);
    }

    public static Capacity of(
        long heapBytes,
        boolean planner,
        Predicate<String> isHub,
        BooleanSupplier catalogIsStarting) {
      return new Capacity(
          clientConnectionsFor(heapBytes, planner),
          Math.clamp(heapBytes / HEAP_BYTES_PER_PEER, MAX_CONNECTIONS, MAX_CONNECTIONS_WITH_PEERS),
          isHub,
          catalogIsStarting);
    }
  }

  /// The connections of clients that fit a heap. Plans and their nets may fill all but an eighth of
  /// a planner's.
  public static int clientConnectionsFor(long heapBytes, boolean planner) {
    long share = heapBytes / 8 * (planner ? 1 : 3);
    return Math.clamp(share / CONNECTION_BYTES, 1, MAX_CONNECTIONS);
  }

  /// Starts the server, accepting only local host names.
  public HttpServer(
      InetSocketAddress address,
      Credentials credentials,
      Optional<SSLContext> tls,
      Router router,
      PrometheusRegistry metrics)
      throws IOException {
    this(
        address,
        credentials,
        AllowedHosts.LOCAL,
        Capacity.ofClients(MAX_CONNECTIONS),
        tls,
        router,
        metrics);
  }

  /// Starts the server.
  ///
  /// @throws IllegalArgumentException if the address is beyond loopback and there is no secret
  public HttpServer(
      InetSocketAddress address,
      Credentials credentials,
      AllowedHosts hosts,
      Capacity capacity,
      Optional<SSLContext> tls,
      Router router,
      PrometheusRegistry metrics)
      throws IOException {
    if (address.isUnresolved()) {
      // Not a bad setting: after a power cut the resolver may start later than this machine.
      throw new IOException("cannot resolve " + address.getHostString());
    }
    if (credentials.secret().isEmpty() && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on %s without a cluster secret: set DEPOT_SECRET or give --secret-file"
              .formatted(address.getHostString()));
    }
    opened =
        Counter.builder()
            .name("depot_http_connections_total")
            .help("Connections accepted, each of which costs a handshake under TLS")
            .withoutExemplars()
            .register(metrics);
    var threads = new QueuedThreadPool(16, 2);
    threads.setName("http");
    threads.setVirtualThreadsExecutor(Threads.virtualPerTask("http-request"));
    // After a malformed request, Jetty may read into a buffer that it has released. From a pool,
    // those bytes would begin another connection's request: see journal/bugs/shared-buffers.md.
    server = new Server(threads, null, ByteBufferPool.NON_POOLING);
    var connections = new ConnectionTable(capacity.clients(), capacity.total());
    handshakes = new FairHandshakes(Runtime.getRuntime().availableProcessors(), capacity.isHub());
    Optional<StrangerTurns> turns = credentials.secret().map(_ -> new StrangerTurns());
    connector = connector(server, address, tls, connections, turns);
    if (tls.isPresent()) {
      connector.addEventListener(
          new HandshakeAdmission(
              handshakes,
              () -> turns.map(StrangerTurns::addressesWaiting).orElse(0),
              capacity.isHub(),
              capacity.catalogIsStarting(),
              System::nanoTime));
    }
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(capacity.total() + MAX_OPENING_CONNECTIONS, server));
    server.setHandler(
        new Dispatcher(
            router,
            credentials,
            hosts,
            tls.isPresent(),
            address.getAddress().isLoopbackAddress(),
            connections,
            strangers,
            accessLog,
            metrics));
    server.setErrorHandler(HttpServer::refuseMalformed);
    try {
      server.start();
      HeaderDeadline.enforceOn(connector);
      keepFlushingAccessLog();
    } catch (Exception e) {
      close();
      throw new IOException("cannot listen on %s: %s".formatted(address, e.getCause()), e);
    }
  }

  private void keepFlushingAccessLog() {
    accessLog.flush();
    connector
        .getScheduler()
        .schedule(this::keepFlushingAccessLog, Timing.Http.ACCESS_LOG_FLUSH_DELAY);
  }

  private ServerConnector connector(
      Server server,
      InetSocketAddress address,
      Optional<SSLContext> tls,
      ConnectionTable table,
      Optional<StrangerTurns> turns) {
    var http = new HttpConfiguration();
    // This would name Jetty's version in each reply, which gains a client nothing and helps an
    // attacker. Turn it on only to debug a proxy. No journal entry covers it.
    http.setSendServerVersion(false);
    // A batch id may hold any character. Paths name no files, and are split before they are
    // decoded.
    http.setUriCompliance(
        UriCompliance.DEFAULT.with(
            "batch ids",
            UriCompliance.Violation.AMBIGUOUS_PATH_SEPARATOR,
            UriCompliance.Violation.AMBIGUOUS_PATH_ENCODING,
            UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
    // Direct buffers would save a copy; we did not measure the gain. Off, because with no pool they
    // would be freed only long after their use. Turn them on only with a pool that is safe: see
    // journal/bugs/shared-buffers.md.
    http.setUseInputDirectByteBuffers(false);
    http.setUseOutputDirectByteBuffers(false);
    http.setHeaderCacheSize(0);
    http.setHeaderCacheCaseSensitive(true);
    var factory = new FewFieldsFactory(http);
    factory.setInputBufferSize(INPUT_BUFFER_BYTES);
    ConnectionFactory[] protocols =
        tls.isPresent()
            ? HttpsConnector.around(factory, tls.get(), handshakes)
            : new ConnectionFactory[] {factory};
    var strangersPause = new ReentrantLock(true);
    var connector =
        new ServerConnector(server, 1, 1, protocols) {
          @Override
          protected SlicedEndPoint newEndPoint(
              SocketChannel channel, ManagedSelector selector, SelectionKey key) {
            var socket =
                new SlicedEndPoint(channel, selector, key, getScheduler(), strangersPause, turns);
            socket.setIdleTimeout(getIdleTimeout());
            return socket;
          }

          @Override
          protected void onEndPointOpened(EndPoint socket) {
            super.onEndPointOpened(socket);
            opened.inc();
            table.opened(socket);
          }

          @Override
          protected void onEndPointClosed(EndPoint socket) {
            table.closed(socket);
            super.onEndPointClosed(socket);
          }
        };
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(Timing.Http.IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(MAX_CONNECTIONS);
    return connector;
  }

  /// For requests that Jetty itself refuses, such as bytes that are not HTTP.
  private static boolean refuseMalformed(Request request, Response response, Callback callback) {
    String detail = "bad request: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    Dispatcher.write(
        new ProblemException(response.getStatus(), detail).reply(), response, callback);
    return true;
  }

  ByteBufferPool buffers() {
    return connector.getByteBufferPool();
  }

  long strangersPaced() {
    return strangers.turnsGiven();
  }

  public long connectionsOpened() {
    return opened.getLongValue();
  }

  public int port() {
    return connector.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try {
      // Jetty's own closing of a connection can wait for ever on a write that fails just then: see
      // journal/bugs/server-that-never-stopped.md. That of a socket waits for nothing.
      connector.close();
      connector.getConnectedEndPoints().forEach(EndPoint::close);
      server.stop();
      handshakes.close();
      accessLog.flush();
    } catch (Exception e) {
      throw new IOException("the HTTP server did not stop", e);
    }
  }
}
