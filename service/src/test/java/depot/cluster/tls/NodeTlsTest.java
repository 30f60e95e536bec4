package depot.cluster.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.cli.Shell;
import depot.cli.common.ExitCode;
import depot.client.tls.TlsErrorMessages;
import depot.cluster.CallCancellationCheck;
import depot.cluster.TestCluster;
import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcEndpoint;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.ReplicationProbe;
import depot.raft.replica.RatisReplication;
import depot.server.api.RpcRoute;
import depot.server.http.Credentials;
import depot.server.http.HttpServer;
import depot.server.http.Router;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class NodeTlsTest {
  private static final String HOST = "127.0.0.1";
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral(HOST);
  private static final InstantSource NOW = InstantSource.system();

  @TempDir private static Path shared;
  private static TlsFiles ours;
  private static TlsFiles theirs;
  private static TlsFiles elsewhere;

  @TempDir private Path directory;

  @BeforeAll
  static void issue() throws IOException {
    CertificateAuthority authority = CertificateAuthority.in(shared.resolve("ours"), NOW);
    ours = authority.issue(HostNames.parse(HOST), 30);
    elsewhere = authority.issue(HostNames.parse("elsewhere.example"), 30);
    theirs =
        CertificateAuthority.in(shared.resolve("theirs"), NOW).issue(HostNames.parse(HOST), 60);
  }

  @Test
  void aNodeWithUnfitFilesStopsWithOneLine() throws IOException {
    node(ours.certificate(), theirs.key(), ours.authorities()).complains("is not the key of");
    node(ours.certificate(), ours.key(), theirs.authorities()).complains("not from a CA that");
    node(elsewhere).complains("for another host", HOST);
    node(ours.key(), ours.key(), ours.authorities()).complains("holds no certificate");
    node(ours.certificate(), ours.certificate(), ours.authorities()).complains("no private key");
    node(ours.certificate(), ours.key(), directory).complains("is not a PEM file");
    node(ours.certificate(), ours.key(), directory.resolve("absent")).complains("no such file");
    CommandRun.depot("node", "--dir", directory, "--seeds", HOST, "--tls-key-file", ours.key())
        .complains("all three");
  }

  /// The unit of systemd starts a node again after any code but 2.
  @Test
  void aNodeWhoseClockMayNotBeSetYetStopsSoThatItIsStartedAgain() throws IOException {
    assertThat(node(issuedAfter(Duration.ofDays(-2))).exits(ExitCode.FAILED).err())
        .hasLineCount(1)
        .contains("has expired");
    assertThat(node(issuedAfter(Duration.ofDays(2))).exits(ExitCode.FAILED).err())
        .hasLineCount(1)
        .contains("is not valid yet");
  }

  @Test
  void anOperatorsOwnChainServesIfItMayAlsoCall() throws IOException, InterruptedException {
    new Shell(directory, Map.of())
        .run(
            """
            printf '[req]\\ndistinguished_name=none\\n[none]\\n' >bare.cnf
            make() { n=$1; shift; openssl req -config bare.cnf -x509 -nodes -newkey rsa:2048 -subj /CN=$n -keyout $n.key -out $n.crt "$@"; }
            make root -days 50 -addext basicConstraints=critical,CA:true
            make middle -days 10 -addext basicConstraints=critical,CA:true -CA root.crt -CAkey root.key
            leaf="-days 30 -CA middle.crt -CAkey middle.key -addext subjectAltName=IP:127.0.0.1"
            make both $leaf
            make server $leaf -addext extendedKeyUsage=serverAuth
            cat both.crt middle.crt both.key >both.pem
            cat server.crt middle.crt server.key >server.pem
            openssl rsa -traditional -in both.key -out old.key
            """);
    Path root = directory.resolve("root.crt");
    Path both = directory.resolve("both.pem");
    try (var tls = new NodeTls(new TlsFiles(both, both, root), HOST, NOW);
        var ports = new Ports(tls.context(), directory)) {
      ports.admit(tls.context());
      assertThat(Duration.between(tls.issuersExpiry(), tls.expiry()).plusHours(1).toDays())
          .isEqualTo(20);
    }
    Path server = directory.resolve("server.pem");
    node(server, server, root).complains("client authentication");
    node(both, directory.resolve("old.key"), root).complains("PKCS#8", "openssl pkey");
  }

  @Test
  void aPeerMustHaveTheNameThatWasDialled() throws IOException {
    try (var ports =
        new Ports(TlsIdentity.read(elsewhere).contextFor("elsewhere.example"), directory)) {
      ports.areRefusedBy(context(ours), "for another host");
    }
  }

  @Test
  void aRunningNodeChangesToAnotherAuthority() throws IOException {
    TlsFiles files = TlsFiles.in(directory);
    copy(ours.certificate(), files.certificate());
    copy(ours.key(), files.key());
    copy(ours.authorities(), files.authorities());
    Path both = directory.resolve("both.crt");
    Files.writeString(
        both, Files.readString(ours.authorities()) + Files.readString(theirs.authorities()));
    SSLContext oldPeer = context(new TlsFiles(ours.certificate(), ours.key(), both));
    SSLContext newPeer = context(new TlsFiles(theirs.certificate(), theirs.key(), both));
    var now = new AtomicReference<>(Instant.now());
    try (var tls = new NodeTls(files, HOST, now::get);
        var ports = new Ports(tls.context(), directory)) {
      ports.refuse(newPeer);
      copy(both, files.authorities());
      tls.checkFiles();
      ports.admit(newPeer);

      Instant oldExpiry = tls.expiry();
      copy(theirs.key(), files.key());
      tls.checkFiles();
      assertThat(tls.problem().orElseThrow()).contains("keeping the old", "is not the key of");
      ports.admit(context(ours));
      copy(theirs.certificate(), files.certificate());
      tls.checkFiles();
      assertThat(tls.problem()).isEmpty();
      assertThat(tls.expiry()).isAfter(oldExpiry);
      ports.areRefusedBy(context(ours), "not from a CA that");
      ports.admit(oldPeer);

      copy(theirs.authorities(), files.authorities());
      tls.checkFiles();
      ports.refuse(oldPeer);
      ports.admit(newPeer);

      now.set(tls.expiry().plusSeconds(1));
      tls.checkFiles();
      assertThat(tls.problem().orElseThrow()).contains("node.crt expired at");
    }
  }

  @Test
  void aTrickledHandshakeIsCutOff() throws IOException {
    try (var ports = new Ports(context(ours), directory);
        var socket = new Socket(LOOPBACK, ports.api.port())) {
      // The head of a handshake record of 16 KiB.
      socket.getOutputStream().write(new byte[] {0x16, 3, 1, 0x40, 0});
      assertThatThrownBy(
              () -> {
                for (long second = 0; second < TestCluster.TIMEOUT.toSeconds(); second++) {
                  socket.getOutputStream().write(0);
                  Thread.sleep(1000);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  private TlsFiles issuedAfter(Duration shift) throws IOException {
    return CertificateAuthority.in(directory, InstantSource.offset(NOW, shift))
        .issue(HostNames.parse(HOST), 1);
  }

  private CommandRun node(TlsFiles files) {
    return node(files.certificate(), files.key(), files.authorities());
  }

  private CommandRun node(Path certificate, Path key, Path authorities) {
    return CommandRun.depot(
        "node",
        "--dir=" + directory,
        "--seeds=" + HOST,
        "--tls-cert-file=" + certificate,
        "--tls-key-file=" + key,
        "--tls-ca-file=" + authorities);
  }

  private static SSLContext context(TlsFiles files) throws IOException {
    return TlsIdentity.read(files).contextFor(HOST);
  }

  @Test
  void aHandlerLearnsThatItsCallWasAbandoned() throws IOException {
    try (var tls = new NodeTls(ours, HOST, NOW);
        var ports = new Ports(tls.context(), directory);
        var caller =
            new HttpRpcTransport(
                "cluster", "caller", Optional.empty(), Optional.of(tls.context()))) {
      CallCancellationCheck.check(
          ports.transport, caller, new RpcEndpoint("node", HOST, ports.api.port()));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
  }

  /// A node's two ports, with no secret, so that TLS alone decides.
  private static final class Ports implements AutoCloseable {
    private final HttpRpcTransport transport =
        new HttpRpcTransport("cluster", "node", Optional.empty(), Optional.empty());
    private final HttpServer api;
    private final RaftMember peer;
    private final Replication replication;

    Ports(SSLContext context, Path directory) throws IOException {
      var router = new Router();
      RpcRoute.addTo(router, transport);
      transport.handle("echo", (request, _) -> request);
      var open = new Credentials(Optional.empty(), Map.of());
      Optional<SSLContext> tls = Optional.of(context);
      api =
          new HttpServer(
              new InetSocketAddress(LOOPBACK, 0), open, tls, router, new PrometheusRegistry());
      InetSocketAddress bind;
      try (var probe = new ServerSocket(0)) {
        bind = new InetSocketAddress(LOOPBACK, probe.getLocalPort());
      }
      peer = new RaftMember("node", HOST + ":" + bind.getPort());
      replication =
          RatisReplication.start(
              new Replication.Settings(
                  new UUID(0, 0), peer, bind, directory.resolve("groups"), Optional.empty(), tls));
    }

    void admit(SSLContext caller) throws IOException {
      callRpc(caller);
      callReplication(caller);
    }

    void refuse(SSLContext caller) {
      assertThatThrownBy(() -> callRpc(caller)).hasMessageContaining("need a certificate");
      assertThatThrownBy(() -> callReplication(caller)).hasMessageContaining("UNAVAILABLE");
    }

    void areRefusedBy(SSLContext caller, String trouble) {
      assertThatThrownBy(() -> callRpc(caller)).hasMessageContaining("SSLHandshakeException");
      assertThatThrownBy(() -> callReplication(caller))
          .satisfies(failure ->
              assertThat(TlsErrorMessages.explain(failure).orElseThrow()).contains(trouble));
    }

    private void callRpc(SSLContext tls) throws IOException {
      try (var caller =
          new HttpRpcTransport("cluster", "caller", Optional.empty(), Optional.of(tls))) {
        caller.send(
            new RpcEndpoint("node", HOST, api.port()), "echo", new byte[0], TestCluster.TIMEOUT);
      }
    }

    private void callReplication(SSLContext tls) throws IOException {
      ReplicationProbe.call(peer, new UUID(0, 0), Optional.empty(), Optional.of(tls));
    }

    @Override
    public void close() throws IOException {
      replication.close();
      api.close();
      transport.close();
    }
  }
}
