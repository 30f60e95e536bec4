import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.io.*;
import org.eclipse.jetty.server.*;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/// 1,500 leaders and 5 seeds in one process, each on a loopback address of its own, under TLS. A
/// batch takes 120 ms, and a hop 50 ms more. `/zone` silences a third of them, whose shards have new
/// leaders 500 ms later. `/capacity/N` makes all share N batches a second. `/reset` prints counts.
public class StandIns {
  static volatile long zoneLostNanos, capacity;
  static final AtomicLong free = new AtomicLong(), opened = new AtomicLong(), hops = new AtomicLong(), requests = new AtomicLong();

  static int leaderOf(int partition, int shard, boolean afterLoss) {
    int node = Math.floorMod((partition * 7919 + shard * 104729) * 31 + shard, 1500);
    return afterLoss && node % 3 == 0 ? node + 1 : node;
  }

  static int leafOf(int partition, String id) throws Exception {
    long hash = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(id.getBytes())).getLong();
    int depth = partition < 4 ? 5 : partition < 20 ? 4 : partition < 80 ? 2 : 1;
    return (1 << depth) - 1 + (int) (hash >>> (64 - depth));
  }

  public static void main(String[] arguments) throws Exception {
    var server = new Server();
    var tls = new SslContextFactory.Server();
    tls.setKeyStorePath("k.p12");
    tls.setKeyStorePassword("secret");
    var http = new HttpConfiguration();
    var alpn = new ALPNServerConnectionFactory("h2", "http/1.1");
    alpn.setDefaultProtocol("http/1.1");
    var secure = new SslConnectionFactory(tls, alpn.getProtocol());
    secure.setEnsureSecureRequestCustomizer(false);
    var connector = new ServerConnector(server, 1, 2, secure, alpn, new HTTP2ServerConnectionFactory(http), new HttpConnectionFactory(http)) {
      @Override
      protected void onEndPointOpened(EndPoint socket) {
        opened.incrementAndGet();
        super.onEndPointOpened(socket);
      }
    };
    connector.setPort(7400);
    connector.setAcceptQueueSize(4096);
    server.addConnector(connector);
    var timer = Executors.newScheduledThreadPool(2);
    server.setHandler(new Handler.Abstract() {
      @Override
      public boolean handle(Request request, Response response, Callback done) throws Exception {
        String[] path = request.getHttpURI().getPath().split("/");
        Content.Source.asByteBuffer(request);
        response.getHeaders().put("Depot-Identity", "aaaaaaaa-0000-0000-0000-000000000000");
        int node = Integer.parseInt(Request.getServerName(request).replaceAll("\\D", ""));
        long now = System.nanoTime(), delay = 50_000_000;
        String body = "{}";
        switch (path[1]) {
          case "zone" -> zoneLostNanos = now;
          case "capacity" -> capacity = Long.parseLong(path[2]);
          case "reset" -> {
            body = "connections %s, requests %s, hops %s".formatted(opened.getAndSet(0), requests.getAndSet(0), hops.getAndSet(0));
            zoneLostNanos = capacity = 0;
            free.set(0);
          }
          case "v1" -> {
            requests.incrementAndGet();
            int partition = Integer.parseInt(path[3]), shard = leafOf(partition, path[5]);
            int leader = leaderOf(partition, shard, zoneLostNanos != 0);
            delay = leader == node ? 120_000_000 : 170_000_000;
            hops.addAndGet(leader == node ? 0 : 1);
            if (leader != leaderOf(partition, shard, false)) {
              delay += Math.max(0, zoneLostNanos + 500_000_000 - now);
            }
            long rate = capacity;
            if (rate > 0) {
              delay += free.updateAndGet(it -> Math.max(it, now) + (leader == node ? 1 : 2) * 1_000_000_000L / rate) - now;
            }
            response.getHeaders().put("Depot-Leader", "https://n" + leader + ".nodes.test:7400");
            body = "{\"partition\":" + partition + ",\"version\":1,\"drops\":25,\"shard\":" + shard + "}";
          }
          default -> {}
        }
        byte[] bytes = body.getBytes();
        timer.schedule(() -> {
          if (zoneLostNanos == 0 || node % 3 != 0) {
            response.write(true, ByteBuffer.wrap(bytes), done);
          }
        }, delay, TimeUnit.NANOSECONDS);
        return true;
      }
    });
    server.start();
  }
}
