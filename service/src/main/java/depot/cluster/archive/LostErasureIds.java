package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.store.RestoreGap;
import java.util.List;
import java.util.SortedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Only partition 0 knows which erasures came before the others were added. If its restore is
/// abandoned, each of those that has drops gets a [note][RestoreGap#ERASURE_IDS].
public final class LostErasureIds {
  private static final Logger log = LoggerFactory.getLogger(LostErasureIds.class);

  private final RecordCheck records;
  private final PartitionHost partitions;
  private volatile boolean migrated;

  public LostErasureIds(RecordCheck records, PartitionHost partitions) {
    this.records = records;
    this.partitions = partitions;
  }

  /// Makes the notes for an abandonment by release 0.2.0, which made none. Once it has succeeded,
  /// it does nothing.
  public void migrate() throws ArchiveUnavailableException, InterruptedException {
    if (!migrated && records.read(Timing.CLIENT_COMMIT).abandoned().contains(0) && !isMarked()) {
      noteInOthers();
      mark();
      log.info("An abandoned restore had lost the ids of earlier erasures; that is now noted");
    }
    migrated = true;
  }

  void noteInOthers() throws ArchiveUnavailableException, InterruptedException {
    SortedSet<Integer> others = records.partitions(it -> it > 0);
    Comparison now = records.survey(others, Timing.CLIENT_COMMIT);
    RecordAdministration.requireAnswers(now, others);
    for (int other : others) {
      if (now.compared().entriesOf(other).stream().anyMatch(shard -> shard.drops() > 0)) {
        note(other, RestoreGap.ERASURE_IDS);
      }
    }
  }

  /// Partitions that get their first drops after this need no note.
  void mark() throws ArchiveUnavailableException, InterruptedException {
    note(0, RestoreGap.ERASURE_SCOPES);
  }

  private boolean isMarked() throws ArchiveUnavailableException, InterruptedException {
    return done(
                0,
                partitions
                    .images()
                    .findNote(ShardId.root(0), RestoreGap.ERASURE_SCOPES, Timing.CLIENT_COMMIT))
            .drops()
        > 0;
  }

  private void note(int partition, RestoreGap gap)
      throws ArchiveUnavailableException, InterruptedException {
    var _ =
        done(
            partition,
            partitions.images().note(ShardId.root(partition), List.of(gap), Timing.CLIENT_COMMIT));
  }

  private static PartitionReply done(int partition, PartitionReply reply)
      throws ArchiveUnavailableException {
    if (reply.kind() != PartitionReply.Kind.DONE) {
      throw RecordAdministration.unavailable("partition " + partition);
    }
    return reply;
  }
}
