package depot.cluster.partition;

import depot.client.format.DropBlock;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Scratch;
import depot.lab.fuzz.Target;
import depot.load.LoadManifest;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.LoadQuery;
import depot.store.Part;
import depot.store.Tuning;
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

  public static List<Target> all() {
    return List.of(
        new Target(
            "partition-commands",
            IllegalArgumentException.class,
            PartitionTargets::apply,
            PartitionTargets::logs),
        new Target(
            "partition-answer",
            IllegalArgumentException.class,
            input -> Answer.decode(input).encode(),
            () -> List.of(new Answer(Answer.Kind.DONE, 4, 100, 7, "n1").encode())));
  }

  /// A log of commands, each after a byte for its length. An entry that threw would stop every
  /// replica, so whatever passes validation must be answered.
  private static void apply(byte[] input) throws IOException {
    try (var scratch = Scratch.open();
        var machine =
            new PartitionMachine(
                0,
                Space.GEO,
                scratch.root(),
                Tuning.USUAL,
                InstantSource.system(),
                damage -> Target.require(false, "no command damages a store: " + damage))) {
      machine.restore(scratch.directory("empty"));
      for (var log = new ByteArrayInputStream(input); log.available() > 0; ) {
        Target.applyIfValid(
            log.readNBytes(log.read()),
            machine::validate,
            entry -> Answer.decode(machine.apply(entry)));
      }
      Path checkpoint = scratch.directory("checkpoint");
      machine.checkpoint(checkpoint);
      machine.restore(checkpoint);
    } catch (IllegalArgumentException e) {
      throw new AssertionError("a command was thrown out instead of being refused", e);
    }
  }

  private static List<byte[]> logs() {
    var pin = new Command.Pin(0);
    return List.of(
        log(save(1, 0, 1), pin, save(2, 0, 1), save(1, 0, 1)),
        log(
            new Command.OpenLoad(0, new LoadManifest("a", 3, 2, "0".repeat(64), false)),
            new Command.ListLoads(0, new LoadQuery("open", "", "", "")),
            new Command.CloseLoad(0, "a"),
            new Command.Restore(0, "a", List.of(), List.of()),
            save(3, 0, 2),
            save(3, 1, 2),
            save(4, 2, 3)));
  }

  private static Command save(int batch, int index, int count) {
    var key = new BatchKey(new Digest(0, batch), new Digest(batch, 0));
    Points drops = batch == 2 ? Samples.extremes(Space.GEO) : Samples.drops(Space.GEO, 2);
    return new Command.Save(
        0,
        new Part(key, index, count),
        batch,
        Optional.empty(),
        ByteBuffer.wrap(DropBlock.encode(drops)));
  }

  private static byte[] log(Command... commands) {
    return Arrays.stream(commands)
        .map(Command::encode)
        .map(bytes -> Samples.choosing(bytes.length, bytes))
        .reduce(new byte[0], Samples::join);
  }
}
