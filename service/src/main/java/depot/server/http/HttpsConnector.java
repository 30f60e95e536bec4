package depot.server.http;

import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.DetectorConnectionFactory;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/// TLS on the port that clients and nodes share. A client needs no certificate, and a node does.
final class HttpsConnector {
  private HttpsConnector() {}

  /// Plain HTTP is still parsed, but only so that [#check] can tell its sender what is wrong.
  static ConnectionFactory[] around(HttpConnectionFactory http, SSLContext context) {
    var settings = new SslContextFactory.Server();
    settings.setSslContext(context);
    settings.setWantClientAuth(true);
    settings.setRenegotiationAllowed(false);
    var tls = new SslConnectionFactory(settings, http.getProtocol());
    // It would refuse a Host header that the certificate does not name, as a probe's may be.
    tls.setEnsureSecureRequestCustomizer(false);
    return new ConnectionFactory[] {new DetectorConnectionFactory(tls), http};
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
