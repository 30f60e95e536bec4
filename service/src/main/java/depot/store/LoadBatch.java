package depot.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.load.LoadManifest;
import java.nio.ByteBuffer;
import java.util.List;

/// A batch's place in a load.
///
/// @param rows those of the whole batch, which may arrive in parts
/// @param sender any name that the client chose for itself, or empty
public record LoadBatch(String loadId, int index, int rows, String sender) {
  /// No UTF-8 text begins so, which keeps these ids apart from those that clients choose.
  private static final byte[] ID_PREFIX = {(byte) 0xFF};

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
    byte[] number = ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    return Digest.of(List.of(ID_PREFIX, number, loadId.getBytes(UTF_8)));
  }
}
