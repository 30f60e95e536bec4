package depot.cluster.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.TestCluster;
import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcTransport;
import depot.raft.RaftMember;
import depot.raft.ReplicationProbe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a stranger with a node's port, or a thief with its files, gets from real nodes.
class SecretsIT {
  private static final String HOST = "127.0.0.1";
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final String NODE = "node-00";

  /// The file `identity` of a node.
  record Owner(String clusterName, UUID cluster, String node, Optional<List<String>> seeds) {}

  @TempDir private Path directory;

  /// The stranger answers as an earlier version would, also to a node that has lost its map.
  @Test
  void withoutTlsNoNodeSendsTheSecretToAStrangerOnAStoppedNodesPort() throws IOException {
    Path secret = Files.writeString(directory.resolve("secret"), SECRET);
    var overheard = new CopyOnWriteArrayList<String>();
    try (var cluster =
        TestCluster.up(directory.resolve("c"), 3, 1, "--", "--secret-file", secret.toString())) {
      cluster.awaitHealthy();
      cluster.kill("node-02");
      var stranger =
          HttpServer.create(
              new InetSocketAddress(InetAddress.ofLiteral(HOST), cluster.url("node-02").getPort()),
              0);
      stranger.createContext(
          "/wire",
          exchange -> {
            try (exchange) {
              overheard.add(exchange.getRequestHeaders().entrySet().toString());
              exchange.sendResponseHeaders(401, -1);
            }
          });
      stranger.start();
      try {
        await().atMost(TestCluster.TIMEOUT).until(() -> overheard.size() > 3);
        cluster.kill("node-01");
        cluster.wipe("node-01");
        cluster.start("node-01");
        // Such a node states no identity after the cluster's name.
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> overheard.stream().anyMatch(it -> it.contains("/]")));
      } finally {
        stranger.stop(0);
      }
      assertThat(overheard).noneMatch(headers -> headers.contains(SECRET));

      cluster.start("node-02");
      cluster.awaitHealthy();
    }
  }

  /// The steps are those of docs/operate/tls.md.
  @Test
  void aNewAuthorityAndANewSecretShutOutWhoeverStoleANodesFiles() throws IOException {
    Path home = directory.resolve("c");
    try (var cluster = TestCluster.up(home, 3, 1, "--secure")) {
      Path secretFile = home.resolve("secrets/secret");
      TlsFiles files = TlsFiles.in(home.resolve("secrets").resolve(HOST));
      TlsFiles fresh =
          CertificateAuthority.in(directory.resolve("new"), InstantSource.system())
              .issue(HostNames.parse(HOST), 30);
      Path both =
          Files.writeString(
              directory.resolve("both.crt"),
              Files.readString(files.authorities()) + Files.readString(fresh.authorities()));
      String stolenSecret = Files.readString(secretFile).strip();
      SSLContext stolen =
          TlsIdentity.read(new TlsFiles(files.certificate(), files.key(), both)).contextFor(HOST);
      SSLContext renewed =
          TlsIdentity.read(new TlsFiles(fresh.certificate(), fresh.key(), both)).contextFor(HOST);
      try (ClusterConnection client = cluster.connect()) {
        client.send(
            ApiRequest.of(
                "PUT", "/v1/partitions/0/batches/b", "text/csv", "lat,lon\n1,2\n".getBytes(UTF_8)));
      }
      awaitOpenPorts(cluster, stolen, stolenSecret, 2);

      Files.copy(both, files.authorities(), REPLACE_EXISTING);
      awaitOpenPorts(cluster, renewed, stolenSecret, 2);
      Files.copy(fresh.certificate(), files.certificate(), REPLACE_EXISTING);
      Files.copy(fresh.key(), files.key(), REPLACE_EXISTING);
      Files.copy(fresh.authorities(), files.authorities(), REPLACE_EXISTING);
      awaitOpenPorts(cluster, stolen, stolenSecret, 0);
      cluster.killAll();
      Files.writeString(secretFile, SECRET);
      cluster.start(cluster.nodes().toArray(String[]::new));

      cluster.awaitHealthy();
      assertThat(cluster.status().drops()).isEqualTo(1);
      awaitOpenPorts(cluster, renewed, SECRET, 2);
      assertThat(openPorts(cluster, stolen, SECRET)).isZero();
      assertThat(openPorts(cluster, renewed, stolenSecret)).isZero();
    }
  }

  private static void awaitOpenPorts(
      TestCluster cluster, SSLContext tls, String secret, int count) {
    await().atMost(TestCluster.TIMEOUT).until(() -> openPorts(cluster, tls, secret) == count);
  }

  /// How many of one node's two ports take a caller for a peer.
  private static int openPorts(TestCluster cluster, SSLContext tls, String secret)
      throws IOException {
    Owner owner =
        JsonCodec.decode(
            Files.readAllBytes(Path.of(cluster.node(NODE).dir(), "identity")), Owner.class);
    List<String> command = cluster.node(NODE).command();
    var peer = new RaftMember(NODE, HOST + ":" + command.get(command.indexOf("--raft-port") + 1));
    int open = 0;
    try (var caller =
        new HttpRpcTransport(owner.clusterName(), "thief", Optional.of(secret), Optional.of(tls))) {
      var node = new RpcEndpoint(NODE, HOST, cluster.url(NODE).getPort());
      caller.send(node, RpcTransport.HELLO, new byte[0], TestCluster.TIMEOUT);
      open++;
    } catch (IOException _) {
      // Refused.
    }
    try {
      ReplicationProbe.call(peer, owner.cluster(), Optional.of(secret), Optional.of(tls));
      open++;
    } catch (IOException _) {
      // Refused.
    }
    return open;
  }
}
