package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.partition.PartitionReply.Kind;
import depot.formats.DropBinary;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Takes back a batch that is of no load. If there is none, it may still be on its way, so a
/// *tombstone* takes its id: a batch of no drops, which no client can send. The log saves whichever
/// of the two comes first.
record PlainRetraction(BatchRouter batches, Space space, int partition, Duration timeout) {
  /// The answer's version is 0 if the batch was never saved.
  PartitionReply submit(Batch batch, boolean dryRun) throws InterruptedException {
    PartitionReply reply = retract(batch, dryRun);
    boolean absent = reply.kind() == Kind.DONE && reply.version() == 0;
    // The conflict may be with a tombstone. Sending that again tells, and changes nothing.
    if (reply.kind() != Kind.CONFLICT && (dryRun || !absent)) {
      return reply;
    }
    PartitionReply tombstone =
        batches.save(partition, tombstoneOf(batch), Optional.empty(), timeout);
    if (tombstone.kind() == Kind.DONE) {
      return PartitionReply.of(List.of());
    } else if (tombstone.kind() != Kind.CONFLICT && tombstone.kind() != Kind.FORGOTTEN) {
      return tombstone;
    }
    return absent ? retract(batch, false) : reply;
  }

  private PartitionReply retract(Batch batch, boolean dryRun) throws InterruptedException {
    return batches.retract(
        partition, batch, Optional.empty(), dryRun, ExpectedRevision.NONE, timeout);
  }

  private Batch tombstoneOf(Batch batch) {
    List<byte[]> blocks = List.of(DropBinary.encode(Drops.of(Points.of(space))));
    return new Batch(new BatchKey(batch.key().id(), Digest.of(blocks)), 0, blocks);
  }
}
