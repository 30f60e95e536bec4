package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.partition.Marks;
import depot.cluster.partition.Marks.Mark;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// What the [PlanChain] remembers of each partition, outside that partition's own group: the
/// [Marks] from which its shards must descend, and whether a restore has yet to finish it.
///
/// A mark gives way only to one that was compared with it. Two that were recorded side by side both
/// stay until the next comparison, so no race between plans erases the evidence of a loss. See
/// journal/decisions/partition-records.md.
public final class PartitionRecords {
  /// The records at one place in the catalog's log.
  ///
  /// @param serial rises with each change of the marks
  /// @param restoring the partitions that a restore has yet to finish
  /// @param abandoned those that it never will
  /// @param anyLoss whether a loss was ever recorded or accepted. Release 0.2.0 does not say
  /// @param splits how many the catalog has opened, if any
  public record Snapshot(
      long serial,
      Marks marks,
      List<Integer> restoring,
      List<Integer> abandoned,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean anyLoss,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer splits) {
    /// Stands for records that were not read, as below format level 5.
    static final Snapshot NONE = new Snapshot(-1, Marks.NONE, List.of(), List.of(), null, null);

    Snapshot withMarks(Marks others) {
      return new Snapshot(serial, others, restoring, abandoned, anyLoss, splits);
    }

    Snapshot withSplits(int count) {
      return new Snapshot(serial, marks, restoring, abandoned, anyLoss, count == 0 ? null : count);
    }
  }

  enum RestoreState {
    @JsonProperty("unfinished")
    UNFINISHED,
    @JsonProperty("finished")
    FINISHED,
    @JsonProperty("abandoned")
    ABANDONED
  }

  /// A mark, and the serial of the change that made it.
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Recorded(@JsonFormat(shape = JsonFormat.Shape.ARRAY) Mark mark, long serial) {}

  record Stored(
      long serial, long acceptedSerial, List<Recorded> marks, Map<Integer, RestoreState> restores) {
    Stored {
      marks = List.copyOf(marks);
      restores = new TreeMap<>(Map.copyOf(restores));
    }
  }

  private final SortedMap<ShardId, List<Recorded>> marks = new TreeMap<>();
  private final SortedMap<Integer, RestoreState> restores = new TreeMap<>();
  private long serial;

  /// That of the last loss to be accepted. An earlier comparison may be of the history that is
  /// gone.
  private long acceptedSerial;

  PartitionRecords(@Nullable Stored stored) {
    if (stored != null) {
      serial = stored.serial();
      acceptedSerial = stored.acceptedSerial();
      stored.marks().forEach(it -> marksOf(it.mark().shard()).add(it));
      restores.putAll(stored.restores());
    }
  }

  /// Null while there is nothing to store, as below format level 5.
  @Nullable Stored stored() {
    return serial == 0 && restores.isEmpty()
        ? null
        : new Stored(
            serial,
            acceptedSerial,
            marks.values().stream().flatMap(List::stream).toList(),
            restores);
  }

  /// Whether a restore was ever begun in this cluster.
  boolean anyRestore() {
    return !restores.isEmpty();
  }

  /// Whether a plan may be published.
  ///
  /// @param compared null if its planner did not know that the cluster keeps records
  boolean admits(RecordCommand.@Nullable Advance compared, long[] versions) {
    return (compared == null ? serial == 0 : compared.seenSerial() >= acceptedSerial)
        && inState(RestoreState.UNFINISHED).stream()
            .noneMatch(partition -> partition < versions.length && versions[partition] >= 0);
  }

  /// Only a [RecordCommand.Read] returns marks.
  Snapshot apply(RecordCommand command, VersionFloors floors) {
    switch (command) {
      case RecordCommand.Read(Integer only) -> {
        return snapshot(read(partition -> only == null || only == partition, floors));
      }
      case RecordCommand.Advance advance -> advance(advance);
      case RecordCommand.AcceptLoss(long seenSerial, Marks accepted) -> {
        replace(accepted, seenSerial);
        acceptedSerial = serial;
      }
      case RecordCommand.ForgetShards(long seenSerial, Marks gone) -> {
        for (ShardId shard : gone.shards()) {
          if (marksOf(shard).stream().allMatch(old -> old.serial() <= seenSerial)) {
            marks.remove(shard);
            floors.forget(shard);
          }
        }
        acceptedSerial = ++serial;
      }
      case RecordCommand.BeginRestore(List<Integer> partitions) -> {
        if (partitions.stream().noneMatch(it -> restores.get(it) == RestoreState.ABANDONED)) {
          partitions.forEach(it -> restores.putIfAbsent(it, RestoreState.UNFINISHED));
        }
      }
      case RecordCommand.FinishRestore(Marks restored) -> {
        replace(restored, 0);
        restored.partitions().forEach(it -> endRestore(it, RestoreState.FINISHED));
      }
      case RecordCommand.AbandonRestore(List<Integer> partitions) ->
          partitions.forEach(it -> endRestore(it, RestoreState.ABANDONED));
    }
    return snapshot(Marks.NONE);
  }

  void advance(RecordCommand.Advance advance) {
    if (advance.seenSerial() >= acceptedSerial && !advance.marks().list().isEmpty()) {
      replace(advance.marks(), advance.seenSerial());
    }
  }

  /// A mark that was seen stays if it is ahead of the new one, which then says nothing of it.
  private void replace(Marks newer, long seenSerial) {
    serial++;
    for (Mark mark : newer.list()) {
      List<Recorded> held = marksOf(mark.shard());
      held.removeIf(old ->
          old.mark().equals(mark)
              || (old.serial() <= seenSerial && old.mark().version() <= mark.version()));
      held.add(new Recorded(mark, serial));
    }
  }

  private void endRestore(int partition, RestoreState end) {
    restores.merge(partition, end, (state, _) -> state == RestoreState.UNFINISHED ? end : state);
  }

  /// Plans from before format level 5 have left only their versions.
  private Marks read(IntPredicate wanted, VersionFloors floors) {
    var found = new ArrayList<Mark>();
    marks.values().stream().flatMap(List::stream).map(Recorded::mark).forEach(found::add);
    floors
        .all()
        .forEach((shard, floor) -> {
          if (floor > newestVersionOf(shard)) {
            found.add(new Mark(shard, floor, Mark.ANY_DIGEST));
          }
        });
    return new Marks(found.stream().filter(it -> wanted.test(it.partition())).toList());
  }

  private long newestVersionOf(ShardId shard) {
    return Optional.ofNullable(marks.get(shard)).stream()
        .flatMap(List::stream)
        .mapToLong(it -> it.mark().version())
        .max()
        .orElse(0);
  }

  private Snapshot snapshot(Marks read) {
    return new Snapshot(
        serial,
        read,
        inState(RestoreState.UNFINISHED),
        inState(RestoreState.ABANDONED),
        acceptedSerial > 0,
        null);
  }

  private List<Integer> inState(RestoreState state) {
    return restores.keySet().stream().filter(it -> restores.get(it) == state).toList();
  }

  private List<Recorded> marksOf(ShardId shard) {
    return marks.computeIfAbsent(shard, _ -> new ArrayList<>());
  }
}
