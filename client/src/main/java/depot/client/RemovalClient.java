package depot.client;

import depot.formats.DropBinary;
import depot.formats.ExpectedDrops;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.load.Load;
import depot.plan.FormatLevel;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import tools.jackson.databind.JsonNode;

/// Takes drops back, with an administrator's token. Every call is safe to repeat, and then gets the
/// same version and count. Safe for any number of threads.
///
/// @param dryRun changes nothing, and only counts the drops that would go
/// @param expected see [#expecting]
/// @param limit see [#atMost]
public record RemovalClient(
    ClusterConnection connection,
    boolean dryRun,
    Optional<ExpectedDrops> expected,
    OptionalLong limit) {
  /// See [#unconfirmedLimit].
  public static final long MAX_UNCONFIRMED_DROPS = 1_000;

  public static final long MAX_UNCONFIRMED_PERCENT = 1;

  /// Why no month expires by hand unless [#isGuarded].
  public static final String EXPIRY_AWAITS_UPGRADE =
      "until every node has release 0.4.0, an expiry by hand would also take its drops from the existing backups; nothing was changed. Finish the upgrade first";

  public RemovalClient(ClusterConnection connection, boolean dryRun) {
    this(connection, dryRun, Optional.empty(), OptionalLong.empty());
  }

  /// The most that an erasure or an expiry may take, without its count, of a partition or of a
  /// cluster that holds some drops.
  public static long unconfirmedLimit(long held) {
    return Math.max(MAX_UNCONFIRMED_DROPS, held * MAX_UNCONFIRMED_PERCENT / 100);
  }

  /// A client whose erasure or expiry is made only if it takes this many drops of its partition, to
  /// within 1%. Without that, one that takes over 1,000 drops, and over 1% of them, of that
  /// partition or of all, gets status 409.
  public RemovalClient expecting(long drops) {
    return new RemovalClient(connection, dryRun, Optional.of(new ExpectedDrops(drops)), limit);
  }

  /// For a caller that has counted every partition and judged their total, which the cluster then
  /// does not: a client whose erasure or expiry takes no more than this of its partition. One that
  /// is large there still needs [#expecting]. The cluster must [take limits][#takesLimits].
  public RemovalClient atMost(long drops) {
    return new RemovalClient(connection, dryRun, expected, OptionalLong.of(drops));
  }

  /// Takes back a batch, less the drops of it that an erasure took first.
  ///
  /// @param drops exactly those that were saved, in the same order
  /// @throws ClusterException with status 404 if it was never saved, and from now on cannot be; or
  ///   409 if it was saved with other drops
  public RemovalAcknowledgment retract(int partition, String batchId, Points drops)
      throws IOException {
    return retract(partition, batchId, Drops.of(drops));
  }

  /// The same for a batch that may have weights, which must be those that were saved.
  public RemovalAcknowledgment retract(int partition, String batchId, Drops drops)
      throws IOException {
    String path =
        "/v1/partitions/%s/batches/%s".formatted(partition, PartitionClient.pathSegment(batchId));
    byte[] body = DropBinary.encode(drops);
    if (!dryRun && formatLevel() < FormatLevel.RELEASE_0_5) {
      // Below that level a retraction that finds no batch leaves no receipt, so a late copy of it
      // could take a batch that was saved after the 404. A dry run gets that 404 instead.
      var _ = new RemovalClient(connection, true).retract(partition, batchId, drops);
    }
    return send(partition, "POST", path + "/retract", DropBinary.MEDIA_TYPE, body);
  }

  /// The same for a batch of a load, which need not have been saved. The load takes no more
  /// batches. A retraction that was closed is resumed.
  public RemovalAcknowledgment retract(Load load, int index, Points drops) throws IOException {
    return retract(load, index, Drops.of(drops));
  }

  /// The same for a batch that may have weights.
  public RemovalAcknowledgment retract(Load load, int index, Drops drops) throws IOException {
    String path =
        "%s/batches/%s/retract".formatted(LoadClient.path(load.partition(), load.id()), index);
    return send(load.partition(), "POST", path, DropBinary.MEDIA_TYPE, DropBinary.encode(drops));
  }

  /// Removes the drops that a partition now has in some polygons, or on their edges.
  ///
  /// @param id of the caller's choosing. A later call with the same id takes nothing more, and says
  ///   how many drops remain there
  public RemovalAcknowledgment erase(int partition, String id, List<Polygon> polygons)
      throws IOException {
    String path =
        "/v1/partitions/%s/erasures/%s".formatted(partition, PartitionClient.pathSegment(id));
    return send(partition, "PUT", path, "application/geo+json", GeoJsonPolygons.write(polygons));
  }

  /// Whether every node guards large removals, and keeps an expiry from the backups. A node of
  /// release 0.3.0 does neither, and names no level.
  public boolean isGuarded() throws IOException {
    return formatLevel() >= FormatLevel.RELEASE_0_4;
  }

  /// Whether every node has release 0.5.0.
  public boolean takesLimits() throws IOException {
    return formatLevel() >= FormatLevel.RELEASE_0_5;
  }

  private int formatLevel() throws IOException {
    return new PartitionClient(connection).formatLevel();
  }

  /// Removes a partition's drops that are dated before a month. It refuses any such from then on.
  public RemovalAcknowledgment expire(int partition, YearMonth before) throws IOException {
    return send(
        partition,
        "PUT",
        "/v1/partitions/%s/expiries/%s".formatted(partition, before),
        "application/json",
        new byte[0]);
  }

  private RemovalAcknowledgment send(
      int partition, String method, String path, String type, byte[] body) throws IOException {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (dryRun) {
      query.add("dryRun=true");
    } else {
      expected.ifPresent(it -> query.add("expect=" + it.drops()));
    }
    limit.ifPresent(drops -> query.add("atMost=" + drops));
    ApiRequest request = ApiRequest.of(method, path + query, type, body);
    HttpResponse<byte[]> reply = connection.send(request.conditional());
    JsonNode json = ClusterConnection.json(reply);
    long version = PartitionClient.wholeNumber(json, "version");
    long removed = PartitionClient.wholeNumber(json, "removed");
    if (version < 0 || removed < 0 || PartitionClient.wholeNumber(json, "partition") != partition) {
      throw ClusterConnection.notFromNode(reply);
    }
    return new RemovalAcknowledgment(
        partition,
        version,
        removed,
        reply.headers().firstValueAsLong(RemovalAcknowledgment.REMAINING_HEADER).orElse(0),
        json.path("removedBefore").asLong(0),
        json.path("needsExpect").asBoolean(false),
        json.path("shard").asInt(0),
        json.path("held").asLong(0));
  }
}
