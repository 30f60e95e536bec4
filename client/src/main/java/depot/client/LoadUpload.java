package depot.client;

import depot.geometry.Drops;
import depot.load.Load;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Cuts the rows of one load into its batches, and sends each as it fills. It takes the rows in
/// order, from one thread at a time.
public final class LoadUpload {
  /// Saves or retracts one batch, on a thread of its own.
  public interface Sender {
    BatchAcknowledgment send(Load load, int index, Drops drops) throws IOException;
  }

  private final Load load;
  private final Sender sender;
  private final BatchUploader uploader;
  private Drops.@Nullable Builder batch;
  private int index;

  public LoadUpload(Load load, Sender sender, BatchUploader uploader) {
    this.load = load;
    this.sender = sender;
    this.uploader = uploader;
  }

  /// Waits while too many batches are in flight.
  public void add(Drops rows) throws IOException {
    for (Drops single : rows.singly()) {
      for (int from = 0; from < single.size(); ) {
        if (isFinished()) {
          throw new IllegalStateException("more rows than in the manifest of " + load);
        }
        int wanted = load.manifest().rowsOfBatch(index);
        Drops.Builder filling = batch == null ? new Drops.Builder(rows.space(), wanted) : batch;
        batch = filling;
        int to = Math.min(single.size(), from + wanted - filling.size());
        if (filling.add(single, from, to).size() == wanted) {
          send(filling.build());
        }
        from = to;
      }
    }
  }

  /// Whether every batch has been passed to the uploader.
  public boolean isFinished() {
    return index == load.manifest().batches();
  }

  private void send(Drops full) throws IOException {
    int number = index++;
    batch = null;
    uploader.add(() -> sender.send(load, number, full));
  }
}
