package depot.cluster.tree;

import java.util.List;
import java.util.function.Predicate;

/// How much of the data a planner can reach, by the latest round of its [CutOffDetector].
///
/// @param unreached the partitions that other nodes can pin, and this one cannot
/// @param down while there are any of those, the partitions that neither can pin
/// @param isolated it has lately lacked a partition and hears no other planner, so the fault may be
///   its own
public record Reach(List<Integer> unreached, List<Integer> down, boolean isolated) {
  /// Nothing suggests that another planner would reach more.
  public static final Reach FULL = new Reach(List.of(), List.of(), false);

  public Reach {
    unreached = unreached.stream().sorted().toList();
    down = down.stream().sorted().toList();
  }

  /// Whether the planner is known to be cut off from a partition that is up.
  public boolean isCutOff() {
    return !unreached.isEmpty();
  }

  /// Whether questions should go to another planner, if there is one.
  public boolean isImpaired() {
    return isCutOff() || isolated;
  }

  /// The same, for a question that needs only some of the partitions.
  public Reach within(Predicate<Integer> needed) {
    return new Reach(
        unreached.stream().filter(needed).toList(),
        down.stream().filter(needed).toList(),
        isolated);
  }

  /// What is wrong with a planner that is [cut off][#isCutOff], and what to do.
  public String complaint(String planner) {
    return ("planner %s cannot reach partitions %s, which other nodes can. Check its connections to"
            + " the API ports of their nodes")
        .formatted(planner, unreached);
  }
}
