package depot.shard;

/// A batch, or its retraction, on its way down: the shard that it has reached, and what that
/// shard's ancestors have said.
///
/// @param fence the highest of their fences, so that children need inherit none
public record Lookup(long idHash, int shard, long lineage, int fence) {
  public static Lookup atRoot(long idHash) {
    return new Lookup(idHash, ShardTree.ROOT, ShardState.NO_ANCESTORS, 0);
  }

  /// After a replica has said "sealed, and not here".
  public Lookup past(ShardState sealed) {
    return new Lookup(
        idHash,
        ShardTree.childOnPath(shard, idHash),
        sealed.seal().orElseThrow().extend(lineage),
        Math.max(fence, sealed.fence()));
  }
}
