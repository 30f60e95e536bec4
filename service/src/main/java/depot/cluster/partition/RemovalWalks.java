package depot.cluster.partition;

import static depot.store.UnfinishedWalks.NO_LIMIT;
import static depot.store.UnfinishedWalks.leftOf;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.ConditionalCommand.AtMost;
import depot.cluster.partition.PartitionCommand.Ordered;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.RemovalCommand.Erase;
import depot.cluster.partition.RemovalCommand.Expire;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.cluster.partition.WalkCommand.FinishWalks;
import depot.geometry.Days;
import depot.plan.ShardId;
import depot.store.BatchKey;
import depot.store.ErasureScope;
import depot.store.RefusedException;
import depot.store.UnfinishedWalks;
import depot.store.UnfinishedWalks.Erasure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/// Takes an erasure or an expiry, or its dry run, from shard 0 to the other shards. The answer has
/// shard 0's version, and the drops of all. See journal/decisions/erasures-across-shards.md.
///
/// One with a limit goes to the shards in turn, each with what the earlier ones have left of it. A
/// shard that has made it answers with what it took, so all who walk work out the same limits.
record RemovalWalks(ShardWalk walk) {
  /// In place of the refusal of a shard that was allowed no drop; see [ErasureDoubts].
  private static final String IN_DOUBT = "its drops may be younger than the erasure";

  /// @param limit the most drops that it may take in all; see [UnfinishedWalks#NO_LIMIT]
  /// @param expected for the [ErasureFence], which a known repeat need not pass
  PartitionReply erase(Erase erase, long limit, Optional<ExpectedRevision> expected)
      throws InterruptedException {
    long allowed = enforceable(limit, erase.dryRun());
    PartitionCommand entry = AtMost.of(allowed, new Ordered(erase));
    PartitionCommand first =
        erase.dryRun() || expected.isEmpty()
            ? entry
            : new LoadCommand.AtRevision(expected.get(), entry);
    return ShardWalk.orRefusal(() -> {
      PartitionReply root = walk.submit(first);
      if (root.kind() == Kind.REFUSED && root.text().equals(RefusedException.ERASING)) {
        finish(erase.shard());
        root = walk.submit(first);
      }
      if (root.kind() != Kind.DONE || !walk.goesOn(first, root)) {
        return root;
      }
      var erasure = new Erasure(erase.id(), erase.polygons(), leftOf(allowed, root.drops()));
      if (root.replayed() && !erase.dryRun()) {
        // An unfinished one goes on under the limit with which it began.
        erasure =
            unfinished(erase.shard())
                .erasure()
                .filter(it -> it.id().equals(erase.id()))
                .orElse(erasure);
      }
      return outcome(
          erase.shard(),
          root,
          eraseBelow(erase.shard(), erasure, erase.dryRun()),
          erase.dryRun(),
          "erase them under a new id");
    });
  }

  PartitionReply expire(Expire expiry, long limit) throws InterruptedException {
    long allowed = enforceable(limit, expiry.dryRun());
    return ShardWalk.orRefusal(() -> {
      PartitionReply root = walk.at(AtMost.of(allowed, new Ordered(expiry)));
      if (!walk.goesOn(expiry, root)) {
        return root;
      }
      List<PartitionReply> below =
          expireBelow(
              expiry.shard(), expiry.before(), expiry.dryRun(), leftOf(allowed, root.drops()));
      return outcome(expiry.shard(), root, below, expiry.dryRun(), "send it again with that total");
    });
  }

  private long enforceable(long limit, boolean dryRun) {
    return hasLimits(dryRun) ? limit : NO_LIMIT;
  }

  /// Below format level 8 no entry has a limit.
  private boolean hasLimits(boolean dryRun) {
    return !dryRun && walk.topology().map().formatLevel() >= FormatLevels.RELEASE_0_5;
  }

  UnfinishedWalks unfinished(ShardId root) throws StoppedException, InterruptedException {
    return FinishWalks.leftIn(walk.at(new FinishWalks(root)));
  }

