package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import depot.cluster.partition.Marks;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What can be done to the [PartitionRecords]. Each may be applied twice without harm. They are
/// stored in the catalog's log, inside a [PlanChainCommand.OnRecords].
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
sealed interface RecordCommand {
  /// Returns the marks of one partition, or of all.
  @JsonTypeName("read")
  record Read(@Nullable Integer partition) implements RecordCommand {}

  /// Records versions that descend from their partitions' marks, in place of those.
  ///
  /// @param seenSerial of the records that they were compared with
  @JsonTypeName("advance")
  record Advance(long seenSerial, Marks marks) implements RecordCommand {
    public Advance {
      Objects.requireNonNull(marks, "marks");
    }
  }

  /// The same for versions that do not descend from them, at an operator's word.
  @JsonTypeName("accept-loss")
  record AcceptLoss(long seenSerial, Marks marks) implements RecordCommand {
    public AcceptLoss {
      Objects.requireNonNull(marks, "marks");
    }

    /// One that has seen no mark accepts nothing. It adds its own, and voids every comparison that
    /// was made without it, so that no plan which is under way passes for complete.
    static AcceptLoss adding(Marks lost) {
      return new AcceptLoss(0, lost);
    }
  }

  /// Accepts the loss of whole shards, which their partitions no longer have. A shard that has got
  /// a mark since is left alone.
  @JsonTypeName("forget-shards")
  record ForgetShards(long seenSerial, Marks marks) implements RecordCommand {
    public ForgetShards {
      Objects.requireNonNull(marks, "marks");
    }
  }

  /// Lists the partitions that a restore is about to fill, but for those that it has finished. Has
  /// no effect if a restore of one of them was abandoned.
  @JsonTypeName("begin-restore")
  record BeginRestore(List<Integer> partitions) implements RecordCommand {
    public BeginRestore {
      partitions = List.copyOf(partitions);
    }
  }

  /// Takes partitions off that list, and records the versions that hold all of their backups.
  @JsonTypeName("finish-restore")
  record FinishRestore(Marks marks) implements RecordCommand {
    public FinishRestore {
      Objects.requireNonNull(marks, "marks");
    }
  }

  /// Takes partitions off that list for good, at an operator's word.
  @JsonTypeName("abandon-restore")
  record AbandonRestore(List<Integer> partitions) implements RecordCommand {
    public AbandonRestore {
      partitions = List.copyOf(partitions);
    }
  }
}
