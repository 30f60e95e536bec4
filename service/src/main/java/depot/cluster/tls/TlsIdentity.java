package depot.cluster.tls;

import depot.client.tls.Pem;
import depot.client.tls.TlsContexts;
import depot.client.tls.TlsErrorMessages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/// What a node's [TlsFiles] held at one moment.
record TlsIdentity(Pem certificate, Pem key, Pem authorities) {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_HANDSHAKE_STEPS = 200;

  /// A session keeps what its caller's first message named, some 40 KiB of a stranger's. The JDK
  /// would keep 20,480 of them. Callers that take tickets need no place here.
  private static final int MAX_CACHED_SESSIONS = 256;

  static TlsIdentity read(TlsFiles files) throws IOException {
    return new TlsIdentity(
        Pem.read(files.certificate()), Pem.read(files.key()), Pem.read(files.authorities()));
  }

  /// Runs a handshake of the node with itself, so that it finds every error that its peers would,
  /// by the same rules. That also loads the code before a peer is waiting.
  ///
  /// @throws IllegalArgumentException if a peer that dials `host` would refuse it, or be refused
  /// @throws IOException if that may pass, since the certificate is not valid at this time
  SSLContext contextFor(String host) throws IOException {
    SSLContext context = TlsContexts.trusting(authorities, keyManagers());
    context.getServerSessionContext().setSessionCacheSize(MAX_CACHED_SESSIONS);
    try {
      handshake(clientEngine(context, host), serverEngine(context));
      return context;
    } catch (SSLException e) {
      if (String.valueOf(e.getMessage()).contains("CertificateVerify")) {
        throw key.keyMismatch(certificate, e);
      }
      String refusal =
          "nodes that trust %s would refuse %s with %s: %s"
              .formatted(
                  authorities,
                  host,
                  certificate,
                  TlsErrorMessages.explain(e).orElse(e.getMessage()));
      if (!certificate.certificates().stream().allMatch(TlsIdentity::isValidNow)) {
        // No bad setting: the machine may have started before its clock was set, or a renewal ran.
        throw new IOException(refusal, e);
      }
      throw new IllegalArgumentException(refusal, e);
    }
  }

  private static boolean isValidNow(X509Certificate certificate) {
    Instant now = Instant.now();
    return !now.isBefore(certificate.getNotBefore().toInstant())
        && !now.isAfter(expiry(certificate));
  }

  Instant expiry() {
    return expiry(certificate.certificates().getFirst());
  }

  /// Of the intermediates, and of the authority that signed the last of them.
  Instant issuersExpiry() {
    List<X509Certificate> chain = certificate.certificates();
    Stream<Instant> root =
        authorities.certificates().stream()
            .filter(
                it -> it.getSubjectX500Principal().equals(chain.getLast().getIssuerX500Principal()))
            .map(TlsIdentity::expiry)
            .max(Comparator.naturalOrder())
            .stream();
    return Stream.concat(root, chain.stream().skip(1).map(TlsIdentity::expiry))
        .min(Comparator.naturalOrder())
        .orElseGet(this::expiry);
  }

  private static Instant expiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private KeyManager[] keyManagers() throws IOException {
    try {
      KeyStore store = TlsContexts.emptyStore();
      Certificate[] chain = certificate.certificates().toArray(Certificate[]::new);
      store.setKeyEntry("node", key.keyOf(certificate), new char[0], chain);
      var managers = KeyManagerFactory.getInstance("SunX509");
      managers.init(store, new char[0]);
      return managers.getKeyManagers();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "%s cannot be used as a node's certificate: %s".formatted(certificate, e.getMessage()),
          e);
    }
  }

  private static SSLEngine clientEngine(SSLContext context, String host) {
    SSLEngine engine = context.createSSLEngine(host, 0);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  private static SSLEngine serverEngine(SSLContext context) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    return engine;
  }

  private static void handshake(SSLEngine client, SSLEngine server) throws SSLException {
    var toServer = ByteBuffer.allocate(BUFFER_BYTES);
    var toClient = ByteBuffer.allocate(BUFFER_BYTES);
    client.beginHandshake();
    server.beginHandshake();
    for (int step = 0; step < MAX_HANDSHAKE_STEPS; step++) {
      boolean clientDone = advance(client, toClient, toServer);
      if (advance(server, toServer, toClient) && clientDone) {
        return;
      }
    }
    throw new SSLException("the handshake does not end");
  }

  /// Takes one step, and returns whether there was none left.
  private static boolean advance(SSLEngine engine, ByteBuffer incoming, ByteBuffer outgoing)
      throws SSLException {
    HandshakeStatus status = engine.getHandshakeStatus();
    switch (status) {
      case NEED_TASK -> engine.getDelegatedTask().run();
      case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), outgoing);
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
        engine.unwrap(incoming.flip(), ByteBuffer.allocate(BUFFER_BYTES));
        incoming.compact();
      }
      case FINISHED, NOT_HANDSHAKING -> {}
    }
    return status == HandshakeStatus.NOT_HANDSHAKING;
  }
}
