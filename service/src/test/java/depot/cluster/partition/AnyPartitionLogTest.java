package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.store.DurableFiles;
import depot.store.PartitionStore;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A committed entry that throws ends every replica for good (SR1). So commands in any order,
/// repeated and stale, must all be answered, and alike whenever a replica merges or restarts.
class AnyPartitionLogTest {
  private static final StoreSettings TINY =
      new StoreSettings(20, 4, 2, Duration.ofSeconds(20), 1000, Duration.ofMinutes(15), 0);

  @TempDir private Path directory;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("depot.seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyEntryIsAnsweredAndACheckpointAgreesWithTheLog(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    var commands = new RandomPartitionCommands(random);
    try (var original = new TwoReplicas(commands, random);
        var restored = new TwoReplicas(commands, random)) {
      original.applyRandom(250);
      PartitionStore source = original.fromCheckpoints.store().orElseThrow();
      for (PartitionCommand step :
          seed % 2 == 0 ? commands.restoreOfImage(source) : commands.restoreOfReceipts(source)) {
        restored.apply(step.encode());
        restored.applyRandom(seed % 3 == 0 ? random.nextInt(3) : 0);
      }
      restored.log.addAll(original.log);
      restored.applyRandom(150);
    }
  }

  @Test
  void anEntryThatCannotBeReadOrSavedIsNeverSkipped() throws IOException {
    try (PartitionStateMachine replica = replica(0, TINY)) {
      assertThatThrownBy(() -> replica.apply(new byte[] {3, 0, 0, 0, 0, '?'}))
          .isInstanceOf(UnknownFormatException.class);
      DurableFiles.deleteTree(directory.resolve("scratch"));
      assertThatThrownBy(
              () -> replica.apply(new PartitionCommand.Skip(ShardId.root(0), 9).encode()))
          .isInstanceOf(IOException.class);
    }
  }

  private PartitionStateMachine replica(int partition, StoreSettings settings) throws IOException {
    var replica =
        new PartitionStateMachine(
            ShardId.root(partition),
            Space.GEO,
            directory.resolve("scratch"),
            settings,
            () -> Instant.EPOCH,
            Assertions::fail);
    replica.restore(Files.createTempDirectory(directory, "empty"));
    return replica;
  }

  private final class TwoReplicas implements AutoCloseable {
    final List<byte[]> log = new ArrayList<>();
    final PartitionStateMachine fromCheckpoints;
    private final PartitionStateMachine fromLog;
    private final RandomPartitionCommands commands;
    private final RandomGenerator random;

    TwoReplicas(RandomPartitionCommands commands, RandomGenerator random) throws IOException {
      this.commands = commands;
      this.random = random;
      fromLog = replica(commands.partition, StoreSettings.DEFAULT);
      fromCheckpoints = replica(commands.partition, TINY);
    }

    void applyRandom(int entries) throws Exception {
      for (int entry = 0; entry < entries; entry++) {
        apply(
            !log.isEmpty() && random.nextInt(5) == 0
                ? log.get(random.nextInt(log.size()))
                : commands.next(fromLog.latest().version()).encode());
      }
      assertThat(stateOf(fromCheckpoints)).isEqualTo(stateOf(fromLog));
    }

    void apply(byte[] entry) throws IOException {
      log.add(entry);
      assertThat(answer(fromCheckpoints, entry))
          .as(() -> "entry %s, %s".formatted(log.size(), PartitionCommand.decode(entry)))
          .isEqualTo(answer(fromLog, entry));
      if (random.nextInt(4) == 0) {
        fromCheckpoints.store().orElseThrow().compact(() -> Long.MAX_VALUE, () -> {});
      }
      if (random.nextInt(15) == 0) {
        Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
        fromCheckpoints.checkpoint(checkpoint);
        fromCheckpoints.restore(checkpoint);
        DurableFiles.deleteTree(checkpoint);
      }
    }

    @Override
    public void close() throws IOException {
      fromLog.close();
      fromCheckpoints.close();
    }
  }

  /// Whether it was a replay is no part of the state.
  private static List<Object> answer(PartitionStateMachine replica, byte[] entry)
      throws IOException {
    PartitionReply reply = PartitionReply.decode(replica.apply(entry));
    return List.of(
        reply.kind(), reply.version(), reply.drops(), reply.digest(), reply.text(), reply.loads());
  }

  private static List<Object> stateOf(PartitionStateMachine replica) throws Exception {
    PartitionStore store = replica.store().orElseThrow();
    long version = store.version();
    store.applyRemovals(version, () -> Long.MAX_VALUE);
    try (SnapshotHandle drops = store.read(version).orElseThrow()) {
      return List.of(
          store.current(),
          store.expiredBefore(),
          store.loads(RandomPartitionCommands.ALL_LOADS),
          store.receipts(version, Optional.empty()),
          HexFormat.of().formatHex(store.purges().removedPlaces(version).orElseThrow().encode()),
          Segment.of(Space.GEO, drops.snapshot().segments()).toDrops());
    }
  }
}
