package depot.cluster.partition;

import depot.cluster.partition.PartitionCommand.Ordered;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.RemovalCommand.Erase;
import depot.cluster.partition.RemovalCommand.Expire;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.cluster.partition.WalkCommand.FinishWalks;
import depot.geometry.Days;
import depot.plan.ShardId;
import depot.store.RefusedException;
import depot.store.UnfinishedWalks;
import java.util.List;
import java.util.Optional;

/// Takes an erasure or an expiry, or its dry run, from shard 0 to the other shards. The answer has
/// shard 0's version, and the drops of all. See journal/decisions/erasures-across-shards.md.
record RemovalWalks(ShardWalk walk) {
  /// @param first for shard 0
  PartitionReply erase(PartitionCommand first) throws InterruptedException {
    var erase = (Erase) first.unwrapped();
    return ShardWalk.orRefusal(() -> {
      PartitionReply root = walk.submit(first);
      if (root.kind() == Kind.REFUSED && root.text().equals(RefusedException.ERASING)) {
        finish(erase.shard());
        root = walk.submit(first);
      }
      if (root.kind() != Kind.DONE || !walk.goesOn(first, root)) {
        return root;
      }
      var erasure = new UnfinishedWalks.Erasure(erase.id(), erase.polygons());
      return sum(root, eraseBelow(erase.shard(), erasure, erase.dryRun()), erase.dryRun());
    });
  }

  PartitionReply expire(Expire first) throws InterruptedException {
    return ShardWalk.orRefusal(() -> {
      PartitionReply root = walk.at(new Ordered(first));
      return walk.goesOn(first, root)
          ? sum(root, expireBelow(first.shard(), first.before(), first.dryRun()), first.dryRun())
          : root;
    });
  }

  UnfinishedWalks unfinished(ShardId root) throws StoppedException, InterruptedException {
    return FinishWalks.leftIn(walk.at(new FinishWalks(root)));
  }

  /// Ends those that a sealed shard 0 has begun by now.
  void finish(ShardId root) throws StoppedException, InterruptedException {
    UnfinishedWalks left = unfinished(root);
    if (left.erasure().isPresent()) {
      var _ = eraseBelow(root, left.erasure().get(), false);
    }
    if (left.expiry() != Days.NONE) {
      var _ = expireBelow(root, left.expiry(), false);
    }
  }

  private List<PartitionReply> eraseBelow(
      ShardId root, UnfinishedWalks.Erasure erasure, boolean dryRun)
      throws StoppedException, InterruptedException {
    List<PartitionReply> replies =
        walk.below(
            root.partition(),
            shard -> new Ordered(new Erase(shard, dryRun, erasure.id(), erasure.polygons())));
    if (!dryRun) {
      var _ = walk.at(new FinishWalks(root, Optional.of(erasure.id()), Days.NONE));
    }
    return replies;
  }

  List<PartitionReply> expireBelow(ShardId root, int before, boolean dryRun)
      throws StoppedException, InterruptedException {
    List<PartitionReply> replies =
        walk.below(root.partition(), shard -> new Ordered(new Expire(shard, dryRun, before)));
    if (!dryRun) {
      var _ = walk.at(new FinishWalks(root, Optional.empty(), before));
    }
    return replies;
  }

  /// A backup may have an erasure in one shard and not in another, so it counts as made before if
  /// any has it. But only shard 0 says whether it was confirmed, which a dry run is asked.
  private static PartitionReply sum(
      PartitionReply root, List<PartitionReply> below, boolean dryRun) {
    return new PartitionReply(
        Kind.DONE,
        root.version(),
        root.drops() + below.stream().mapToLong(PartitionReply::drops).sum(),
        root.removedBefore() + below.stream().mapToLong(PartitionReply::removedBefore).sum(),
        root.text(),
        root.replayed() || (!dryRun && below.stream().anyMatch(PartitionReply::replayed)),
        List.of());
  }
}
