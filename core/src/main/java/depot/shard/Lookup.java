package depot.shard;

import depot.geometry.Days;

/// A batch, or its retraction, on its way down: the shard that it has reached, and what that
/// shard's ancestors have said.
///
/// @param fence the highest of their fences, so that children need inherit none
/// @param expiredBefore likewise, the latest of their expiries
public record Lookup(long idHash, int shard, long lineage, int fence, int expiredBefore) {
  public static Lookup atRoot(long idHash) {
    return new Lookup(idHash, ShardTree.ROOT, ShardState.NO_ANCESTORS, 0, Days.NONE);
  }

  /// After a replica has said "sealed, and not here".
  public Lookup past(ShardState sealed) {
    return new Lookup(
        idHash,
        ShardTree.childOnPath(shard, idHash),
        sealed.seal().orElseThrow().extend(lineage),
        Math.max(fence, sealed.fence()),
        Math.max(expiredBefore, sealed.expiredBefore()));
  }
}
