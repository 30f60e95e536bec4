package depot.server.http;

import depot.runtime.LargeHandshakes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/// TLS on the port that clients and nodes share. A client needs no certificate, and a node does.
final class HttpsConnector {
  /// That of a name in the DNS.
  private static final int MAX_NAME_BYTES = 255;

  private HttpsConnector() {}

  /// Plain HTTP is still parsed, but only so that [#check] can tell its sender what is wrong.
  static ConnectionFactory[] around(
      HttpConnectionFactory http, SSLContext context, FairHandshakes handshakes) {
    var settings = new SslContextFactory.Server();
    settings.setSslContext(context);
    settings.setWantClientAuth(true);
    // Renegotiation gains our clients nothing, and would let a caller demand handshakes without
    // end. Leave it off. No journal entry measures it; journal/bugs/key-updates.md has a like
    // attack.
    settings.setRenegotiationAllowed(false);
    var large = new LargeHandshakes();
    var tls =
        new SslConnectionFactory(settings, http.getProtocol()) {
          @Override
          protected SslConnection newSslConnection(
              Connector connector, EndPoint socket, SSLEngine engine) {
            var steps = new Steps(socket, handshakes, large, connector.getExecutor());
            return new QueuedConnection(this, connector, socket, engine, steps);
          }
        };
    // This would refuse a Host header that the certificate does not name; there is nothing to
    // measure. Off, because a probe's header may be one. Turn it on only if every caller uses a
    // certified name. No journal entry covers it.
    tls.setEnsureSecureRequestCustomizer(false);
    return new ConnectionFactory[] {new DetectorConnectionFactory(tls), http};
  }

  /// Runs a connection's work in its turn until its handshake has succeeded, and as usual
  /// afterwards.
  private static final class Steps implements Executor, SslHandshakeListener {
    private final String address;
    private final FairHandshakes handshakes;
    private final LargeHandshakes.Handshake size;
    private final Executor afterwards;
    private final Queue<Runnable> pending = new ConcurrentLinkedQueue<>();
    private final Runnable turn = this::runPending;
    private volatile boolean queued = true;

    Steps(EndPoint socket, FairHandshakes handshakes, LargeHandshakes large, Executor afterwards) {
      this.address = AccessLog.addressOf(socket.getRemoteSocketAddress());
      this.handshakes = handshakes;
      this.size = large.begin(() -> afterwards.execute(socket::close));
      this.afterwards = afterwards;
    }

    @Override
    public void execute(Runnable step) {
      if (queued) {
        pending.add(step);
        handshakes.add(address, turn);
      } else {
        afterwards.execute(step);
      }
    }

    private void runPending() {
      for (int left = pending.size(); left > 0; left--) {
        Optional.ofNullable(pending.poll()).ifPresent(Runnable::run);
      }
    }

    @Override
    public void handshakeSucceeded(Event event) throws SSLException {
      requireFewNames(event.getSSLEngine());
      queued = false;
      size.end();
    }

    /// Whatever still waits would only shake hands with nobody.
    void closed() {
      size.end();
      if (queued) {
        queued = false;
        handshakes.remove(address, turn);
      }
    }
  }

  /// The session keeps the names that its caller asked for, which may take 50 KiB.
  private static void requireFewNames(SSLEngine engine) throws SSLException {
    List<SNIServerName> names =
        ((ExtendedSSLSession) engine.getSession()).getRequestedServerNames();
    if (names.size() > 1
        || names.stream().anyMatch(name -> name.getEncoded().length > MAX_NAME_BYTES)) {
      throw new SSLException("the caller names more than one host");
    }
  }

  private static final class QueuedConnection extends SslConnection {
    private final Steps steps;
    private final KeyUpdateLimit keyUpdates = new KeyUpdateLimit();

    QueuedConnection(
        SslConnectionFactory tls,
        Connector connector,
        EndPoint socket,
        SSLEngine engine,
        Steps steps) {
      super(
          connector.getByteBufferPool(),
          steps,
          tls.getSslContextFactory(),
          socket,
          engine,
          tls.isDirectBuffersForEncryption(),
          tls.isDirectBuffersForDecryption());
      this.steps = steps;
      addHandshakeListener(steps);
    }

    @Override
    public void onFillable() {
      if (steps.queued) {
        steps.execute(super::onFillable);
      } else {
        super.onFillable();
      }
    }

    @Override
    protected SSLEngineResult unwrap(SSLEngine engine, ByteBuffer input, ByteBuffer output)
        throws SSLException {
      SSLEngineResult result = keyUpdates.unwrap(engine, input, output);
      if (steps.queued) {
        steps.size.received(result.bytesConsumed());
      }
      return result;
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
      steps.closed();
      super.onClose(cause);
    }
  }

  /// Checks the connection, since a request's line and headers may claim any scheme.
  ///
  /// @throws ProblemException 400 or 403
  static void check(Request request, boolean betweenNodes) {
    EndPoint.SslSessionData session = JettyHttpCall.endPointOf(request).getSslSessionData();
    if (session == null) {
      throw new ProblemException(
          400,
          betweenNodes
              ? "this node has TLS, and its caller has not: give it to every node or to none"
              : "this port speaks TLS: use https://, not http://");
    }
    if (betweenNodes && session.peerCertificates() == null) {
      throw new ProblemException(
          403, "calls between nodes need a certificate from a CA that this node trusts");
    }
  }
}
