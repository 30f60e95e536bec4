import depot.client.*;
import depot.client.tls.TlsContexts;
import depot.formats.*;
import depot.geometry.*;
import java.net.URI;
import java.net.http.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/// `Race MODE RATE SECONDS [zone|overload]` sends skewed batches to [StandIns] on an open loop.
/// `client` is depot's. The others are bare, and know every leader from the start: `h1`, `h2`, and
/// `many`, which gathers a leader's batches for 20 ms into one request.
public class Race {
  record Gathered(AtomicInteger batches, CompletableFuture<Void> saved) {}

  public static void main(String[] arguments) throws Exception {
    String mode = arguments[0], fault = arguments.length > 3 ? arguments[3] : "";
    int rate = Integer.parseInt(arguments[1]), seconds = Integer.parseInt(arguments[2]);
    var tls = TlsContexts.trusting(Path.of("ca.crt"));
    var http = HttpClient.newBuilder().sslContext(tls).executor(Runnable::run).version(mode.equals("h2") ? HttpClient.Version.HTTP_2 : HttpClient.Version.HTTP_1_1).build();
    order(http, "reset");
    if (fault.equals("overload")) order(http, "capacity/" + rate * 2);
    var client = new PartitionClient(new ClusterConnection(IntStream.range(1500, 1505).mapToObj(Race::url).map(URI::create).toList(), Optional.empty(), Optional.of(tls), Duration.ofMinutes(2)).expecting("aaaaaaaa-0000-0000-0000-000000000000"));
    var random = new Random(1);
    Points drops = Points.of(Space.GEO, random.doubles(50, 0, 9).toArray());
    byte[] block = DropBinary.encode(Drops.of(drops));
    double[] weights = IntStream.range(0, 600).mapToDouble(it -> Math.pow(it + 1, -1.1)).toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    var gathering = new ConcurrentHashMap<Integer, Gathered>();
    var waits = new ConcurrentLinkedQueue<Long>();
    var permits = new Semaphore(8000);
    long start = System.nanoTime(), due = start, cpu = cpu();
    int period = 0;
    for (int n = 0; period < seconds / 5; n++) {
      boolean inFault = period >= seconds / 10 && period < seconds / 10 + 2;
      due += 1_000_000_000L / rate / (inFault && fault.equals("overload") ? 10 : 1);
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
      if (System.nanoTime() - start > (period + 1) * 5_000_000_000L) {
        long[] sorted = Stream.generate(waits::poll).takeWhile(Objects::nonNull).mapToLong(it -> it / 1_000_000).sorted().toArray();
        long used = cpu() - cpu;
        cpu += used;
        System.out.print(sorted.length == 0 ? "none | " : "%d/s p50 %d p99 %d %dus | ".formatted(sorted.length / 5, sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], used / 1000 / sorted.length));
        if (++period == seconds / 10 && fault.equals("zone")) order(http, "zone");
      }
      // What finds all 8,000 callers waiting is dropped, as by a source that is pushed back.
      if (!permits.tryAcquire()) continue;
      int partition = ~Arrays.binarySearch(weights, random.nextDouble() * weights[599]);
      String id = "b" + n;
      long dueAt = due;
      Thread.startVirtualThread(() -> {
        try {
          int leader = StandIns.leaderOf(partition, StandIns.leafOf(partition, id), false);
          if (mode.equals("client")) client.save(partition, id, drops);
          else if (!mode.equals("many")) put(http, leader, partition, id, block);
          else {
            var own = new Gathered(new AtomicInteger(), new CompletableFuture<>());
            Gathered shared = gathering.computeIfAbsent(leader, _ -> own);
            shared.batches().incrementAndGet();
            if (shared == own) {
              Thread.sleep(20);
              gathering.remove(leader);
              put(http, leader, partition, id, Arrays.copyOf(block, block.length * own.batches().get()));
              own.saved().complete(null);
            }
            shared.saved().join();
          }
          waits.add(System.nanoTime() - dueAt);
        } catch (Exception failure) {
          System.out.print("!");
        }
        permits.release();
      });
    }
    System.out.println(order(http, "reset"));
    Runtime.getRuntime().halt(0);
  }

  static long cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  static String url(int node) {
    return "https://n" + node + ".nodes.test:7400";
  }

  static void put(HttpClient http, int node, int partition, String id, byte[] body) throws Exception {
    String path = "/v1/partitions/" + partition + "/batches/" + id;
    http.sendAsync(HttpRequest.newBuilder(URI.create(url(node) + path)).header("Content-Digest", RequestIntegrity.digest(body)).header("Depot-Path", path).PUT(HttpRequest.BodyPublishers.ofByteArray(body)).build(), HttpResponse.BodyHandlers.ofByteArray()).get();
  }

  static String order(HttpClient http, String path) throws Exception {
    return http.send(HttpRequest.newBuilder(URI.create(url(1501) + "/" + path)).build(), HttpResponse.BodyHandlers.ofString()).body();
  }
}
