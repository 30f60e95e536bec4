package depot.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/// A command on a group's [FenceRecord]. Each is safe however late or often it is applied.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
public sealed interface FenceCommand {
  FenceRecord applyTo(FenceRecord record);

  @JsonTypeName("read")
  record Read() implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record;
    }
  }

  /// A replica starts, and may have forgotten a promise. The new epoch voids every command that
  /// relies on that promise and is still on its way.
  @JsonTypeName("start")
  record Start() implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.next(record.fence());
    }
  }

  /// The same as [Start], from format level 4. It also records the process, for the sake of a peer
  /// that the start does not wait for: beside a fence, or before the founding.
  @JsonTypeName("start-as")
  record StartAs(String node, ProcessStart start) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.next(record.fence()).withStarts(Map.of(node, start));
    }
  }

  /// Both holders have promised at `epoch`, and have committed an entry since.
  ///
  /// @param starts the members'. A holder that is emptied asks only the other, and must not take an
  ///   earlier process for that. Absent before format level 4
  @JsonTypeName("set")
  record SetFence(
      long epoch,
      FenceRecord.Fence fence,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Map<String, ProcessStart>> starts)
      implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.epoch() == epoch && !record.adopted()
          ? record.next(Optional.of(fence)).withStarts(starts.orElse(Map.of()))
          : record;
    }
  }

  /// Removes any fence, and lets the promises up to `epoch` end. That epoch is beyond the record's
  /// only if the registry has lost data.
  @JsonTypeName("lift")
  record Lift(long epoch) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.epoch() <= epoch
          ? new FenceRecord(
              epoch + 1, Optional.empty(), record.rebuild(), record.starts(), record.witness())
          : record;
    }
  }

  /// A holder of the fence at `epoch` has stopped, and two new members have copies of its log.
  @JsonTypeName("rebuild")
  record SetRebuild(long epoch, FenceRecord.Rebuild rebuild) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.epoch() == epoch
          ? new FenceRecord(
              epoch + 1, Optional.empty(), Optional.of(rebuild), record.starts(), record.witness())
          : record;
    }
  }

  /// A candidate has a majority, and asks the witness to stand in for the other members.
  @JsonTypeName("vote")
  record Vote(long term, long lastTerm, long lastIndex) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      WitnessRecord witness = record.witness().orElse(WitnessRecord.FIRST);
      return witness.isReachedBy(lastTerm, lastIndex) ? record.with(witness.inTerm(term)) : record;
    }

    public boolean isGrantedBy(WitnessRecord witness) {
      return witness.term() == term && witness.isReachedBy(lastTerm, lastIndex);
    }
  }

  /// Commits an entry that its term's leader and another member have synced. It has no effect if
  /// one of them has started again since, and so may have forgotten the entry.
  ///
  /// @param holders their starts
  /// @param serial orders the leader's marks, of which the latest says who is omitted. A follower's
  ///   is 0, and changes nothing about that
  /// @param adopts whether every member has said that it has switched
  @JsonTypeName("mark")
  record Mark(
      long term,
      long index,
      SortedMap<String, ProcessStart> holders,
      long serial,
      Optional<String> omitted,
      boolean adopts)
      implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      WitnessRecord witness = record.witness().orElse(WitnessRecord.FIRST);
      if (term < witness.term()
          || holders.entrySet().stream()
              .anyMatch(it -> record.knowsReplacementOf(it.getKey(), it.getValue()))) {
        return record;
      }
      return (adopts && !witness.adopted() ? record.next(Optional.empty()) : record)
          .with(witness.after(this));
    }
  }

  /// The same as [SetRebuild], for an adopted group. The former members can then neither elect nor
  /// commit, since they would need the survivor or the witness.
  @JsonTypeName("seal")
  record Seal(long epoch, String survivor, FenceRecord.Rebuild rebuild) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      boolean sound =
          record.epoch() == epoch
              && record
                  .witness()
                  .filter(it ->
                      it.term() < rebuild.term()
                          && it.vouchesFor(survivor, rebuild.lastTerm(), rebuild.lastIndex()))
                  .isPresent();
      var sealed =
          new WitnessRecord(
              true, rebuild.term(), 0, rebuild.term(), rebuild.endIndex(), Optional.empty());
      return sound ? new SetRebuild(epoch, rebuild).applyTo(record).with(sealed) : record;
    }
  }

  /// Takes a log for the whole of the group's, since every member that may have more is declared
  /// lost.
  @JsonTypeName("give-up")
  record GiveUp(WitnessRecord seen, long lastTerm, long lastIndex) implements FenceCommand {
    @Override
    public FenceRecord applyTo(FenceRecord record) {
      return record.witness().equals(Optional.of(seen))
          ? record.with(
              new WitnessRecord(
                  seen.adopted(),
                  Math.max(seen.term(), lastTerm) + 1,
                  0,
                  lastTerm,
                  lastIndex,
                  Optional.empty()))
          : record;
    }
  }
}
