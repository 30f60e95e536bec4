package depot.cluster.backup;

import depot.store.BackupReceipt;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;

/// The erasures and expiries that came after a [StoredPartition], and took no drop. A restore adds
/// their receipts: without those they would take later drops, if they were sent again. From format
/// level 6.
///
/// @param version with `digest`, the later image up to which these are all the removals
/// @param manifest of that image
/// @param receipts in base 64
record EmptyRemovals(long version, long digest, StoredFile manifest, String receipts) {
  /// Those of all partitions are in a backup's contents, which are read whole.
  static final int MAX_RECEIPTS = 256;

  static EmptyRemovals upTo(StoredPartition later, List<BackupReceipt> receipts) {
    return new EmptyRemovals(
        later.version(),
        later.digest(),
        later.manifest(),
        Base64.getEncoder().encodeToString(BackupReceipt.encode(receipts)));
  }

  List<BackupReceipt> decode() {
    return BackupReceipt.decode(ByteBuffer.wrap(Base64.getDecoder().decode(receipts)));
  }
}
