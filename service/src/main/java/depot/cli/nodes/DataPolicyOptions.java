package depot.cli.nodes;

import depot.cli.common.PolygonFiles;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Scope;
import depot.server.DataPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// The options of a node that make its [DataPolicy].
final class DataPolicyOptions {
  private static final int MAX_RETENTION_DAYS = 36_500;
  private static final int MAX_RETENTION_MONTHS = 1_200;

  @Option(
      names = "--allowed-area",
      paramLabel = "GEOJSON",
      description =
          "Refuses a batch that has a drop outside these polygons. Give it to every node.")
  private @Nullable Path allowedArea;

  @Option(
      names = "--plan-retention-days",
      paramLabel = "DAYS",
      description =
          "Deletes named plans this long after they were published (default: never). Give it to every planner.")
  private @Nullable Double retentionDays;

  @Option(
      names = "--drop-retention-months",
      paramLabel = "MONTHS",
      description =
          "Expires dated drops once so many whole months have followed theirs (default: never). Give it to every planner.")
  private @Nullable Integer retentionMonths;

  @Option(
      names = "--split-at",
      paramLabel = "SIZE",
      description =
          "A shard of a partition splits at this size (default: 512MB). Give it to every node.")
  private @Nullable String splitAt;

  @Mixin private BackupOptions backups;

  DataPolicy read(Space space) {
    if (retentionMonths != null
        && (retentionMonths < 1 || retentionMonths > MAX_RETENTION_MONTHS)) {
      throw new IllegalArgumentException(
          "--drop-retention-months must be from 1 to %s, not %s"
              .formatted(MAX_RETENTION_MONTHS, retentionMonths));
    }
    List<Polygon> polygons =
        allowedArea == null
            ? List.of()
            : new PolygonFiles().read(List.of(allowedArea), () -> Optional.of(space));
    new Scope(List.of(), polygons, List.of()).requireIn(space);
    if (retentionDays != null && !(retentionDays > 0 && retentionDays <= MAX_RETENTION_DAYS)) {
      throw new IllegalArgumentException(
          "--plan-retention-days must be above 0 and at most %s, not %s"
              .formatted(MAX_RETENTION_DAYS, retentionDays));
    }
    return new DataPolicy(
        polygons,
        Optional.ofNullable(retentionDays)
            .map(days -> Duration.ofMillis((long) (days * Duration.ofDays(1).toMillis()))),
        retentionMonths == null ? OptionalInt.empty() : OptionalInt.of(retentionMonths),
        backups.read(),
        splitAt == null ? DataPolicy.DEFAULT_SPLIT_AT_BYTES : SplitSize.bytes(splitAt));
  }
}
