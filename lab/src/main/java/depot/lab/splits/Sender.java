package depot.lab.splits;

import depot.shard.Lookup;
import depot.shard.ShardTree;
import depot.shard.WriteRules.Outcome;

/// One copy of a batch, which is yet to be sent.
///
/// @param batch a single bit
record Sender(int batch) implements Actor {
  /// The paths of the batches 1, 2, 4 and 8 end in the shards 3, 4, 5 and 6.
  static Lookup lookupOf(int batch) {
    return Lookup.atRoot((long) Integer.numberOfTrailingZeros(batch) << 62);
  }

  @Override
  public void addSteps(World world, Steps steps) {
    if (!world.writes.isServed(world.tree)) {
      return;
    }
    ShardImage root = world.head(ShardTree.ROOT);
    if (root.loadIsComplete() && world.restored) {
      steps.add("the load is complete", new Ended(), after -> after.acknowledged |= batch);
    } else if (root.state().fence() < LoadFence.RETRACTED) {
      boolean wasSaved = (world.acknowledged & batch) != 0;
      steps.add(
          "send " + batch,
          new Sent(batch, root.state().fence(), lookupOf(batch), world.losses, wasSaved),
          after -> after.sent |= batch);
    }
  }

  private record Sent(int batch, int revision, Lookup lookup, int lossesBefore, boolean wasSaved)
      implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      int shard = lookup.shard();
      if (!world.tree.has(shard)) {
        return;
      }
      world.replicas(shard).stream()
          .map(replica -> world.writes.lookUp(lookup, replica.state(), replica.has(batch)))
          .distinct()
          .forEach(outcome -> follow(outcome, "a replica of " + shard, steps));
      ShardImage head = world.head(shard);
      follow(
          world.writes.write(lookup, revision, head.state(), head.has(batch)),
          "shard " + shard,
          steps);
    }

    private void follow(Outcome outcome, String who, Steps steps) {
      switch (outcome) {
        case Outcome.AskLeader _, Outcome.OtherLineage _ -> {}
        case Outcome.Pass(Lookup next) ->
            steps.add(
                who + " lacks " + batch, new Sent(batch, revision, next, lossesBefore, wasSaved));
        case Outcome.Here _ -> steps.add(who + " has " + batch, new Ended(), this::acknowledge);
        case Outcome.Fenced _ ->
            steps.add(
                who + " refuses " + batch,
                new Ended(),
                after -> after.require(!wasSaved || after.losses > 0, "a saved batch is refused"));
        case Outcome.New saved ->
            steps.add(
                who + " saves " + batch,
                new Ended(),
                after -> {
                  ShardImage head = after.head(lookup.shard());
                  after.commit(
                      lookup.shard(),
                      head.next(saved.after(), head.receipts() | batch, head.live() | batch));
                  after.require(
                      revision >= after.loadRevision || after.losses > 0, "a fenced batch is new");
                  acknowledge(after);
                });
      }
    }

    private void acknowledge(World world) {
      world.acknowledged |= batch;
      world.require(
          lossesBefore < world.losses || (World.receiptsOf(world.heads().values()) & batch) != 0,
          "a batch that was sent after every loss is acknowledged, and saved nowhere");
    }

    @Override
    public Actor afterRestore() {
      return new Ended();
    }
  }
}
