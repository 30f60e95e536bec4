package depot.client;

/// The acknowledgment of a batch: it is synced on two machines, and in every plan from now on.
///
/// @param version the version of the partition that this batch made
/// @param drops those of the batch alone
public record BatchAcknowledgment(int partition, long version, long drops) {}
