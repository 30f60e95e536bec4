package depot.cli.nodes;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import depot.cli.common.BackupRows;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.load.Load;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.atomic.LongAdder;

/// The drops that a restore of release 0.3.0 or before has left in unfinished partitions. They may
/// be the last copy.
final class RestoredDrops {
  private RestoredDrops() {}

  /// Writes them to `17.csv` and so on, with the columns `weight` and `date`, and returns their
  /// number once they are synced. It replaces no file.
  static long save(ClusterConnection connection, Path directory) throws IOException {
    var client = new PartitionClient(connection);
    var layout = new BackupRows(client.shape().space(), true, true);
    var drops = new LongAdder();
    DurableFiles.createPrivately(directory.toAbsolutePath());
    if (!DurableFiles.list(directory).isEmpty()) {
      throw new IllegalArgumentException(directory + " is not empty; give --save-to a new one");
    }
    for (Load load : new LoadClient(connection).listOpen(OptionalInt.empty())) {
      if (!load.manifest().restore() || load.savedRows() == 0) {
        continue;
      }
      int partition = load.partition();
      Path file = directory.resolve(partition + ".csv");
      try (Writer rows = Files.newBufferedWriter(file, CREATE_NEW)) {
        rows.write(layout.header() + "\n");
        client.export(
            partition,
            client.version(partition, 0).currentVersion(),
            page -> {
              try {
                layout.write(page, rows);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              drops.add(page.drops());
            });
      }
      DurableFiles.sync(file);
    }
    DurableFiles.sync(directory);
    return drops.sum();
  }
}
