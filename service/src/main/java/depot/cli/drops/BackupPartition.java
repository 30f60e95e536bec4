package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cli.common.BackupRows;
import depot.formats.LoadJson;
import depot.load.Load;
import depot.load.LoadManifest;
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
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// One partition's files in a backup, which have passed [BackupManifest#requireIntact].
record BackupPartition(Path directory, BackupManifest.Part part, BackupRows layout) {
  /// Builds its [PartitionImage], and sends what the receiver lacks of that.
  ///
  /// @param meter is told of the drops as they are read
  void sendImage(Path scratch, LongConsumer meter, ImageChunk.Receiver receiver)
      throws IOException, InterruptedException {
    int partition = part.partition();
    String cut = "%s %s %s".formatted(partition, part.version(), part.drops());
    Digest seed = Digest.of(List.of(cut.getBytes(UTF_8)));
    try (var builder = new ImageBuilder(partition, layout.space(), part.load(), seed, scratch)) {
      addDrops(builder, meter);
      if (part.hasIds()) {
        addReceipts(builder, BackupManifest.receiptsOf(directory, partition));
      }
      if (part.erasuresSha256() != null) {
        addReceipts(builder, BackupManifest.erasuresOf(directory, partition));
      }
      for (Load load : loads()) {
        builder.addLoad(load);
      }
      try (PartitionImage image = builder.finish()) {
        image.sendTo(receiver);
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

  private void addDrops(ImageBuilder builder, LongConsumer meter) throws IOException {
    LoadManifest restore = part.load();
    try (BufferedReader rows =
        Files.newBufferedReader(BackupManifest.fileOf(directory, part.partition()))) {
      var _ = rows.readLine();
      for (int index = 0; index < restore.batches(); index++) {
        builder.addDrops(layout.read(rows, restore.rowsOfBatch(index)));
        meter.accept(restore.rowsOfBatch(index));
      }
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
