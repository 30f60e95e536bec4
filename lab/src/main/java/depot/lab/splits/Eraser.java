package depot.lab.splits;

import depot.shard.Erasures;
import depot.shard.Erasures.Erasure;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/// An erasure that is yet to be sent: for the first time, after a refusal, or after a restore. Its
/// area is a set of batches.
///
/// @param due the batches that were acknowledged before it was first sent
record Eraser(Erasure erasure, OptionalInt due) implements Actor {
  Eraser(int id, int area) {
    this(new Erasure(id, area), OptionalInt.empty());
  }

  @Override
  public void addSteps(World world, Steps steps) {
    if (world.writes.isServed(world.tree)) {
      Erasures root = atRoot(world);
      int held = world.acknowledged | world.restoredLive;
      int owed =
          due.isEmpty() ? held : due.getAsInt() & (world.restored ? world.restoredLive : held);
      int revision = root.has(erasure.id()) ? 0 : root.revision();
      steps.add(
          "send erasure " + erasure.id(),
          new Sent(erasure, owed, revision, world.tree, world.losses, false));
      steps.add(
          "send erasure %s while the catalog is down".formatted(erasure.id()),
          new Sent(erasure, owed, revision, ShardTree.UNSPLIT, 0, false));
    }
  }

  /// What a restore does before it ends.
  static void finishWalk(World world) {
    Optional<Erasure> unfinished = atRoot(world).unfinished();
    if (unfinished.isPresent()) {
      Erasure erasure = unfinished.get();
      while (!lacking(world, erasure.id()).isEmpty()) {
        var _ = apply(world, lacking(world, erasure.id()).getFirst(), erasure);
      }
      finish(world);
    }
  }

  private static Erasures atRoot(World world) {
    return world.head(ShardTree.ROOT).state().erasures();
  }

  /// The shards to which a walk from shard 0 comes, and that have no receipt.
  private static List<Integer> lacking(World world, int id) {
    var lacking = new ArrayList<Integer>();
    var reached = new ArrayList<>(List.of(ShardTree.ROOT));
    while (!reached.isEmpty()) {
      int shard = reached.removeFirst();
      ShardState state = world.head(shard).state();
      if (state.erasures().has(id)) {
        reached.addAll(world.writes.erasureGoesTo(shard, state, id));
      } else {
        lacking.add(shard);
      }
    }
    return lacking;
  }

  /// Returns the batches that it took.
  private static int apply(World world, int shard, Erasure erasure) {
    ShardImage head = world.head(shard);
    int taken = head.live() & erasure.area();
    world.removed |= taken;
    ShardState after = world.writes.erase(shard, head.state(), erasure);
    world.commit(shard, head.next(after, head.receipts(), head.live() & ~taken));
    return taken;
  }

  private static void finish(World world) {
    ShardImage root = world.head(ShardTree.ROOT);
    Erasures finished = atRoot(world).withUnfinished(Optional.empty());
    world.commit(ShardTree.ROOT, root.next(root.state().withErasures(finished)));
  }

  /// Copies of it walk at any time and at any pace, also after its acknowledgment.
  ///
  /// @param known the catalog's tree as it was sent, or an old one
  /// @param losses how many it must withstand: those before it was sent, if its tree is current
  private record Sent(
      Erasure erasure, int due, int revision, ShardTree known, int losses, boolean acknowledged)
      implements Actor {
    @Override
    public void addSteps(World world, Steps steps) {
      int id = erasure.id();
      Erasures root = atRoot(world);
      if (!root.has(id) && !world.writes.admitsErasure(root, revision)) {
        if (!acknowledged && root.revision() != revision) {
          steps.add("erasure %s is stale".formatted(id), new Eraser(erasure, OptionalInt.of(due)));
        }
        return;
      }
      List<Integer> lacking = lacking(world, id);
      for (int shard : lacking) {
        if (world.writes.mayRemove(shard, world.head(shard).state(), known)) {
          steps.add("%s applies erasure %s".formatted(shard, id), this, it -> applyLate(it, shard));
        }
      }
      if (lacking.isEmpty() && !root.isFinished(id)) {
        steps.add("shard 0 finishes erasure " + id, this, Eraser::finish);
      } else if (lacking.isEmpty() && !acknowledged) {
        steps.add(
            "acknowledge erasure " + id,
            new Sent(erasure, due, revision, known, losses, true),
            this::acknowledge);
      }
    }

    /// It must spare what was sent after the acknowledgment of any erasure that it did not follow.
    private void applyLate(World world, int shard) {
      int taken = apply(world, shard, erasure);
      world.sentAtErasure.forEach((other, sent) ->
          world.require(
              world.losses > 0 || other < revision || (taken & ~sent) == 0,
              "an erasure takes a later drop"));
    }

    private void acknowledge(World world) {
      int left = LossAcceptance.lastingBatches(world) & erasure.area() & due;
      world.require(
          losses < world.losses || (left & ~world.lostWithDisks) == 0, "an erased drop stays");
      world.noteErasure(revision);
    }

    @Override
    public Actor afterRestore() {
      return new Eraser(erasure, OptionalInt.of(due));
    }
  }
}
