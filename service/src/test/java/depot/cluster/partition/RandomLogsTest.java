package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.formats.DropBinary;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import depot.store.VersionDigest;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Logs of any entries that a request can make, in any order and under either rules: loads,
/// restores with made-up receipts, and removals. Every replica must apply and merge them all, and
/// agree with the others, however its merges and restarts fall. `-Ddepot.logs=N` tries more.
class RandomLogsTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final int LOGS = Integer.getInteger("depot.logs", 150);
  private static final StoreSettings TINY =
      new StoreSettings(8, 4, 2, Duration.ofSeconds(20), 1000, Duration.ofMinutes(15), 0);

  @TempDir private Path root;

  @Test
  void noLogStopsAReplicaOrMakesReplicasDiffer() throws Exception {
    for (int seed = 0; seed < LOGS; seed++) {
      Path directory = Files.createDirectory(root.resolve("log-" + seed));
      try (PartitionStateMachine idle = machine(directory);
          PartitionStateMachine busy = machine(directory)) {
        replay(new RandomLog(seed), idle, busy, directory);
      } catch (RuntimeException | IOException | AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  private static void replay(
      RandomLog log, PartitionStateMachine idle, PartitionStateMachine busy, Path directory)
      throws Exception {
    var history = new ArrayList<VersionDigest>();
    for (int index = 0; index < 120; index++) {
      PartitionCommand command = log.next(index, store(idle).version());
      byte[] entry = command.encode();
      idle.validate(entry);
      var _ = busy.rehearse(command);
      assertThat(withoutReplay(busy.apply(entry)))
          .as("entry %s, %s", index, command)
          .isEqualTo(withoutReplay(idle.apply(entry)));
      assertThat(busy.latest()).isEqualTo(idle.latest());
      history.add(idle.latest());
      switch (log.random.nextInt(12)) {
        case 0, 1, 2 -> store(busy).compact(() -> Long.MAX_VALUE, () -> {});
        case 3 -> contents(busy);
        case 4 -> {
          Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
          busy.checkpoint(checkpoint);
          busy.restore(checkpoint);
        }
        default -> {}
      }
    }
    assertThat(contents(busy)).isEqualTo(contents(idle));
    var all = new LoadQuery("", "", "", "");
    assertThat(store(busy).loads(all)).isEqualTo(store(idle).loads(all));
    // Replicas are compared by these, so no merge, removal or restart may change one.
    Path last = Files.createTempDirectory(directory, "checkpoint");
    busy.checkpoint(last);
    for (VersionDigest past : Set.copyOf(history)) {
      assertThat(busy.digestAt(past.version())).contains(past.digest());
      assertThat(idle.latestIn(last, past.version())).isEqualTo(past);
    }
  }

  /// A restart forgets which request made a version.
  private static List<Object> withoutReplay(byte[] answer) {
    PartitionReply reply = PartitionReply.decode(answer);
    return List.of(
        reply.kind(), reply.version(), reply.drops(), reply.digest(), reply.text(), reply.loads());
  }

  private static byte[] contents(PartitionStateMachine machine) throws Exception {
    PartitionStore store = store(machine);
    var pinned = store.pin();
    store.applyRemovals(pinned.version(), () -> Long.MAX_VALUE);
    try (SnapshotHandle handle = store.read(pinned.version()).orElseThrow()) {
      assertThat(handle.snapshot().entry()).isEqualTo(pinned);
      return Segment.of(SPACE, handle.snapshot().segments()).bytes().toArray(ValueLayout.JAVA_BYTE);
    }
  }

  private static PartitionStore store(PartitionStateMachine machine) {
    return machine.store().orElseThrow();
  }

  private static PartitionStateMachine machine(Path directory) throws IOException {
    var machine =
        new PartitionStateMachine(
            ShardId.root(0),
            SPACE,
            directory,
            TINY,
            InstantSource.system(),
            reason -> {
              throw new AssertionError(reason);
            });
    machine.restore(Files.createTempDirectory(directory, "empty"));
    return machine;
  }

  /// Few ids and few places, so that entries meet each other.
  private static final class RandomLog {
    private static final List<String> LOADS = List.of("restore", "a", "b", "c");

    final SplittableRandom random;
    private final boolean restores;
    private final List<List<PartitionCommand.Save>> batches = new ArrayList<>();

    RandomLog(int seed) {
      random = new SplittableRandom(seed);
      restores = seed % 5 > 0;
      for (String load : LOADS) {
        for (int index = 0; index < 3; index++) {
          var place = new LoadBatch(load, index, 4, "sender");
          batches.add(batch(place.batchId(), Optional.of(place)));
        }
      }
      for (int id = 0; id < 14; id++) {
        batches.add(batch(digest("batch " + id % 12), Optional.empty()));
      }
    }

    PartitionCommand next(int index, long version) {
      if (restores && index < 4) {
        return index == 0
            ? new LoadCommand.OpenLoad(ShardId.root(0), manifest("restore"))
            : whole(index - 1);
      }
      return switch (random.nextInt(16)) {
        case 0, 1, 2, 3, 4 -> any(any(batches));
        case 5 ->
            new RestoreCommand.FinishRestore(
                ShardId.root(0), any(LOADS), version - random.nextInt(2));
        case 6 -> new PartitionCommand.Pin(ShardId.root(0));
        default -> {
          PartitionCommand entry = withRules();
          yield random.nextBoolean() ? new PartitionCommand.Strict(entry) : entry;
        }
      };
    }

    private PartitionCommand withRules() {
      return switch (random.nextInt(13)) {
        case 0, 1 -> new LoadCommand.OpenLoad(ShardId.root(0), manifest(any(LOADS)));
        case 2 -> new LoadCommand.CloseLoad(ShardId.root(0), any(LOADS));
        case 3 -> new LoadCommand.CloseLoad(ShardId.root(0), "restore");
        case 4, 5 -> restore();
        case 6, 7 -> erase();
        case 8 -> new RemovalCommand.Purge(ShardId.root(0), 0);
        default -> new RemovalCommand.Retract(random.nextInt(8) == 0, any(any(batches)));
      };
    }

    private PartitionCommand whole(int batch) {
      return batches.get(batch).getFirst();
    }

    private PartitionCommand erase() {
      double x = random.nextInt(3);
      double y = random.nextInt(3);
      var triangle = new Polygon(List.of(Points.of(SPACE, x, y, x + 1, y, x, y + 1, x, y)));
      return new RemovalCommand.Erase(
          ShardId.root(0),
          random.nextInt(8) == 0,
          digest("erasure " + random.nextInt(30)),
          List.of(triangle));
    }

    /// The receipts of batches, of their retractions, and of the first erasure.
    private PartitionCommand restore() {
      var receipts = new ArrayList<BackupReceipt>();
      for (int left = random.nextInt(5); left > 0; left--) {
        BatchKey key = any(batches).getFirst().part().batch();
        Digest mark = Digest.of(List.of(new byte[] {(byte) 0xFB}));
        BatchKey restored =
            switch (random.nextInt(30)) {
              case 0 -> new BatchKey(mark, mark);
              case 1, 2, 3 -> new BatchKey(retraction(key.id()), retraction(key.content()));
              default -> key;
            };
        receipts.add(new BackupReceipt(restored, any(List.of(1, 4, 4, Integer.MAX_VALUE))));
      }
      var load =
          new Load(
              0,
              manifest(any(LOADS.subList(1, LOADS.size()))),
              any(List.of(Load.State.values())),
              random.nextInt(13),
              new LinkedHashMap<>());
      return new RestoreCommand.Restore(
          ShardId.root(0), "restore", random.nextBoolean() ? List.of(load) : List.of(), receipts);
    }

    private List<PartitionCommand.Save> batch(Digest id, Optional<LoadBatch> place) {
      int parts = batches.size() > 2 && random.nextInt(5) == 0 ? 2 : 1;
      List<byte[]> blocks =
          IntStream.range(0, parts)
              .mapToObj(_ -> random.ints(8 / parts, 0, 4).asDoubleStream().toArray())
              .map(coordinates -> DropBinary.encode(new Points(SPACE, coordinates)))
              .toList();
      var key = new BatchKey(id, Digest.of(blocks));
      return IntStream.range(0, parts)
          .mapToObj(part ->
              new PartitionCommand.Save(
                  ShardId.root(0),
                  new BatchPart(key, part, parts),
                  1,
                  place,
                  ByteBuffer.wrap(blocks.get(part))))
          .toList();
    }

    private static LoadManifest manifest(String id) {
      return new LoadManifest(id, 12, 4, "a".repeat(64), id.equals("restore"));
    }

    private static Digest retraction(Digest of) {
      var bytes = new byte[Digest.BYTES];
      of.write(ByteBuffer.wrap(bytes));
      return Digest.of(List.of(new byte[] {(byte) 0xFD}, bytes));
    }

    private static Digest digest(String text) {
      return Digest.of(List.of(text.getBytes(UTF_8)));
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
