package depot.cluster.partition;

import depot.formats.DropBinary;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.ScratchDirectory;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.LoadQuery;
import depot.store.StoreSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/// Fuzzing of a partition's commands and their answers.
public final class PartitionTargets {
  private PartitionTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "partition-commands",
            IllegalArgumentException.class,
            PartitionTargets::apply,
            PartitionTargets::logs),
        new FuzzTarget(
            "partition-answer",
            IllegalArgumentException.class,
            input -> PartitionReply.decode(input).encode(),
            () -> List.of(new PartitionReply(PartitionReply.Kind.DONE, 4, 100, 7, "n1").encode())));
  }

  /// A log of commands, each after a byte for its length. An entry that threw would stop every
  /// replica, so whatever passes validation must be answered.
  private static void apply(byte[] input) throws IOException {
    try (var scratch = ScratchDirectory.open();
        var machine =
            new PartitionStateMachine(
                ShardId.root(0),
                Space.GEO,
                scratch.root(),
                StoreSettings.DEFAULT,
                InstantSource.system(),
                damage -> FuzzTarget.require(false, "no command damages a store: " + damage))) {
      machine.restore(scratch.directory("empty"));
      for (var log = new ByteArrayInputStream(input); log.available() > 0; ) {
        FuzzTarget.applyIfValid(
            log.readNBytes(log.read()),
            machine::validate,
            entry -> PartitionReply.decode(machine.apply(entry)));
      }
      Path checkpoint = scratch.directory("checkpoint");
      machine.checkpoint(checkpoint);
      machine.restore(checkpoint);
    } catch (IllegalArgumentException e) {
      throw new AssertionError("a command was thrown out instead of being refused", e);
    }
  }

  private static List<byte[]> logs() {
    var pin = new PartitionCommand.Pin(ShardId.root(0));
    return List.of(
        log(save(1, 0, 1), pin, save(2, 0, 1), save(1, 0, 1)),
        log(
            new LoadCommand.OpenLoad(
                ShardId.root(0), new LoadManifest("a", 3, 2, "0".repeat(64), false)),
            new LoadCommand.ListLoads(ShardId.root(0), new LoadQuery("open", "", "", "")),
            new LoadCommand.CloseLoad(ShardId.root(0), "a"),
            new RestoreCommand.Restore(ShardId.root(0), "a", List.of(), List.of()),
            save(3, 0, 2),
            save(3, 1, 2),
            save(4, 2, 3)));
  }

  private static PartitionCommand save(int batch, int index, int count) {
    var key = new BatchKey(new Digest(0, batch), new Digest(batch, 0));
    Points drops = batch == 2 ? FuzzSeeds.extremes(Space.GEO) : FuzzSeeds.drops(Space.GEO, 2);
    return new PartitionCommand.Save(
        ShardId.root(0),
        new BatchPart(key, index, count),
        batch,
        Optional.empty(),
        ByteBuffer.wrap(DropBinary.encode(drops)));
  }

  private static byte[] log(PartitionCommand... commands) {
    return Arrays.stream(commands)
        .map(PartitionCommand::encode)
        .map(bytes -> FuzzSeeds.choosing(bytes.length, bytes))
        .reduce(new byte[0], FuzzSeeds::join);
  }
}
