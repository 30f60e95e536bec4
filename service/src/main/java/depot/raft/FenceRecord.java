package depot.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// What the [FenceRegistry] knows of one group.
///
/// @param epoch rises with every change
/// @param fence while it is set, its two holders each have every committed entry
/// @param rebuild the latest. A log that ends before it is of the former members, and must not run
/// @param starts by node, the latest start that was recorded. Absent before format level 4
/// @param witness absent until the group has switched to quorums of three disks, at format level 5
public record FenceRecord(
    long epoch,
    Optional<Fence> fence,
    Optional<Rebuild> rebuild,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<SortedMap<String, ProcessStart>> starts,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<WitnessRecord> witness) {
  public static final FenceRecord FIRST =
      new FenceRecord(0, Optional.empty(), Optional.empty(), Optional.empty());

  /// Of a group that has not switched.
  public FenceRecord(
      long epoch,
      Optional<Fence> fence,
      Optional<Rebuild> rebuild,
      Optional<SortedMap<String, ProcessStart>> starts) {
    this(epoch, fence, rebuild, starts, Optional.empty());
  }

  /// @param peer the member that the other two have promised to ignore
  /// @param holders those two
  public record Fence(String peer, List<String> holders) {
    public Fence {
      holders = List.copyOf(holders);
    }
  }

  /// The group goes on with new members, from the log of its one survivor.
  ///
  /// @param lastTerm with `lastIndex`, where that log ended
  /// @param term later than any in which a former member can have led
  public record Rebuild(long lastTerm, long lastIndex, long term, List<RaftMember> members) {
    public Rebuild {
      members = List.copyOf(members);
    }

    /// The new list of members and an empty command follow that log.
    public long endIndex() {
      return lastIndex + 2;
    }
  }

  public boolean fences(String peer) {
    return fence.filter(it -> it.peer.equals(peer)).isPresent();
  }

  public boolean isHolder(String peer) {
    return fence.filter(it -> it.holders.contains(peer)).isPresent();
  }

  /// From then on the group has no fence.
  public boolean adopted() {
    return witness.filter(WitnessRecord::adopted).isPresent();
  }

  /// Whether a running member whose log ends there has every committed entry.
  public boolean vouchesFor(String member, long lastTerm, long lastIndex) {
    return isHolder(member)
        || witness.filter(it -> it.vouchesFor(member, lastTerm, lastIndex)).isPresent();
  }

  boolean knowsReplacementOf(String node, ProcessStart start) {
    return starts
        .map(all -> all.get(node))
        .filter(it -> it.number() >= start.number() && !it.equals(start))
        .isPresent();
  }

  FenceRecord with(WitnessRecord next) {
    return new FenceRecord(epoch, fence, rebuild, starts, Optional.of(next));
  }

  FenceRecord next(Optional<Fence> nextFence) {
    return new FenceRecord(epoch + 1, nextFence, rebuild, starts, witness);
  }

  FenceRecord withStarts(Map<String, ProcessStart> heard) {
    if (heard.isEmpty()) {
      return this;
    }
    var all = new TreeMap<String, ProcessStart>();
    starts.ifPresent(all::putAll);
    heard.forEach((node, start) -> all.merge(node, start, ProcessStart::orLater));
    return new FenceRecord(epoch, fence, rebuild, Optional.of(all), witness);
  }
}
