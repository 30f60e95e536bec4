package depot.cli.drops;

import depot.client.BatchAcknowledgment;
import depot.client.BatchUploader;
import depot.geometry.Points;
import depot.load.Load;
import java.io.IOException;

/// Cuts the rows of one load into its batches, and sends each as it fills. It takes the rows in
/// order, from one thread at a time.
final class LoadUpload {
  /// Saves or retracts one batch, on a thread of its own.
  interface Sender {
    BatchAcknowledgment send(Load load, int index, Points drops) throws IOException;
  }

  private final Load load;
  private final Sender sender;
  private final BatchUploader uploader;
  private double[] batch = new double[0];
  private int filled;
  private int index;

  LoadUpload(Load load, Sender sender, BatchUploader uploader) {
    this.load = load;
    this.sender = sender;
    this.uploader = uploader;
  }

  /// Waits while too many batches are in flight.
  void add(Points rows) throws IOException {
    double[] coordinates = rows.coordinates();
    for (int taken = 0; taken < coordinates.length; ) {
      if (isFinished()) {
        throw new IllegalStateException("more rows than in the manifest of " + load);
      }
      if (filled == 0) {
        batch = new double[load.manifest().rowsOfBatch(index) * rows.space().axes()];
      }
      int length = Math.min(coordinates.length - taken, batch.length - filled);
      System.arraycopy(coordinates, taken, batch, filled, length);
      taken += length;
      filled += length;
      if (filled == batch.length) {
        send(new Points(rows.space(), batch));
      }
    }
  }

  /// Whether every batch has been passed to the uploader.
  boolean isFinished() {
    return index == load.manifest().batches();
  }

  private void send(Points full) throws IOException {
    int number = index++;
    batch = new double[0];
    filled = 0;
    uploader.add(() -> sender.send(load, number, full));
  }
}
