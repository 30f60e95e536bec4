package depot.cluster.partition;

import depot.cluster.catalog.PartitionGrowth.ErasureCount;
import depot.cluster.partition.LoadCommand.ListLoads;
import depot.cluster.partition.RemovalCommand.Exempt;
import depot.cluster.partition.RemovalCommand.ReadErasureScope;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.plan.ShardId;
import depot.shard.CutRules;
import depot.store.BatchKey;
import depot.store.ErasureScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/// Finds the shards whose drops may be younger than an erasure, though they have no receipt of it.
/// An ancestor made it before its seal, and has lost both since. Sealed again, it takes the repeat
/// for a new erasure, and passes it on.
///
/// Until the loss is accepted, such a shard's lineage is broken, and any erasure is in doubt there.
/// The acceptance mends the lineage, and first leaves a note for each erasure that the catalog
/// knows. See journal/decisions/erasures-after-a-lost-seal.md.
///
/// An object serves one walk, on one thread.
final class ErasureDoubts {
  private final ShardWalk walk;
  private final BatchKey note;
  private final Map<Integer, CutRules.Pin> seen = new HashMap<>();

  ErasureDoubts(ShardWalk walk, BatchKey erasure) {
    this.walk = walk;
    this.note = ErasureScope.keyOfExemption(noteOf(ErasureScope.hashOf(erasure)));
  }

  /// Each note is an exemption from an erasure that no client can name, so backups keep it.
  static Exempt notes(ShardId shard, List<ErasureCount> erasures) {
    return new Exempt(shard, erasures.stream().map(it -> noteOf(it.erasure())).toList());
  }

  private static long noteOf(long erasure) {
    return ~erasure;
  }

  /// Ask only once the erasure has passed the shard's parent.
  boolean mayBeOlderThan(ShardId shard) throws StoppedException, InterruptedException {
    PartitionReply found = read(new ReadErasureScope(shard, note));
    for (ShardId above = shard; !above.isRoot(); ) {
      above = above.parent();
      CutRules.Pin known = seen.get(above.number());
      if (known == null || !known.state().isSealed()) {
        // Shard 0 answers this even at the end of a restore, which finishes its erasure.
        var _ = read(new ListLoads(above, PartitionLeaders.NO_LOAD));
      }
    }
    OptionalLong lineage = found.state().lineage();
    return found.drops() > 0
        || (lineage.isPresent() && !lineage.equals(CutRules.lineageOf(shard.number(), seen)));
  }

  private PartitionReply read(PartitionCommand probe)
      throws StoppedException, InterruptedException {
    PartitionReply reply = ShardWalk.requireDone(walk.submitBelow(probe));
    seen.put(probe.shard().number(), new CutRules.Pin(reply.version(), reply.state()));
    return reply;
  }
}
