package depot.verify;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Gives drops to their nearest sites without exceeding the count that a plan states for any.
///
/// A tied drop may go to any of its sites, so this is a maximum flow, found by shortest augmenting
/// paths. If every drop is placed and the totals agree, then the plan's counts are those of some
/// way of breaking the ties.
final class TieAssignment {
  /// Some drops that may go to any of `sites`, of which `held[i]` are now with site `sites[i]`.
  private record TiedDrops(List<Integer> sites, long[] held) {}

  /// A step of a path, on which drops of a group move to its site number `to`. They come from its
  /// site number `from`, freeing capacity there for the step before; on the first step they are
  /// new.
  private record Move(TiedDrops group, int from, int to, @Nullable Move before) {
    int site() {
      return group.sites.get(to);
    }
  }

  /// A site's place in the group that is numbered `number`.
  private record Membership(TiedDrops group, int number, int index) {}

  private final long[] spareCapacity;
  private int groups;
  private final Map<Integer, List<Membership>> groupsBySite = new HashMap<>();

  TieAssignment(long[] statedDrops) {
    spareCapacity = statedDrops.clone();
  }

  /// Assigns these drops, and returns whether the sites had capacity for them beside all those
  /// assigned before.
  boolean place(List<Integer> sites, long drops) {
    var group = new TiedDrops(sites, new long[sites.size()]);
    for (int index = 0; index < sites.size(); index++) {
      groupsBySite
          .computeIfAbsent(sites.get(index), _ -> new ArrayList<>())
          .add(new Membership(group, groups, index));
    }
    groups++;
    long left = drops;
    while (left > 0) {
      Move last = findAugmentingPath(group);
      if (last == null) {
        return false;
      }
      left -= augment(last, left);
    }
    return true;
  }

  private @Nullable Move findAugmentingPath(TiedDrops group) {
    var reached = new HashSet<Integer>();
    // A group offers the same sites whichever of them it is reached from.
    var expanded = new HashSet<Integer>();
    var frontier = new ArrayDeque<Move>();
    for (int to = 0; to < group.sites.size(); to++) {
      reached.add(group.sites.get(to));
      frontier.add(new Move(group, -1, to, null));
    }
    for (Move move : frontier) {
      if (spareCapacity[move.site()] > 0) {
        return move;
      }
    }
    while (!frontier.isEmpty()) {
      Move move = frontier.remove();
      for (Membership member : groupsBySite.getOrDefault(move.site(), List.of())) {
        TiedDrops other = member.group;
        if (other.held[member.index] == 0 || !expanded.add(member.number)) {
          continue;
        }
        for (int to = 0; to < other.sites.size(); to++) {
          if (reached.add(other.sites.get(to))) {
            var next = new Move(other, member.index, to, move);
            if (spareCapacity[next.site()] > 0) {
              return next;
            }
            frontier.add(next);
          }
        }
      }
    }
    return null;
  }

  private long augment(Move last, long wanted) {
    long amount = Math.min(wanted, spareCapacity[last.site()]);
    for (Move move = last; move.before != null; move = move.before) {
      amount = Math.min(amount, move.group.held[move.from]);
    }
    spareCapacity[last.site()] -= amount;
    for (Move move = last; move != null; move = move.before) {
      move.group.held[move.to] += amount;
      if (move.before != null) {
        move.group.held[move.from] -= amount;
      }
    }
    return amount;
  }
}
