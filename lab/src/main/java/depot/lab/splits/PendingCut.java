package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.ShardTree;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/// A plan's or a backup's cut, whose pins arrive in any order.
///
/// @param due the batches that were acknowledged before it began
record PendingCut(
    int due, int acceptances, List<Integer> unpinned, Map<Integer, ShardImage> images) {
  static PendingCut begin(World world) {
    ShardTree known = world.has(Hole.CUT_BY_AN_OLD_MAP) ? ShardTree.UNSPLIT : world.tree;
    return new PendingCut(
        world.acknowledged,
        world.acceptances,
        List.copyOf(world.cuts.shardsToPin(known)),
        Map.of());
  }

  /// Adds the steps towards a final cut, and returns whether it is one.
  boolean addSteps(
      World world, Map<Integer, Long> floors, Actor.Steps steps, Function<PendingCut, Actor> next) {
    for (int shard : unpinned) {
      if (world.tree.has(shard)) {
        var pinned = World.with(images, shard, world.head(shard));
        steps.add(
            "pin " + shard,
            next.apply(
                new PendingCut(due, acceptances, World.without(unpinned, Set.of(shard)), pinned)));
      }
    }
    if (!unpinned.isEmpty()) {
      return false;
    } else if (acceptances < world.acceptances && !world.has(Hole.CUT_OUTLIVES_AN_ACCEPTANCE)) {
      steps.add("begin the cut again", next.apply(begin(world)));
      return false;
    }
    Set<Integer> again = world.cuts.shardsToPinAgain(pinsOf(images), floors, world.tree);
    if (!again.isEmpty()) {
      steps.add(
          "pin %s again".formatted(again),
          next.apply(new PendingCut(due, acceptances, List.copyOf(again), images)),
          after -> after.require(hasCause(world, floors, again), "a split makes a cut pin again"));
    }
    return again.isEmpty();
  }

  /// Without a loss or an earlier plan, only a parent that was pinned before its seal is pinned
  /// again, or a child before an erasure that shard 0's pin has. So splits cannot starve a cut.
  private boolean hasCause(World world, Map<Integer, Long> floors, Set<Integer> again) {
    return world.losses > 0
        || !floors.isEmpty()
        || again.stream()
            .filter(it ->
                it == ShardTree.ROOT || world.cuts.missedErasures(it, pinsOf(images)).isEmpty())
            .allMatch(shard ->
                images.containsKey(shard)
                    && images.get(shard).state().seal().isEmpty()
                    && world.head(shard).state().isSealed());
  }

  void checkFinal(World world) {
    world.require(!World.hasDuplicate(images.values()), "a batch counts twice");
    int owed = due & ~world.removed & ~world.lostWithDisks;
    world.require((owed & ~World.liveIn(images.values())) == 0, "a batch is omitted");
  }

  static SortedMap<Integer, CutRules.Pin> pinsOf(Map<Integer, ShardImage> images) {
    var pins = new TreeMap<Integer, CutRules.Pin>();
    images.forEach((shard, image) -> pins.put(shard, image.pin()));
    return pins;
  }
}
