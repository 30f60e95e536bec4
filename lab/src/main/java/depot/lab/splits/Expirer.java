package depot.lab.splits;

import depot.shard.ShardTree;
import java.util.List;
import java.util.Set;

/// An expiry of every batch's month. It needs no receipt, since nothing that it covers is saved
/// after it. Lookups carry its month to later children, as they do a load's fence.
///
/// @param losses those before it reached shard 0
record Expirer(List<Integer> unexpired, int losses) implements Actor {
  Expirer() {
    this(List.of(ShardTree.ROOT), 0);
  }

  @Override
  public void addSteps(World world, Steps steps) {
    if (!world.writes.isServed(world.tree)) {
      return;
    }
    for (int shard : unexpired) {
      ShardImage head = world.head(shard);
      if (!world.writes.mayRemove(shard, head.state(), world.tree)) {
        continue;
      }
      List<Integer> below = world.writes.fenceGoesTo(shard, head.state());
      steps.add(
          "expire " + shard,
          new Expirer(
              World.without(World.concat(unexpired, below), Set.of(shard)),
              shard == ShardTree.ROOT ? world.losses : losses),
          after -> {
            after.removed |= head.live();
            after.commit(
                shard, head.next(head.state().withFence(LoadFence.RETRACTED), head.receipts(), 0));
          });
    }
    if (unexpired.isEmpty()) {
      steps.add(
          "acknowledge the expiry",
          new Ended(),
          after -> {
            after.require(
                losses < after.losses || World.liveIn(after.heads().values()) == 0,
                "an expired drop stays");
            after.loadRevision = LoadFence.RETRACTED;
          });
    }
  }

  @Override
  public Actor afterRestore() {
    return new Expirer();
  }
}
