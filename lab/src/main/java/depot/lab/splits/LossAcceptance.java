package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.Erasures;
import depot.shard.ShardTree;

/// The administrator accepts an ancestor's loss. A shard then gives up the ids that its ancestors
/// have too, and takes their new lineage, in one entry. After its own loss, it gets back the
/// receipts of the erasures that it has lost, whose drops are reported and not taken.
record LossAcceptance() implements Actor {
  @Override
  public void addSteps(World world, Steps steps) {
    var pins = PendingCut.pinsOf(world.heads());
    var broken = CutRules.brokenLineages(pins);
    world
        .heads()
        .forEach((shard, head) -> {
          if (shard != ShardTree.ROOT) {
            for (int id : world.cuts.missedErasures(shard, pins)) {
              Erasures noted = head.state().erasures().with(id, head.state().isSealed());
              steps.add(
                  "%s passes over erasure %s".formatted(shard, id),
                  this,
                  after -> after.commit(shard, head.next(head.state().withErasures(noted))));
            }
          }
          Long lineage = broken.get(shard);
          if (lineage != null) {
            steps.add(
                "compare %s with its ancestors".formatted(shard),
                new Compared(shard, head, lineage, receiptsAbove(world, shard)));
          }
        });
  }

  /// The live batches, less the second receipts that a loss has allowed. No cut has those, and an
  /// acceptance gives them up.
  static int lastingBatches(World world) {
    return world.heads().entrySet().stream()
        .mapToInt(shard -> shard.getValue().live() & ~receiptsAbove(world, shard.getKey()))
        .reduce(0, (all, one) -> all | one);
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
