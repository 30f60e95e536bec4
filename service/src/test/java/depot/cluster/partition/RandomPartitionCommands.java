package depot.cluster.partition;

import depot.cluster.FormatSamples;
import depot.cluster.catalog.ExpectedRevision;
import depot.formats.DropBinary;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.ImageChunk;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.Salt;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/// Well-formed commands about so few batches, loads and places that they keep meeting.
///
/// Every kind of command has a sample in `formats.txt`, and those are drawn too.
final class RandomPartitionCommands {
  static final LoadQuery ALL_LOADS = new LoadQuery("", "", "", "");

  private static final int FIRST_DAY = Days.of(LocalDate.of(2026, 1, 1));
  private static final int LOADS = 4;
  private static final int BATCHES_PER_LOAD = 3;
  private static final int BATCH_ROWS = 6;
  private static final String RESTORE = "restore";

  final int partition;
  private final List<PartitionCommand> samples;
  private final RandomGenerator random;
  private int recordedRemovals;

  RandomPartitionCommands(RandomGenerator random) throws IOException {
    this.random = random;
    samples =
        FormatSamples.samples("partition entry").stream()
            .map(digits -> PartitionCommand.decode(HexFormat.of().parseHex(digits)))
            // The samples of batches have one hash for different drops, as no true batches do.
            .filter(sample -> !(sample.unwrapped() instanceof PartitionCommand.Save))
            // Those of other shards, such as a seal, are for no root's log.
            .filter(sample -> sample.shard().isRoot())
            .toList();
    partition = samples.getFirst().shard().partition();
  }

  PartitionCommand next(long version) {
    PartitionCommand command = nextUnsalted(version);
    boolean takesSalt =
        command instanceof PartitionCommand.Save || command instanceof PartitionCommand.Ordered;
    return takesSalt && version % 2 == 0
        ? new PartitionCommand.Salted(
            new Salt(new SplittableRandom(version).nextLong(), new Digest(version, 1)), command)
        : command;
  }

  private PartitionCommand nextUnsalted(long version) {
    long someVersion = random.nextLong(version + 3);
    boolean dryRun = random.nextInt(6) == 0;
    String load = "load-" + random.nextInt(LOADS);
    return switch (random.nextInt(24)) {
      case 0, 1 -> samples.get(random.nextInt(samples.size()));
      case 2 -> new PartitionCommand.Pin(ShardId.root(partition));
      case 3 -> new PartitionCommand.Retain(ShardId.root(partition), someVersion);
      case 4 -> new PartitionCommand.Skip(ShardId.root(partition), someVersion);
      case 5, 6 -> new RemovalCommand.SealPlaces(ShardId.root(partition));
      case 7, 8 -> new RemovalCommand.ForgetPlaces(ShardId.root(partition), someVersion);
      case 9 -> underAnyRules(new RemovalCommand.Purge(ShardId.root(partition), 3));
      case 10 -> underAnyRules(erasure(random.nextInt(12), dryRun));
      case 11 -> {
        var expire =
            new RemovalCommand.Expire(
                ShardId.root(partition),
                dryRun,
                Days.monthOf(FIRST_DAY) - 2 + (int) (someVersion / 16));
        yield random.nextBoolean() ? expire : new PartitionCommand.Recorded(expire);
      }
      case 12, 13 -> underAnyRules(new RemovalCommand.Retract(dryRun, save()));
      case 14, 15 -> perhapsAtRevision(opening(load, BATCHES_PER_LOAD * BATCH_ROWS, false));
      case 16 -> perhapsAtRevision(new LoadCommand.CloseLoad(ShardId.root(partition), load));
      case 17 -> new LoadCommand.ListLoads(ShardId.root(partition), ALL_LOADS);
      default -> save();
    };
  }

