package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.partition.PartitionReply.Kind;
import depot.formats.DropBinary;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.Tombstone;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Takes back a batch that is of no load. If there is none, it may still be on its way, so a
/// [Tombstone] takes its id. The log saves whichever of the two comes first.
record PlainRetraction(BatchRouter batches, Space space, int partition, Duration timeout) {
  /// The answer's version is 0 if the batch was never saved.
  PartitionReply submit(Batch batch, boolean dryRun) throws InterruptedException {
    PartitionReply reply = retract(batch, dryRun);
    if (dryRun || reply.kind() != Kind.DONE || reply.version() > 0) {
      return reply;
    }
    PartitionReply tombstone =
        batches.save(partition, tombstoneOf(batch), Optional.empty(), timeout);
    return switch (tombstone.kind()) {
      case DONE -> PartitionReply.of(List.of());
      case CONFLICT, FORGOTTEN -> retract(batch, false);
      default -> tombstone;
    };
  }

  private PartitionReply retract(Batch batch, boolean dryRun) throws InterruptedException {
    return batches.retract(
        partition, batch, Optional.empty(), dryRun, ExpectedRevision.NONE, timeout);
  }

  private Batch tombstoneOf(Batch batch) {
    List<byte[]> blocks = List.of(DropBinary.encode(Drops.of(Points.of(space))));
    return new Batch(Tombstone.keyOf(batch.key().id()), 0, blocks);
  }
}
