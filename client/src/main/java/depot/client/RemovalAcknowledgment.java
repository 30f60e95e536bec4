package depot.client;

/// A cluster's answer to a retraction or an erasure.
///
/// @param version that of the removal, or the current one after a dry run. It is 0 for a batch of a
///   load that was never saved
/// @param removed how many drops went, or would go
public record RemovalAcknowledgment(int partition, long version, long removed) {}