  /// Ends those that a sealed shard 0 has begun by now, as far as their limits allow.
  void finish(ShardId root) throws StoppedException, InterruptedException {
    UnfinishedWalks left = unfinished(root);
    if (left.erasure().isPresent()) {
      var _ = eraseBelow(root, left.erasure().get(), false);
    }
    if (left.expiry() != Days.NONE) {
      var _ = expireBelow(root, left.expiry(), false, left.expiryLimit());
    }
  }

  private List<PartitionReply> eraseBelow(ShardId root, Erasure erasure, boolean dryRun)
      throws StoppedException, InterruptedException {
    BatchKey key = ErasureScope.keyOf(erasure.id(), erasure.polygons());
    Optional<ErasureDoubts> doubts =
        hasLimits(dryRun) ? Optional.of(new ErasureDoubts(walk, key)) : Optional.empty();
    List<PartitionReply> replies =
        below(
            root,
            erasure.limit(),
            doubts,
            shard -> new Erase(shard, dryRun, erasure.id(), erasure.polygons()));
    if (!dryRun) {
      var _ = walk.at(new FinishWalks(root, Optional.of(erasure.id()), Days.NONE));
    }
    return replies;
  }

  List<PartitionReply> expireBelow(ShardId root, int before, boolean dryRun, long limit)
      throws StoppedException, InterruptedException {
    List<PartitionReply> replies =
        below(root, limit, Optional.empty(), shard -> new Expire(shard, dryRun, before));
    if (!dryRun && replies.stream().noneMatch(RemovalWalks::isOverLimit)) {
      var _ = walk.at(new FinishWalks(root, Optional.empty(), before));
    }
    return replies;
  }

  /// An erasure goes past a shard that is over the limit, since each must use up its id. An expiry
  /// stops there: that shard may take it later, and its share must then still be left.
  private List<PartitionReply> below(
      ShardId root,
      long limit,
      Optional<ErasureDoubts> doubts,
      Function<ShardId, RemovalCommand> removal)
      throws StoppedException, InterruptedException {
    if (limit == NO_LIMIT && doubts.isEmpty()) {
      return walk.below(root.partition(), shard -> new Ordered(removal.apply(shard)));
    }
    var replies = new ArrayList<PartitionReply>();
    long left = limit;
    for (var waiting = new ArrayDeque<>(root.children()); !waiting.isEmpty(); ) {
      ShardId shard = waiting.remove();
      boolean inDoubt = doubts.isPresent() && doubts.get().mayBeOlderThan(shard);
      PartitionCommand step = AtMost.of(inDoubt ? 0 : left, new Ordered(removal.apply(shard)));
      PartitionReply reply = walk.submitBelow(step);
      if (isOverLimit(reply)) {
        replies.add(inDoubt ? PartitionReply.of(Kind.REJECTED, IN_DOUBT) : reply);
      } else {
        replies.add(ShardWalk.requireDone(reply));
      }
      if (isOverLimit(reply) && step.unwrapped() instanceof Expire) {
        break;
      }
      left = leftOf(left, reply.drops());
      if (walk.goesOn(step, reply)) {
        waiting.addAll(step.shard().children());
      }
    }
    return replies;
  }

  /// A shard below shard 0 rejects a removal for no other reason.
  private static boolean isOverLimit(PartitionReply reply) {
    return reply.kind() == Kind.REJECTED;
  }

  private static PartitionReply outcome(
      ShardId shard,
      PartitionReply root,
      List<PartitionReply> below,
      boolean dryRun,
      String advice) {
    PartitionReply sum = sum(root, below, dryRun);
    if (below.stream().anyMatch(it -> it.text().equals(IN_DOUBT))) {
      return PartitionReply.of(
          Kind.REJECTED,
          "a shard of partition %s has lost its seal, and the ids of some erasures with it, so this one may be older than the drops in the shards below. It has taken %,d elsewhere, and left those. If they must go too, first accept the loss, if 'depot status' shows one, and then erase them under a new id"
              .formatted(shard.partition(), sum.drops()));
    }
    return below.stream().noneMatch(RemovalWalks::isOverLimit)
        ? sum
        : PartitionReply.of(
            Kind.REJECTED,
            "drops arrived in partition %s after this was counted, and it would have taken more than it may. It has taken %,d there, and left the others. Count them with a dry run, and %s"
                .formatted(shard.partition(), sum.drops(), advice));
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
