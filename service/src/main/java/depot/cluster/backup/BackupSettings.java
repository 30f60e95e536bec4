package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import java.time.Duration;

/// Where and how often a cluster backs itself up. Every node should have the same.
///
/// @param interval zero for backups on demand only
/// @param kept how many backups stay; at least one
public record BackupSettings(ObjectStore store, Duration interval, int kept) {}
