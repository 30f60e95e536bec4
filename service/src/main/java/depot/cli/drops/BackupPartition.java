package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cli.common.BackupRows;
import depot.cluster.catalog.FormatLevels;
import depot.formats.LoadJson;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.ImageBuilder;
import depot.store.ImageChunk;
import depot.store.PartitionImage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// One partition's files in a backup, which have passed [BackupManifest#requireIntact].
///
/// @param formatLevel that of the cluster that takes the images
record BackupPartition(
    Path directory, BackupManifest.Part part, BackupRows layout, int formatLevel) {
  BackupPartition(Path directory, BackupManifest.Part part, BackupRows layout) {
    this(directory, part, layout, FormatLevels.supported().newest());
  }

  BackupPartition atFormatLevel(int level) {
    return new BackupPartition(directory, part, layout, level);
  }

  /// The old cluster's splits are not kept, so each gets an id that a resumed restore finds again.
  ShardTree tree() {
    var splits = new TreeMap<Integer, ShardTree.Split>();
    for (BackupManifest.Shard shard : part.shards()) {
      int parent = ShardTree.parentOf(shard.shard());
      splits.put(parent, new ShardTree.Split(seedOf(parent).low()));
    }
    return new ShardTree(splits, false);
  }

  private Digest seedOf(int shard) {
    String cut =
        "%s %s %s".formatted(new ShardId(part.partition(), shard), part.version(), part.drops());
    return Digest.of(List.of(cut.getBytes(UTF_8)));
  }

  /// Builds each shard's [PartitionImage] in turn, and sends what its receiver lacks of that.
  ///
  /// @param meter is told of the drops as they are read
  void sendImages(Path scratch, LongConsumer meter, IntFunction<ImageChunk.Receiver> receivers)
      throws IOException, InterruptedException {
    ShardTree tree = tree();
    List<Load> loads = loads();
    var lineages = new HashMap<>(Map.of(ShardTree.ROOT, ShardState.NO_ANCESTORS));
    try (BufferedReader rows =
        Files.newBufferedReader(BackupManifest.fileOf(directory, part.partition()))) {
      var _ = rows.readLine();
      for (BackupManifest.Shard shard : part.allShards()) {
        var id = new ShardId(part.partition(), shard.shard());
        long lineage = Objects.requireNonNull(lineages.get(id.number()));
        try (var builder =
            new ImageBuilder(
                id, layout.space(), part.loadWith(shard.drops()), seedOf(id.number()), scratch)) {
          addDrops(builder, part.loadWith(shard.drops()), rows, meter);
          if (part.hasIds()) {
            addReceipts(builder, BackupManifest.receiptsOf(directory, id));
          }
          if (shard.erasuresSha256() != null) {
            addReceipts(builder, BackupManifest.erasuresOf(directory, id));
          }
          for (Load load : loads) {
            if (part.isSplit()) {
              builder.addShareOf(load);
            } else {
              builder.addLoad(load);
            }
          }
          Optional<ShardTree.Split> split =
              Optional.ofNullable(tree.splitByParent().get(id.number()));
          if (split.isPresent() && formatLevel >= FormatLevels.RELEASE_0_5) {
            builder.noteChildren();
          }
          try (PartitionImage image = builder.finish(lineage, split)) {
            image
                .shardState()
                .seal()
                .ifPresent(seal ->
                    ShardTree.childrenOf(id.number())
                        .forEach(child -> lineages.put(child, seal.extend(lineage))));
            image.sendTo(receivers.apply(id.number()));
          }
        }
      }
    }
  }

  List<Load> loads() throws IOException {
    if (!part.hasIds()) {
      return List.of();
    }
    try (Stream<String> lines = Files.lines(BackupManifest.loadsOf(directory, part.partition()))) {
      return lines.map(line -> LoadJson.read(JsonMapper.shared().readTree(line))).toList();
    }
  }

  private void addDrops(
      ImageBuilder builder, LoadManifest restore, BufferedReader rows, LongConsumer meter)
      throws IOException {
    for (int index = 0; index < restore.batches(); index++) {
      builder.addDrops(layout.read(rows, restore.rowsOfBatch(index)));
      meter.accept(restore.rowsOfBatch(index));
    }
  }

  private static void addReceipts(ImageBuilder builder, Path file)
      throws IOException, InterruptedException {
    try (InputStream in = Files.newInputStream(file)) {
      int pageBytes = BackupReceipt.MAX_PER_PAGE * BackupReceipt.BYTES;
      for (byte[] page = in.readNBytes(pageBytes);
          page.length > 0;
          page = in.readNBytes(pageBytes)) {
        builder.addReceipts(BackupReceipt.decode(ByteBuffer.wrap(page)));
      }
    }
  }
}
