package depot.cluster.archive;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.Marks;
import depot.cluster.partition.Marks.Mark;
import depot.cluster.partition.PartitionHost;
import depot.plan.Coverage;
import depot.runtime.Timing;
import depot.store.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// An operator's changes to the [PartitionRecords]: accepting losses, and beginning and ending
/// restores. Each is safe to repeat, and needs format level 5.
public record RecordAdministration(RecordCheck records, PartitionHost partitions) {
  private static final Logger log = LoggerFactory.getLogger(RecordAdministration.class);

  public static final String ABANDONED =
      "a restore into this cluster was abandoned, so none can go on; restore into a new cluster";

  /// A restore cannot be abandoned in the way that was asked for.
  public static final class AbandonRefusedException extends RuntimeException {
    AbandonRefusedException(String reason) {
      super(reason);
    }
  }

  /// A shard took batches again that its descendant has, while it lacked its seal.
  public static final class SavedTwiceException extends RuntimeException {
    SavedTwiceException(String reason) {
      super(reason);
    }
  }

  /// Takes some partitions as they stand, and returns those of them that had lost changes.
  ///
  /// Each such shard first skips past its newest mark, since no version falls from plan to plan. It
  /// also disowns the lost versions that are known, whose numbers now stand for other drops.
  public SortedSet<Integer> acceptLosses(Set<Integer> accepted, ExpectedRevision expected)
      throws ArchiveUnavailableException, InterruptedException {
    Comparison found = records.surveyLosses(new TreeSet<>(accepted));
    requireAnswers(found, accepted);
    SortedSet<Integer> lost = found.lacking().partitions();
    if (lost.isEmpty()) {
      return lost;
    }
    Marks recorded = found.records().marks();
    expected.require(
        revisionOf(recorded.restrictedTo(lost).plus(found.lacking().outside(recorded.shards()))),
        false);
    var repair = new LineageRepair(records, partitions);
    for (int partition : lost) {
      repair.run(partition);
    }
    Marks gone = records.ofShardsThatAreGone(found.lacking());
    Marks lacking = found.lacking().outside(gone.shards());
    Marks disowned = records.lostVersions(lacking);

    List<Optional<Coverage>> skipped =
        BoundedFanOut.map(
            List.copyOf(lacking.shards()),
            shard ->
                skipPast(
                    recorded.plus(lacking).restrictedToShards(Set.of(shard)).list().getLast(),
                    disowned.restrictedToShards(Set.of(shard))));
    var marks = new ArrayList<Mark>();
    for (Optional<Coverage> pinned : skipped) {
      marks.addAll(Marks.of(pinned.orElseThrow(() -> unavailable("a partition"))).list());
    }
    var accept = new RecordCommand.AcceptLoss(found.records().serial(), new Marks(marks));
    var _ = records.submit(accept, Timing.CLIENT_COMMIT);
    acceptLateNotes(recorded, marks);
    if (!gone.list().isEmpty()) {
      long seen = records.read(Timing.CLIENT_COMMIT).serial();
      var _ = records.submit(new RecordCommand.ForgetShards(seen, gone), Timing.CLIENT_COMMIT);
    }
    log.warn("An operator has accepted the loss of changes in partitions {}", lost);
    return lost;
  }

  /// A comparison that was under way may have noted the same loss again since the survey. None can
  /// once an acceptance has committed.
  ///
  /// @param seen the marks that were accepted
  private void acceptLateNotes(Marks seen, List<Mark> reached) throws ArchiveUnavailableException {
    PartitionRecords.Snapshot now = records.read(Timing.CLIENT_COMMIT);
    var again = new ArrayList<Mark>();
    for (Mark mark : reached) {
      List<Mark> left =
          now.marks().restrictedToShards(Set.of(mark.shard())).list().stream()
              .filter(it -> it.version() <= mark.version() && !it.equals(mark))
              .toList();
      if (!left.isEmpty() && seen.list().containsAll(left)) {
        again.add(mark);
      }
    }
    if (!again.isEmpty()) {
      var _ =
          records.submit(
              new RecordCommand.AcceptLoss(now.serial(), new Marks(again)), Timing.CLIENT_COMMIT);
    }
  }

  /// A loss is named by its partitions' marks, which stay until it is accepted. The result is never
  /// 0, and fits a double.
  private static long revisionOf(Marks marks) {
    return 1 + (Digest.of(List.of(marks.encode())).high() >>> 12);
  }

