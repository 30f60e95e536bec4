package depot.cluster.partition;

/// Lets the simulation compare the replies of a partition's replicas.
public final class ReplicatedReply {
  private ReplicatedReply() {}

  /// All but [PartitionReply#replayed], which a replica knows only for batches since its last
  /// restore.
  public static String describe(byte[] encoded) {
    PartitionReply reply = PartitionReply.decode(encoded);
    return new PartitionReply(
            reply.kind(),
            reply.version(),
            reply.drops(),
            reply.digest(),
            reply.text(),
            false,
            reply.loads())
        .toString();
  }
}
