package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.ShardTree;
import java.util.OptionalLong;

/// The administrator accepts an ancestor's loss. A shard then gives up the ids that its ancestors
/// have too, and takes their new lineage, in one entry.
record LossAcceptance() implements Actor {
  @Override
  public void addSteps(World world, Steps steps) {
    var pins = PendingCut.pinsOf(world.heads());
    world
        .heads()
        .forEach((shard, head) -> {
          OptionalLong own = head.state().lineage();
          OptionalLong now = CutRules.lineageOf(shard, pins);
          if (own.isPresent() && now.isPresent() && !own.equals(now)) {
            steps.add(
                "compare %s with its ancestors".formatted(shard),
                new Compared(shard, head, now.getAsLong(), receiptsAbove(world, shard)));
          }
        });
  }

  private static int receiptsAbove(World world, int shard) {
    int parent = ShardTree.parentOf(shard);
    return shard == ShardTree.ROOT
        ? 0
        : world.head(parent).receipts() | receiptsAbove(world, parent);
  }

  private record Compared(int shard, ShardImage seen, long lineage, int above) implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      if (!world.tree.has(shard)
          || (!world.head(shard).equals(seen) && !world.has(Hole.ACCEPTANCE_AT_ANY_VERSION))) {
        steps.add(shard + " has changed since the comparison", new LossAcceptance());
        return;
      }
      ShardImage head = world.head(shard);
      int twice = seen.receipts() & above;
      steps.add(
          shard + " takes the new lineage",
          new LossAcceptance(),
          after -> {
            after.acceptances++;
            after.commit(
                shard,
                head.next(
                    head.state().withLineage(lineage),
                    head.receipts() & ~twice,
                    head.live() & ~twice));
          });
    }

    @Override
    public Actor afterRestore() {
      return new LossAcceptance();
    }
  }
}