  private Optional<Coverage> skipPast(Mark mark, Marks disowned) {
    try {
      boolean done = true;
      for (Mark each : disowned.list()) {
        done =
            done && partitions.leaders().disown(each.shard(), each.version(), Timing.CLIENT_COMMIT);
      }
      done =
          done
              && partitions
                  .leaders()
                  .skipTo(mark.shard(), mark.version() + 1, Timing.CLIENT_COMMIT);
      return done ? partitions.pin(mark.shard(), Timing.CLIENT_COMMIT) : Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /// From now on these partitions are missing, each until its restore [ends][#finishRestore]. It
  /// also skips ids.
  ///
  /// @return false, and nothing is done, if a restore of one of them was abandoned
  public boolean beginRestore(List<Integer> restored) throws ArchiveUnavailableException {
    if (!markRestoring(restored)) {
      return false;
    }
    // A late copy finds the restore finished.
    if (restored.isEmpty() || records.isRestoring()) {
      skipIds();
    }
    return true;
  }

  /// The same, but the ids stay as they are, for the backup's plans to take theirs.
  public boolean markRestoring(List<Integer> restored) throws ArchiveUnavailableException {
    // This finishes no partition. It raises the serial, and so voids a late abandonment.
    var _ = records.submit(new RecordCommand.FinishRestore(Marks.NONE), Timing.CLIENT_COMMIT);
    return Collections.disjoint(
        records.submit(new RecordCommand.BeginRestore(restored), Timing.CLIENT_COMMIT).abandoned(),
        Set.copyOf(restored));
  }

  /// From now on, plans and sites get no id that a backup's cluster has issued.
  private void skipIds() throws ArchiveUnavailableException {
    records.chain().skipIdsOfLostClusters(0);
  }

  /// Whether a restore of a partition has [begun][#beginRestore], and not ended.
  public boolean awaitsRestore(int partition) throws ArchiveUnavailableException {
    return records
        .submit(new RecordCommand.Read(partition), Timing.CLIENT_COMMIT)
        .restoring()
        .contains(partition);
  }

  /// Call it once the partition has closed its restore.
  ///
  /// @return false if that was abandoned
  public boolean finishRestore(int partition) throws ArchiveUnavailableException {
    Coverage pinned =
        records
            .pinPartition(partition, Timing.CLIENT_COMMIT)
            .orElseThrow(() -> unavailable("partition " + partition))
            .coverage();
    var finish = new RecordCommand.FinishRestore(Marks.of(pinned));
    return !records.submit(finish, Timing.CLIENT_COMMIT).abandoned().contains(partition);
  }

  /// Lets the partitions that a restore has not finished take batches, and returns them. They have
  /// lost changes, so they stay missing until that is [accepted][#acceptLosses].
  ///
  /// The catalog hears first, so that the closed loads are never taken for finished ones. It needs
  /// format level 7.
  ///
  /// @param savedDrops how many of their drops the operator has copied, since those are deleted
  public SortedSet<Integer> abandonRestore(ExpectedRevision expected, long savedDrops)
      throws ArchiveUnavailableException, InterruptedException {
    Comparison found = records.survey(records.partitions(_ -> true), Timing.CLIENT_COMMIT);
    SortedSet<Integer> unfinished = found.restoring();
    requireAnswers(found, unfinished);
    if (unfinished.isEmpty()) {
      return unfinished;
    }
    expected.require(1 + found.records().serial());
    var abandonment = new RestoreAbandonment(records, partitions, found);
    if (abandonment.restoredDrops() > savedDrops) {
      throw new AbandonRefusedException(
          "the unfinished partitions have %s drops without their batch ids, which may be the last copy; nothing was changed. Add --save-to DIR, with the cluster's secret as the token (over HTTP, export them and give their number as savedDrops)"
              .formatted(abandonment.restoredDrops()));
    }
    skipIds();
    // No further plan can be restored now. Accepting the loss skips past those that have been.
    Marks losses =
        new Marks(unfinished.stream().map(Mark::ofAbandonedRestore).toList())
            .plus(records.versionsInPlans(unfinished));
    var _ = records.submit(RecordCommand.AcceptLoss.adding(losses), Timing.CLIENT_COMMIT);
    var _ =
        records.submit(
            new RecordCommand.AbandonRestore(List.copyOf(unfinished)), Timing.CLIENT_COMMIT);
    abandonment.close();
    log.warn("An operator has abandoned the restore of partitions {}", unfinished);
    return unfinished;
  }

  static void requireAnswers(Comparison found, Set<Integer> asked)
      throws ArchiveUnavailableException {
    var silent = new TreeSet<>(asked);
    silent.removeAll(found.compared().partitions());
    if (!silent.isEmpty()) {
      throw unavailable("partition " + silent.first());
    }
  }

  static ArchiveUnavailableException unavailable(String partition) {
    return new ArchiveUnavailableException(
        "%s is unavailable. See 'depot status'; it is safe to ask again".formatted(partition));
  }
}
