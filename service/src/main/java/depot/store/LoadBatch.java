package depot.store;

import depot.load.LoadManifest;
import java.util.List;

/// A batch's place in a load.
///
/// @param rows those of the whole batch, which may arrive in parts
/// @param sender any name that the client chose for itself, or empty
public record LoadBatch(String loadId, int index, int rows, String sender) {
  public LoadBatch {
    LoadManifest.requireValidId(loadId);
    if (index < 0 || rows < 1 || !sender.matches("[\\w-]{0,64}")) {
      throw new IllegalArgumentException(
          "a load's batch has an index from 0, at least one row, and a sender of up to 64 letters, digits, '_' or '-'");
    }
  }

  public Digest batchId() {
    return batchId(loadId, index);
  }

  /// The receipts thus record exactly which batches of a load are saved, with their contents'
  /// hashes.
  public static Digest batchId(String loadId, int index) {
    return Digest.of(List.of(LoadManifest.receiptIdOf(loadId, index)));
  }
}
