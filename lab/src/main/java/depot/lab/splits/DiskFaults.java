package depot.lab.splits;

import depot.shard.ShardState;
import depot.shard.ShardTree;
import java.util.List;
import java.util.TreeMap;

/// Two disks of one group are old or empty together, which is beyond the fault model. The group
/// falls back to any earlier version, and its third replica may go on showing what was lost.
record DiskFaults(int left, boolean ofTheCatalog) implements Actor {
  @Override
  public void addSteps(World world, Steps steps) {
    if (left == 0 || world.tree.restoring()) {
      return;
    }
    var next = new DiskFaults(left - 1, ofTheCatalog);
    for (int shard : world.tree.shards()) {
      int child = ShardTree.firstChildOf(shard);
      if (!ofTheCatalog) {
        for (int kept = 1; kept < world.log(shard).size(); kept++) {
          int length = kept;
          String name = "%s falls back to version %s".formatted(shard, kept - 1);
          steps.add(name, next, after -> fallBack(after, shard, length, 0));
          if (world.has(Hole.A_START_SEALS_IN_PLACE_OF_LINEAGES)) {
            steps.add(
                name + ", and a deposed leader's copies commit",
                next,
                after -> fallBack(after, shard, length, after.sent));
          }
        }
      } else if (world.tree.isSplit(shard)
          && !world.tree.isSplit(child)
          && !world.tree.isSplit(child + 1)) {
        steps.add("the catalog forgets the children of " + shard, next, it -> forget(it, shard));
      }
    }
  }

  /// @param uncommitted batches that a deposed leader has in its log
  private static void fallBack(World world, int shard, int length, int uncommitted) {
    List<ShardImage> log = world.log(shard);
    world.losses++;
    world.lostWithDisks |= log.getLast().receipts() & ~log.get(length - 1).receipts();
    world.lostImages = World.with(world.lostImages, shard, lostWith(world, shard, length));
    world.logs = World.with(world.logs, shard, List.copyOf(log.subList(0, length)));
    ShardTree.Split split = world.tree.splitByParent().get(shard);
    ShardImage head = world.head(shard);
    if (world.has(Hole.A_START_SEALS_IN_PLACE_OF_LINEAGES)
        && split != null
        && !head.state().isSealed()) {
      ShardState sealed = head.state().withSeal(new ShardState.Seal(split.id(), 0));
      world.commit(
          shard, head.next(sealed, head.receipts() | uncommitted, head.live() | uncommitted));
    }
  }

  private static List<ShardImage> lostWith(World world, int shard, int length) {
    List<ShardImage> replicas = world.replicas(shard);
    return List.copyOf(replicas.subList(length, replicas.size()));
  }

  /// The children's batches are still on their disks, so no plan may pass over them.
  private static void forget(World world, int shard) {
    var splits = new TreeMap<>(world.tree.splitByParent());
    splits.remove(shard);
    world.tree = new ShardTree(splits, false);
    var logs = new TreeMap<>(world.logs);
    logs.keySet().retainAll(world.tree.shards());
    world.logs = logs;
    world.losses++;
  }
}