  /// The entries that bring the files of another partition, in order.
  List<PartitionCommand> restoreOfImage(PartitionStore source) throws IOException {
    var files = new TreeMap<String, byte[]>();
    try (PartitionImage image = source.image()) {
      List<PartitionImage.Run> runs = image.runs();
      runs.forEach(run -> files.put(run.name(), run.bytes().toArray(ValueLayout.JAVA_BYTE)));
      files.put(PartitionImage.MANIFEST, image.manifest());
    }
    var entries = new ArrayList<>(List.of(opening(RESTORE, 1, true)));
    files.forEach((name, bytes) -> {
      for (int from = 0, length = bytes.length / 2 + 1; from < bytes.length; from += length) {
        var piece = ByteBuffer.wrap(bytes, from, Math.min(length, bytes.length - from));
        entries.add(
            new RestoreCommand.StageImage(
                ShardId.root(partition), RESTORE, new ImageChunk(name, bytes.length, from, piece)));
      }
    });
    entries.add(new RestoreCommand.InstallImage(ShardId.root(partition), RESTORE));
    return entries;
  }

  /// The entries that bring the receipts and loads of another partition, but none of its drops.
  List<PartitionCommand> restoreOfReceipts(PartitionStore source) {
    return List.of(
        opening(RESTORE, 0, true),
        perhapsStrict(
            new RestoreCommand.Restore(
                ShardId.root(partition),
                RESTORE,
                source.loads(ALL_LOADS),
                source.receipts(source.version(), Optional.empty()).orElseThrow())),
        new RestoreCommand.FinishRestore(ShardId.root(partition), RESTORE, 1),
        new LoadCommand.CloseLoad(ShardId.root(partition), RESTORE));
  }

  private PartitionCommand opening(String id, long rows, boolean restore) {
    return new LoadCommand.OpenLoad(
        ShardId.root(partition), new LoadManifest(id, rows, BATCH_ROWS, "0".repeat(64), restore));
  }

  private PartitionCommand erasure(int number, boolean dryRun) {
    int x = number % 4;
    int y = number / 4;
    Polygon around = Polygon.rectangle(x - 0.5, y - 0.5, x + 0.5, y + 0.5);
    return new RemovalCommand.Erase(
        ShardId.root(partition), dryRun, new Digest(9, number), List.of(around));
  }

  /// A batch's hash decides its drops, and a few ids come with two hashes.
  private PartitionCommand.Save save() {
    int number = random.nextInt(40);
    Optional<LoadBatch> inLoad =
        number < LOADS * BATCHES_PER_LOAD
            ? Optional.of(new LoadBatch("load-" + number % LOADS, number / LOADS, BATCH_ROWS, "s"))
            : Optional.empty();
    long content = random.nextInt(10) == 0 ? number + 100 : number;
    var key =
        new BatchKey(
            inLoad.map(LoadBatch::batchId).orElse(new Digest(8, number)),
            new Digest(content + 1, content + 1));
    int parts = number % 5 == 0 ? 2 : 1;
    var part = new BatchPart(key, random.nextInt(parts), parts);
    Drops drops = drops(new SplittableRandom(2 * content + part.index()), BATCH_ROWS / parts);
    return new PartitionCommand.Save(
        ShardId.root(partition),
        part,
        random.nextLong(),
        inLoad,
        ByteBuffer.wrap(DropBinary.encode(drops)));
  }

  private static Drops drops(RandomGenerator random, int rows) {
    return new Drops(
        new Points(Space.GEO, random.ints(2L * rows, 0, 3).asDoubleStream().toArray()),
        null,
        random.nextBoolean() ? null : random.longs(rows, 1, 4).map(it -> 500 * it).toArray(),
        random.nextBoolean() ? null : random.ints(rows, FIRST_DAY, FIRST_DAY + 200).toArray());
  }

  private PartitionCommand perhapsStrict(PartitionCommand entry) {
    return random.nextBoolean() ? entry : new PartitionCommand.Strict(entry);
  }

  private PartitionCommand perhapsAtRevision(PartitionCommand entry) {
    return random.nextBoolean()
        ? perhapsStrict(entry)
        : new LoadCommand.AtRevision(
            new ExpectedRevision(random.nextInt(-1, 3)), new PartitionCommand.Strict(entry));
  }

  private PartitionCommand underAnyRules(PartitionCommand entry) {
    if (random.nextBoolean()) {
      return perhapsStrict(entry);
    }
    return entry instanceof RemovalCommand.Purge || recordedRemovals++ % 2 == 0
        ? new PartitionCommand.Recorded(entry)
        : new PartitionCommand.Ordered(entry);
  }
}
