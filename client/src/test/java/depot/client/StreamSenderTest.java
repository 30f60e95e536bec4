package depot.client;

import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Against a stub that keeps receipts. `StreamsIT` has the crashes, on real nodes.
class StreamSenderTest {
  private final Map<String, byte[]> receipts = new ConcurrentHashMap<>();
  private volatile boolean purged;
  private volatile int refusal;
  private HttpServer node;
  private ClusterConnection connection;

  @BeforeEach
  void start() throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    node = HttpServer.create(address, 200, "/", this::answer);
    node.start();
    connection =
        ClusterConnection.to(URI.create("http://127.0.0.1:" + node.getAddress().getPort()))
            .expecting(OWN);
  }

  @AfterEach
  void stop() {
    connection.close();
    node.stop(0);
  }

  @Test
  void rowsThatAreReadAgainAreConfirmedWithTheWholeOfTheirEarlierBatch() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    assertThat(first.flush()).isEqualTo(10);

    StreamSender second = sender(first.resumeOffset());
    second.add(0, rows(0, 4));
    assertThat(second.flush()).isZero();
    second.add(4, rows(4, 620));
    assertThat(second.flush()).isEqualTo(620);
    assertThat(second.resumeOffset()).isEqualTo(500);
    assertThat(savedRows()).isEqualTo(620);
    assertThat(receipts).hasSize(3);
  }

  @Test
  void rowsWhoseHashesArePurgedAreNotSavedAgain() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    first.flush();
    purged = true;
    StreamSender second = sender(0);
    second.add(0, rows(0, 15));
    assertThat(second.flush()).isEqualTo(15);
    assertThat(savedRows()).isEqualTo(15);
  }

  @Test
  void otherRowsUnderTheSameOffsetsAreRefused() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    first.flush();

    StreamSender changed = sender(0);
    changed.add(0, rows(1, 30));
    assertThatThrownBy(changed::flush).hasMessageContaining("other rows for its offsets 0 to 499");
    StreamSender fewer = sender(0);
    fewer.add(497, rows(0, 3));
    assertThatThrownBy(fewer::flush).hasMessageContaining("confirmed only below offset 497");
    assertThat(savedRows()).isEqualTo(10);
  }

  @Test
  void offsetsThatCouldCountARowTwiceAreRefused() throws IOException {
    assertThatThrownBy(() -> sender(1234)).hasMessageContaining("read it from 1000");
    StreamSender sender = sender(1000);
    assertThatThrownBy(() -> sender.add(999, rows(0, 1))).hasMessageContaining("offset 1000");
    sender.add(1007, rows(0, 2));
    assertThatThrownBy(() -> sender.add(1008, rows(0, 1))).hasMessageContaining("offset 1009");
    assertThat(sender.flush()).isEqualTo(1009);
  }

  @Test
  void itPushesBackWhileTheClusterIsBusyAndConfirmsNothing() throws Exception {
    refusal = 429;
    StreamSender sender = sender(0);
    int rows = 2 * StreamSender.MAX_RANGES_IN_FLIGHT * StreamSender.OFFSETS_PER_RANGE;
    var adding =
        new FutureTask<>(() -> {
          sender.add(0, rows(0, rows));
          return true;
        });
    Thread adder = Thread.ofPlatform().start(adding);
    await().atMost(Duration.ofMinutes(1)).until(() -> adder.getState() == Thread.State.WAITING);
    assertThat(sender.confirmedOffset()).isZero();
    refusal = 0;
    adding.get();
    assertThat(sender.flush()).isEqualTo(rows);
    assertThat(savedRows()).isEqualTo(rows);
  }

  @Test
  void aRefusalStopsItAtTheFirstRowThatIsNotSaved() throws IOException {
    StreamSender sender = sender(0);
    sender.add(0, rows(0, 600));
    sender.flush();
    refusal = 400;
    sender.add(610, rows(0, 1));
    assertThatThrownBy(sender::flush).hasMessageContaining("offset 610, and can resume at 500");
    assertThatThrownBy(() -> sender.add(700, rows(0, 1))).isInstanceOf(IOException.class);
  }

  /// Python's test has the same id: a stream may change its sender's language or release.
  @Test
  void theBatchesOfARangeKeepTheirIdsAndShareTheDeepestShard() {
    assertThat(StreamSender.idOf("orders", 500, 0)).isEqualTo("stream:orders:500:0:0");
    assertThat(StreamSender.idOf("orders", 500, 1)).isEqualTo("stream:orders:500:1:2609");
    assertThat(IntStream.range(0, 20).map(it -> deepestShard(StreamSender.idOf("a", 0, it))))
        .containsOnly(deepestShard("stream:a:0:0:0"));
  }

  private static int deepestShard(String id) {
    long hash = ByteBuffer.wrap(RequestIntegrity.sha256(id.getBytes(UTF_8))).getLong();
    int shard = ShardTree.ROOT;
    while (new ShardId(0, shard).mayHaveChildren()) {
      shard = ShardTree.childOnPath(shard, hash);
    }
    return shard;
  }

  private StreamSender sender(long from) {
    return new StreamSender(new PartitionClient(connection), 0, "orders", from);
  }

  private static Drops rows(int from, int to) {
    return Drops.of(
        Points.of(
            Space.GEO, IntStream.range(2 * from, 2 * to).mapToDouble(it -> it / 1e4).toArray()));
  }

  private int savedRows() {
    return receipts.values().stream().mapToInt(StreamSenderTest::rowsIn).sum();
  }

  private static int rowsIn(byte[] block) {
    return ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).getInt(6);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] sent = exchange.getRequestBody().readAllBytes();
      int status = refusal;
      String body = "{}";
      if (status == 0) {
        byte[] earlier = receipts.putIfAbsent(exchange.getRequestURI().getPath(), sent);
        status = earlier == null ? 200 : purged ? 410 : Arrays.equals(earlier, sent) ? 200 : 409;
        body =
            "{\"partition\": 0, \"version\": 1, \"drops\": %s}"
                .formatted(rowsIn(earlier == null ? sent : earlier));
      }
      exchange.getResponseHeaders().set(RequestIntegrity.IDENTITY_HEADER, OWN);
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
