package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.client.tls.Pem;
import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.runtime.LargeHellos;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakesTest {
  private static final String HOST = "127.0.0.1";

  private final Set<Thread> handshakeThreads = ConcurrentHashMap.newKeySet();

  @Test
  void aStrangersHandshakeTakesNoTimeFromTheThreadsThatCarryHeartbeats(@TempDir Path directory)
      throws IOException {
    var files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    SSLContext watched =
        TlsContexts.trusting(Pem.read(files.authorities()), new NoKeys(handshakeThreads));
    SSLContext stranger = TlsContexts.trusting(files.authorities());
    try (NettyResources network = NettyResources.create();
        var server = new ReplicationServer()) {
      server.start(
          new Replication.Settings(
              new UUID(0, 0),
              new RaftMember("a", HOST + ":1"),
              new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
              directory,
              Optional.empty(),
              Optional.of(watched)),
          network,
          new StartTable("a"),
          _ -> {});

      try (var socket = (SSLSocket) stranger.getSocketFactory().createSocket(HOST, server.port())) {
        socket.setSoTimeout(60_000);
        assertThatIOException().isThrownBy(socket::startHandshake);
      }

      // A virtual thread would hold its carrier, of which a node may have only one.
      assertThat(handshakeThreads).isNotEmpty().noneMatch(Thread::isVirtual);
      assertThat(network.loop())
          .noneMatch(it -> handshakeThreads.stream().anyMatch(it::inEventLoop));
    }
  }

  @Test
  void unfinishedHandshakesAreBounded(@TempDir Path directory) throws IOException {
    var files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (NettyResources network = NettyResources.create();
        var server = new ReplicationServer()) {
      server.start(
          new Replication.Settings(
              new UUID(0, 0),
              new RaftMember("a", HOST + ":1"),
              new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
              directory,
              Optional.empty(),
              Optional.of(TlsContexts.trusting(files.authorities()))),
          network,
          new StartTable("a"),
          _ -> {});

      LargeHellos.assertBoundedAt(server.port());
    }
  }

  /// Notes the threads that ask it for a key, which they do in the costly part of a handshake.
  private static final class NoKeys extends X509ExtendedKeyManager {
    private final Set<Thread> threads;

    NoKeys(Set<Thread> threads) {
      this.threads = threads;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(
        String type, Principal[] issuers, SSLEngine engine) {
      threads.add(Thread.currentThread());
      return null;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[0];
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[0];
    }

    @Override
    public @Nullable PrivateKey getPrivateKey(String alias) {
      return null;
    }
  }
}
