package depot.server;

import depot.cluster.backup.BackupSettings;
import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import depot.store.Digest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/// Which drops a node takes, and how long plans and drops are kept. Every node should have the
/// same.
///
/// @param allowedArea a batch with a drop outside these polygons is refused; none for no limit
/// @param planRetention after this long a named plan is deleted; empty to keep it for ever
/// @param dropRetentionMonths how many months of dated drops are kept before the current one
/// @param backups empty if the cluster keeps none
/// @param splitAtBytes the size at which a shard that this node leads splits
public record DataPolicy(
    List<Polygon> allowedArea,
    Optional<Duration> planRetention,
    OptionalInt dropRetentionMonths,
    Optional<BackupSettings> backups,
    long splitAtBytes) {
  public static final long DEFAULT_SPLIT_AT_BYTES = 512_000_000;

  public static final DataPolicy NONE =
      new DataPolicy(
          List.of(),
          Optional.empty(),
          OptionalInt.empty(),
          Optional.empty(),
          DEFAULT_SPLIT_AT_BYTES);

  public DataPolicy splittingAt(long bytes) {
    return new DataPolicy(allowedArea, planRetention, dropRetentionMonths, backups, bytes);
  }

  String allowedAreaDigest() {
    var encoded = new byte[PolygonCodec.size(allowedArea)];
    PolygonCodec.put(ByteBuffer.wrap(encoded), allowedArea);
    return Digest.of(List.of(encoded)).toString();
  }
}
