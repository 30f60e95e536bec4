package depot.raft;

import java.util.List;
import java.util.stream.Stream;

/// One start of a node's process, as its peers tell it from other starts under that name.
///
/// @param number higher than that of every start that the process has heard of
/// @param process drawn at random
/// @param predecessors a few of the processes that it has replaced. Each of them is certain to have
///   been running before this start took its number
public record ProcessStart(long number, long process, List<Long> predecessors) {
  private static final int MAX_PREDECESSORS = 6;

  public ProcessStart {
    predecessors = List.copyOf(predecessors);
  }

  /// This process, under the next number after another's.
  public ProcessStart after(ProcessStart other) {
    return after(other, List.of());
  }

  /// The same, for the start that the disk has recorded. That process has ended, unless the disk is
  /// a copy. So the first place stays with the last one that a peer named, which may only be
  /// paused, and the second with the last one from which the disk may have been copied.
  ///
  /// @param inSamePlace whether that start had the same address and directory as this one
  public ProcessStart afterRestartOf(ProcessStart recorded, boolean inSamePlace) {
    return after(recorded, recorded.predecessors.stream().limit(inSamePlace ? 2 : 1).toList());
  }

  private ProcessStart after(ProcessStart other, List<Long> first) {
    List<Long> replaced =
        Stream.of(first, List.of(other.process), predecessors, other.predecessors)
            .flatMap(List::stream)
            .distinct()
            .limit(MAX_PREDECESSORS)
            .toList();
    return new ProcessStart(other.number + 1, process, replaced);
  }

  /// Of two starts with the same number, the one that was heard of first is kept.
  public ProcessStart orLater(ProcessStart other) {
    return other.number > number ? other : this;
  }
}
