package depot.lab.faults.matrix;

import depot.index.DamagedSegmentException;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.ReplicaFiles;
import depot.lab.faults.sabotage.SmallFileBuild;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.store.PartitionStore;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A partition with one writer, which repeats each batch until it is acknowledged. Batch *n*
/// therefore has version *n*, and the drops of every version are known.
final class TrackedPartition extends TrackedGroup {
  static final int BATCH_DROPS = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final RecordingClient clients;
  private final int partition;
  private final Set<String> soundManifests = ConcurrentHashMap.newKeySet();
  private volatile int acknowledged;

  TrackedPartition(RecordingClient clients, int partition) {
    super("partition-" + partition);
    this.clients = clients;
    this.partition = partition;
  }

  @Override
  boolean append(FaultyMachine via) {
    return save(via);
  }

  @Override
  boolean save(FaultyMachine via) {
    int version = acknowledged + 1;
    String rows =
        drops(version)
            .map(drop -> drop.get(0) + "," + drop.get(1) + "\n")
            .collect(Collectors.joining());
    HttpExchangeRecord reply =
        clients.send(
            via.url(), new Request("PUT", path("batches/" + version), "x,y\n" + rows, TIMEOUT));
    if (reply.inconclusive()) {
      return false;
    }
    if (!reply.succeeded()
        || JsonMapper.shared().readTree(reply.response()).path("version").asLong() != version) {
      noteWrongAnswer("batch %d got %s".formatted(version, reply.response()));
    }
    acknowledged = version;
    return true;
  }

  @Override
  boolean read(FaultyMachine via) {
    HttpExchangeRecord reply =
        clients.send(via.url(), new Request("GET", path("drops"), "", TIMEOUT));
    // A version may be compacted away between its pin and its export.
    if (reply.inconclusive() || reply.status() == 410) {
      return false;
    }
    List<List<Double>> served =
        reply
            .response()
            .lines()
            .skip(1)
            .map(row -> Arrays.stream(row.split(",")).map(Double::valueOf).toList())
            .toList();
    int version = Math.clamp(served.size() / BATCH_DROPS, acknowledged, acknowledged + 1);
    var expected =
        IntStream.rangeClosed(1, version).boxed().flatMap(this::drops).collect(Collectors.toSet());
    if (served.size() != expected.size() || !served.stream().allMatch(expected::remove)) {
      noteWrongAnswer(
          "%s served %d drops, which are not the %d acknowledged"
              .formatted(reply, served.size(), acknowledged * BATCH_DROPS));
    }
    return true;
  }

  @Override
  JsonNode statusIn(JsonNode clusterStatus) {
    return clusterStatus.path("partitions").path(partition);
  }

  /// A checkpoint's digests may certify a run that was damaged before it was hashed. The files have
  /// been checked against the manifest, so each manifest is examined once.
  @Override
  void verifyContent(ReplicaFiles replica) throws IOException {
    String manifest = Files.readString(replica.checkpoint().path().resolve("manifest"));
    if (soundManifests.contains(manifest)) {
      return;
    }
    Path scratch = replica.disk().root().resolveSibling("scratch");
    try (var store =
        new PartitionStore(
            partition,
            SmallFileBuild.SPACE,
            replica.checkpoint().files(),
            scratch,
            StoreSettings.DEFAULT,
            InstantSource.system())) {
      store.scrub(_ -> {});
      if (store.statistics().drops() != store.statistics().version() * BATCH_DROPS) {
        throw new IOException("the checkpoint holds " + store.statistics());
      }
      soundManifests.add(manifest);
    } catch (DamagedSegmentException damage) {
      throw new IOException("the checkpoint certifies damage: " + damage.getMessage(), damage);
    }
  }

  /// As they are exported: x, y and a count.
  private Stream<List<Double>> drops(int version) {
    var random = new SplittableRandom(((long) partition << 32) + version);
    return Stream.generate(() -> List.of(random.nextDouble(1, 100), random.nextDouble(1, 100), 1.0))
        .limit(BATCH_DROPS);
  }

  private String path(String rest) {
    return "/v1/partitions/" + partition + "/" + rest;
  }
}
