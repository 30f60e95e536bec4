package depot.lab.splits;

import depot.shard.Lookup;
import depot.shard.ShardTree;
import depot.shard.WriteRules.Outcome;
import java.util.List;
import java.util.Set;

/// Closes the load, which senders may then open again at the new revision, or retracts it.
///
/// @param batches those to take back once the fence has reached every leaf
record LoadFence(int revision, List<Integer> unfenced, int batches) implements Actor {
  static final int RETRACTED = 2;

  static LoadFence closing() {
    return new LoadFence(1, List.of(ShardTree.ROOT), 0);
  }

  static LoadFence retracting(int batches) {
    return new LoadFence(RETRACTED, List.of(ShardTree.ROOT), batches);
  }

  @Override
  public void addSteps(World world, Steps steps) {
    if (!world.writes.isServed(world.tree)) {
      return;
    }
    for (int shard : unfenced) {
      if (world.tree.has(shard)) {
        ShardImage head = world.head(shard);
        List<Integer> below = world.writes.fenceGoesTo(shard, head.state());
        List<Integer> left = World.without(World.concat(unfenced, below), Set.of(shard));
        steps.add(
            "fence " + shard,
            new LoadFence(revision, left, batches),
            after -> after.commit(shard, head.next(head.state().withFence(revision))));
      }
    }
    if (unfenced.isEmpty()) {
      steps.add(
          "the fence has reached every leaf",
          retractionOf(batches, batches),
          after -> after.loadRevision = Math.max(after.loadRevision, revision));
    }
  }

  @Override
  public Actor afterRestore() {
    return new LoadFence(revision, List.of(ShardTree.ROOT), batches);
  }

  private static Actor retractionOf(int all, int left) {
    return all == 0
        ? new Ended()
        : new Retraction(all, left, Sender.lookupOf(Integer.lowestOneBit(left)));
  }

  private record Retraction(int all, int left, Lookup lookup) implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      if (left == 0) {
        int live = World.liveIn(world.heads().values());
        steps.add(
            "acknowledge the retraction",
            new Ended(),
            after ->
                after.require(after.losses > 0 || (live & all) == 0, "a retracted batch stays"));
        return;
      } else if (!world.tree.has(lookup.shard())) {
        return;
      }
      int batch = Integer.lowestOneBit(left);
      Actor following = retractionOf(all, left & ~batch);
      ShardImage head = world.head(lookup.shard());
      switch (world.writes.retract(lookup, head.state(), head.has(batch))) {
        case Outcome.Here _ ->
            steps.add(
                "%s retracts %s".formatted(lookup.shard(), batch),
                following,
                after -> {
                  after.removed |= batch;
                  after.commit(
                      lookup.shard(),
                      head.next(head.state(), head.receipts(), head.live() & ~batch));
                });
        case Outcome.Pass(Lookup next) ->
            steps.add(lookup.shard() + " passes a retraction on", new Retraction(all, left, next));
        case Outcome.New _, Outcome.Fenced _ -> steps.add(batch + " was never saved", following);
        case Outcome.AskLeader _, Outcome.OtherLineage _ -> {}
      }
    }

    @Override
    public Actor afterRestore() {
      return new Ended();
    }
  }
}
