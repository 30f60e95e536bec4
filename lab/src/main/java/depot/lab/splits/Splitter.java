package depot.lab.splits;

import depot.shard.ShardState;
import depot.shard.ShardTree;
import java.util.List;

/// Has the catalog open the children of some shards, and then those shards seal.
record Splitter(List<Integer> shards) implements Actor {
  @Override
  public void addSteps(World world, Steps steps) {
    for (int shard : shards) {
      if (!world.tree.has(shard)) {
        continue;
      }
      ShardImage head = world.head(shard);
      if (world.replicas(shard).stream()
          .anyMatch(replica -> world.writes.maySplit(world.tree, shard, replica.state()))) {
        steps.add("open the children of " + shard, this, after -> open(after, shard));
      }
      if (world.writes.maySeal(world.tree, shard, head.state())) {
        ShardTree.Split split = world.tree.splitByParent().get(shard);
        var seal = new ShardState.Seal(split == null ? 0 : split.id(), head.digest());
        steps.add(
            "seal " + shard,
            this,
            after -> after.commit(shard, head.next(head.state().withSeal(seal))));
      }
    }
  }

  private static void open(World world, int shard) {
    ShardTree.Split split = world.writes.split(++world.splitsMade);
    world.tree = world.tree.with(shard, split);
    int child = ShardTree.firstChildOf(shard);
    world.install(child, ShardImage.EMPTY);
    world.install(child + 1, ShardImage.EMPTY);
  }
}
