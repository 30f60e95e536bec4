package depot.lab.splits;

import depot.shard.ShardTree;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/// Takes a backup, and then restores either it or an older, empty one into a new cluster.
///
/// @param load all the load's batches
record Backup(int load, Optional<PendingCut> cut) implements Actor {
  Backup(int load) {
    this(load, Optional.empty());
  }

  @Override
  public void addSteps(World world, Steps steps) {
    ShardImage root = world.head(ShardTree.ROOT);
    if ((world.acknowledged & load) == load && !root.loadIsComplete()) {
      steps.add(
          "shard 0 notes that the load is complete",
          this,
          after -> after.commit(ShardTree.ROOT, root.with(root.state(), true)));
    }
    if (cut.isEmpty()) {
      steps.add("begin a backup", new Backup(load, Optional.of(PendingCut.begin(world))));
    } else if (cut.get()
        .addSteps(world, Map.of(), steps, it -> new Backup(load, Optional.of(it)))) {
      Map<Integer, ShardImage> images = cut.get().images();
      ShardTree tree = world.cuts.restoredTree(world.tree, PendingCut.pinsOf(images));
      steps.add(
          "restore the backup",
          new Restore(load, images, List.copyOf(tree.shards())),
          after -> {
            cut.get().checkFinal(after);
            // A lost batch may have come again after its erasure, which then owes it nothing.
            after.restoredLive = after.losses > 0 ? 0 : World.liveIn(images.values());
            found(after, tree);
          });
      steps.add(
          "restore an older backup",
          new Kept(images),
          after -> {
            cut.get().checkFinal(after);
            found(after, ShardTree.UNSPLIT);
          });
    }
  }

  private static void found(World world, ShardTree tree) {
    world.tree = tree;
    world.logs = Map.of();
    tree.shards().forEach(shard -> world.install(shard, ShardImage.EMPTY));
    world.lostImages = Map.of();
    world.floors = Map.of();
    world.sentAtErasure = Map.of();
    world.restored = true;
    world.losses = 0;
    world.sent = world.acknowledged = world.lostWithDisks = world.loadRevision = 0;
    world.actors = world.actors.stream().map(Actor::afterRestore).toList();
  }

  private record Restore(int load, Map<Integer, ShardImage> images, List<Integer> left)
      implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      if (left.isEmpty()) {
        steps.add("end the restore", new Ended(), Restore::end);
        return;
      }
      // One order is enough, since nothing else is served meanwhile.
      int shard = left.getFirst();
      ShardImage stored = images.getOrDefault(storedAs(world, shard), ShardImage.EMPTY);
      boolean complete =
          stored.loadIsComplete()
              && (world.has(Hole.RESTORE_TRUSTS_A_COMPLETE_LOAD)
                  || (World.receiptsOf(images.values()) & load) == load);
      ShardImage image = stored.with(stored.state(), complete);
      steps.add(
          "install " + shard,
          new Restore(load, images, World.without(left, Set.of(shard))),
          after -> {
            after.sent |= image.receipts();
            after.install(shard, image);
          });
    }

    private static void end(World world) {
      if (!world.has(Hole.RESTORE_LEAVES_AN_ERASURE_UNFINISHED)) {
        Eraser.finishWalk(world);
      }
      world.tree = world.tree.withRestoring(false);
      // Any of the backup's erasures may have been acknowledged.
      world.noteErasure(world.head(ShardTree.ROOT).state().erasures().revision() - 1);
    }

    /// Raft's groups are numbered in the order of their splits, which a restore does not repeat.
    private static int storedAs(World world, int shard) {
      if (shard == ShardTree.ROOT || !world.has(Hole.SHARDS_ARE_NAMED_BY_THEIR_GROUPS)) {
        return shard;
      }
      var splits = world.tree.splitByParent();
      int parent = ShardTree.parentOf(shard);
      List<Integer> inTheirOrder =
          splits.entrySet().stream()
              .sorted(Comparator.comparingLong(split -> split.getValue().id()))
              .map(Map.Entry::getKey)
              .toList();
      return ShardTree.firstChildOf(inTheirOrder.get(splits.headMap(parent).size()))
          + shard
          - ShardTree.firstChildOf(parent);
    }
  }

  /// A backup of another history, which a removal brings up to date once the cluster has all its
  /// batches again.
  private record Kept(Map<Integer, ShardImage> images) implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      var replaced = new TreeMap<>(world.heads());
      if (world.has(Hole.REMOVAL_REPLACES_ONE_STORED_SHARD)) {
        images.forEach((shard, stored) -> {
          if (!world.tree.has(shard) || (stored.receipts() & ~world.head(shard).receipts()) != 0) {
            replaced.put(shard, stored);
          }
        });
      }
      if (world.losses == 0
          && (World.receiptsOf(images.values()) & ~World.receiptsOf(replaced.values())) == 0) {
        steps.add(
            "a removal replaces the stored partition",
            new Ended(),
            after ->
                after.require(
                    !World.hasDuplicate(replaced.values()), "a backup has a batch twice"));
      }
    }
  }
}
