package depot.cluster.backup;

import java.time.Instant;

/// What is listed of a backup.
///
/// @param takenAt it has every batch and plan that was acknowledged before then
/// @param bytes of all that a restore reads
/// @param sentBytes the part that was not in the store when it was taken
public record BackupSummary(
    long id,
    Instant takenAt,
    String space,
    int partitions,
    long drops,
    int plans,
    long bytes,
    long sentBytes) {}
