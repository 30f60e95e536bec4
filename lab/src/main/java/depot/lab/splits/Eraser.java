package depot.lab.splits;

import depot.shard.ShardTree;
import java.util.List;
import java.util.OptionalInt;

/// An erasure or an expiry, which is yet to be numbered.
///
/// @param covered the batches in its area
record Eraser(int covered) implements Actor {
  @Override
  public void addSteps(World world, Steps steps) {
    if (!world.writes.isServed(world.tree)) {
      return;
    }
    long number = world.tree.erasures() + 1;
    List<Integer> shards = List.copyOf(world.writes.erasureGoesTo(world.tree));
    steps.add(
        "number erasure " + number,
        new Numbered(covered, number, shards, world.acknowledged, OptionalInt.empty()),
        after -> after.tree = after.tree.withErasures(number));
  }

  /// Its copies reach any shard at any time, also after its acknowledgment.
  private record Numbered(
      int covered, long number, List<Integer> shards, int due, OptionalInt sentBeforeItsEnd)
      implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      world
          .heads()
          .forEach((shard, head) -> {
            if (world.writes.appliesErasure(head.state(), number)) {
              steps.add(
                  "%s applies erasure %s".formatted(shard, number),
                  this,
                  after -> apply(after, shard, head));
            }
          });
      if (sentBeforeItsEnd.isEmpty() && shards.stream().allMatch(it -> isApplied(world, it))) {
        steps.add(
            "acknowledge erasure " + number,
            new Numbered(covered, number, shards, due, OptionalInt.of(world.sent)),
            after ->
                after.require(
                    after.losses > 0 || (World.liveIn(after.heads().values()) & covered & due) == 0,
                    "an erased drop stays"));
      }
    }

    private boolean isApplied(World world, int shard) {
      ShardTree tree = world.tree;
      return tree.has(shard) && world.head(shard).state().lastErasure() >= number;
    }

    private void apply(World world, int shard, ShardImage head) {
      int taken = head.live() & covered;
      world.removed |= taken;
      world.commit(
          shard,
          head.next(head.state().withLastErasure(number), head.receipts(), head.live() & ~taken));
      world.require(
          world.losses > 0 || (taken & ~sentBeforeItsEnd.orElse(taken)) == 0,
          "an erasure takes a later drop");
    }

    @Override
    public Actor afterRestore() {
      return new Ended();
    }
  }
}
