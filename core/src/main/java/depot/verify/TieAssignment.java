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
  private record Lot(List<Integer> sites, long[] held) {}

  /// A step of a path, on which drops of a lot move to its site number `to`. They come from its
  /// site number `from`, making room there for the step before; on the first step they are new.
  private record Move(Lot lot, int from, int to, @Nullable Move before) {
    int site() {
      return lot.sites.get(to);
    }
  }

  private final long[] room;
  private final Map<Integer, List<Lot>> lotsBySite = new HashMap<>();

  TieAssignment(long[] statedDrops) {
    room = statedDrops.clone();
  }

  /// Whether there is room for these drops, beside all those placed before.
  boolean place(List<Integer> sites, long drops) {
    var lot = new Lot(sites, new long[sites.size()]);
    sites.forEach(site -> lotsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(lot));
    long left = drops;
    while (left > 0) {
      Move last = pathToRoom(lot);
      if (last == null) {
        return false;
      }
      left -= shift(last, left);
    }
    return true;
  }

  private @Nullable Move pathToRoom(Lot lot) {
    var reached = new HashSet<Integer>();
    var frontier = new ArrayDeque<Move>();
    for (int to = 0; to < lot.sites.size(); to++) {
      frontier.add(new Move(lot, -1, to, null));
    }
    while (!frontier.isEmpty()) {
      Move move = frontier.remove();
      if (room[move.site()] > 0) {
        return move;
      }
      if (!reached.add(move.site())) {
        continue;
      }
      for (Lot other : lotsBySite.getOrDefault(move.site(), List.of())) {
        int from = other.sites.indexOf(move.site());
        for (int to = 0; other.held[from] > 0 && to < other.sites.size(); to++) {
          frontier.add(new Move(other, from, to, move));
        }
      }
    }
    return null;
  }

  private long shift(Move last, long wanted) {
    long amount = Math.min(wanted, room[last.site()]);
    for (Move move = last; move.before != null; move = move.before) {
      amount = Math.min(amount, move.lot.held[move.from]);
    }
    room[last.site()] -= amount;
    for (Move move = last; move != null; move = move.before) {
      move.lot.held[move.to] += amount;
      if (move.before != null) {
        move.lot.held[move.from] -= amount;
      }
    }
    return amount;
  }
}
