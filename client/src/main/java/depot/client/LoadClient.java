package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.LoadJson;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadTerms;
import depot.plan.FormatLevel;
import depot.plan.ShardId;
import depot.spatial.Area;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Opens, fills, lists and closes loads. Every call is safe to repeat, and any number of clients
/// may send the same load at once. Safe for any number of threads.
public final class LoadClient {
  private static final String JSON = "application/json";

  private static final int BATCHES_IN_FLIGHT = 8;

  /// See [Load#records].
  private static final int MIN_RECORDS_OF_A_FULL_PAGE = 500;

  private final ClusterConnection connection;
  private final PartitionClient partitions;
  private final String sender = UUID.randomUUID().toString();

  public LoadClient(ClusterConnection connection) {
    this(connection, new PartitionClient(connection));
  }

  private LoadClient(ClusterConnection connection, PartitionClient partitions) {
    this.connection = connection;
    this.partitions = partitions;
  }

  /// Saves drops as one load, as `depot ingest` does, and returns how many rows were new. After any
  /// failure, call it again.
  ///
  /// @throws IllegalArgumentException if a row is outside the period, or over a year ahead
  /// @throws IOException if the load is [refused][#open]; if a row is outside the allowed area, or
  ///   of an expired month; or if the load has no name and is complete already: a repeat and a
  ///   second day's deliveries look the same
  public long ingest(int partition, Drops drops, LoadTerms terms) throws IOException {
    var hasher = new RowHasher();
    hasher.add(drops);
    LoadManifest manifest =
        terms.manifest(hasher.rows(), LoadManifest.MAX_BATCH_ROWS, hasher.finish(), hasher.days());
    Optional<LoadPeriod> days = hasher.days();
    if (days.isPresent()
        && !(manifest.allows(days.get().first()) && manifest.allows(days.get().last()))) {
      throw new IllegalArgumentException(
          "the rows are of %s, which is outside the period %s"
              .formatted(days.get(), manifest.period().orElseThrow()));
    }
    if (days.isPresent() && days.get().last() > Days.lastPlausible(InstantSource.system())) {
      throw new IllegalArgumentException(Days.tooFarAhead(days.get().last()));
    }
    // Releases before 0.4.0 named a load by its hash.
    String hashId = manifest.sha256().substring(0, LoadManifest.PLACES_HEX_DIGITS);
    if (terms.name().isEmpty() && find(partition, hashId).isPresent()) {
      manifest = manifest.withId(hashId);
    }
    Optional<Load> known = find(partition, manifest.id());
    if (known.isEmpty() && terms.name().isEmpty()) {
      refuse(objectionToNewUnnamed());
    }
    // The partition would refuse only that row's batch, and the load could never be finished.
    if (known.isEmpty()) {
      refuse(
          objectionToExpired(partition, days).map(reason -> "the load was not opened: " + reason));
    }
    if (known.filter(Load::hasAllRows).isEmpty()) {
      refuse(partitions.allowedArea().flatMap(area -> objectionToStray(drops.places(), area)));
    }
    Load load =
        open(partition, known.isPresent() ? terms.resuming(manifest) : manifest, drops.weight());
    if (load.hasAllRows() && terms.name().isEmpty()) {
      throw new IOException(
          "load '%s' of partition %s has saved these rows already, so nothing was sent. If they are new deliveries to the same places, give the load a name"
              .formatted(load.id(), partition));
    }
    // Each call is a sender of its own, so that two at once do not both count a row as theirs.
    return load.hasAllRows() ? 0 : new LoadClient(connection, partitions).send(load, drops);
  }

  private static void refuse(Optional<String> objection) throws IOException {
    if (objection.isPresent()) {
      throw new IOException(objection.get());
    }
  }

  private static Optional<String> objectionToStray(Points places, Area allowed) {
    return allowed.firstOutside(places).stream()
        .mapToObj(row ->
            "row %s, %s, is outside the cluster's allowed area, so nothing was sent"
                .formatted(row + 1, Arrays.toString(places.at(row))))
        .findFirst();
  }

  /// Why a partition can take no load with rows of these days, if it cannot.
  public Optional<String> objectionToExpired(int partition, Optional<LoadPeriod> days)
      throws IOException {
    if (days.isEmpty()) {
      return Optional.empty();
    }
    int first = days.get().first();
    return expiredBefore(partition)
        .filter(month -> Days.monthOf(first) < Days.monthOf(month))
        .map(month ->
            "it has a row of %s, and the drops of partition %s before %s have expired. Leave those rows out"
                .formatted(Days.text(first), partition, month));
  }

  /// Why no load may begin without a name yet, if none may. Through a node of release 0.3.0, its
  /// own clients would save the same rows again, under their hash.
  public Optional<String> objectionToNewUnnamed() throws IOException {
    JsonNode level = connection.getJson("/v1/partitions").path("formatLevel");
    return level.asInt(FormatLevel.RELEASE_0_4) < FormatLevel.RELEASE_0_4
        ? Optional.of(LoadManifest.UNNAMED_AWAITS_UPGRADE)
        : Optional.empty();
  }

  /// Returns the rows that this object has been the first to save.
  private long send(Load load, Drops drops) throws IOException {
    try (var uploader = new BatchUploader(BATCHES_IN_FLIGHT, _ -> {})) {
      new LoadUpload(load, this::saveChecked, uploader).add(drops);
      uploader.finish();
    }
    Load sent = find(load.partition(), load.id()).orElseThrow();
    if (!sent.hasAllRows()) {
      throw new IOException(
          "every batch was acknowledged, but load '%s' of partition %s has saved %s of %s rows; see 'depot loads --all'"
              .formatted(sent.id(), sent.partition(), sent.savedRows(), sent.manifest().rows()));
    }
    return rowsSavedByThisClient(sent);
  }

  /// Declares a load, or resumes the one with this id, even if it was closed early. The manifest
  /// that is returned says how to cut the batches: the first to open a load chooses `batchRows`.
  ///
  /// @throws ClusterException with status 409 if the id belongs to other rows, if another load owns
  ///   a day of its period, or if it is [unnamed][LoadManifest#UNNAMED] and not the first
  public Load open(int partition, LoadManifest manifest) throws IOException {
    return openAt(path(partition, manifest.id()), LoadJson.write(manifest));
  }

  /// The same, but a new load is also refused if the partition cannot take its weight.
  public Load open(int partition, LoadManifest manifest, long thousandths) throws IOException {
    return openAt(
        path(partition, manifest.id()), LoadJson.write(manifest).put("thousandths", thousandths));
  }

  /// The same with the admin token, which cannot save the load's batches, but can retract them.
  public Load openToRetract(int partition, LoadManifest manifest) throws IOException {
    return openAt(
        path(partition, manifest.id()).replaceFirst("/v1/", "/v1/admin/"),
        LoadJson.write(manifest));
  }

  private Load openAt(String path, JsonNode opening) throws IOException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(opening);
    return load(ApiRequest.of("PUT", path, JSON, body).conditional());
  }

  /// Saves one batch of an open load, exactly once. The last one to arrive completes the load.
  public BatchAcknowledgment save(int partition, String id, int index, Points drops)
      throws IOException {
    return save(partition, id, index, Drops.of(drops));
  }

  /// The same for drops that may have weights, with one drop to a row.
  public BatchAcknowledgment save(int partition, String id, int index, Drops drops)
      throws IOException {
    return partitions.put(
        partition,
        "%s/batches/%s?sender=%s".formatted(path(partition, id), index, sender),
        LoadManifest.receiptIdOf(id, index),
        drops);
  }

  /// The same for a batch of the very rows whose hash has opened the load. A purge may have
  /// forgotten that batch's own hash, and the refusal then says that it was saved.
  public BatchAcknowledgment saveChecked(Load load, int index, Drops drops) throws IOException {
    try {
      return save(load.partition(), load.id(), index, drops);
    } catch (ClusterException refusal) {
      JsonNode saved = refusal.problem();
      if (refusal.status() != 410 || saved.path("drops").asLong(0) != drops.size()) {
        throw refusal;
      }
      return new BatchAcknowledgment(
          load.partition(),
          saved.path("version").asLong(),
          drops.size(),
          saved.path("shard").asInt(0));
    }
  }

  /// The rows of a load that were first saved by this object's `save`, whatever replies were lost.
  public long rowsSavedByThisClient(int partition, String id) throws IOException {
    return find(partition, id).map(this::rowsSavedByThisClient).orElse(0L);
  }

  /// The same, for a load as it was just listed.
  public long rowsSavedByThisClient(Load load) {
    return load.rowsBySender().getOrDefault(sender, 0L);
  }

  /// Ends an open load as it stands. Its saved rows stay, and its batches are refused from now on.
  public Load close(int partition, String id) throws IOException {
    return load(
        ApiRequest.of("POST", path(partition, id) + "/close", JSON, new byte[0]).conditional());
  }

  public Optional<Load> find(int partition, String id) throws IOException {
    return withId(OptionalInt.of(partition), id).stream().findAny();
  }

  /// The load with a manifest's id, with its hash if it has the same places.
  public Optional<Load> find(int partition, LoadManifest manifest) throws IOException {
    Optional<Load> load = find(partition, manifest.id());
    return load.isEmpty() ? load : Optional.of(comparedWith(load.get(), manifest.sha256()));
  }

  /// A listed load, with its hash if that is of the same places as this one. A token that may not
  /// export gets the hash of a small load only so.
  private Load comparedWith(Load listed, String sha256) throws IOException {
    if (!listed.manifest().lacksHashes()) {
      return listed;
    }
    String filter = "&id=%s&sha256=".formatted(URLEncoder.encode(listed.id(), UTF_8));
    for (String hash : List.of(sha256, sha256.substring(0, LoadManifest.PLACES_HEX_DIGITS))) {
      List<Load> found = list(OptionalInt.of(listed.partition()), filter + hash);
      if (!found.isEmpty()) {
        return found.getFirst();
      }
    }
    return listed;
  }

  /// @param partition empty for all of them
  public List<Load> withId(OptionalInt partition, String id) throws IOException {
    return list(partition, "&id=" + URLEncoder.encode(LoadManifest.requireValidId(id), UTF_8));
  }

  /// The month before which a partition takes no dated drop. Ask only a cluster that takes dates.
  public Optional<YearMonth> expiredBefore(int partition) throws IOException {
    JsonNode reply =
        ClusterConnection.json(
            connection.send(ApiRequest.get("/v1/partitions/%s/expiry".formatted(partition))),
            "partition");
    return reply.optional("before").map(month -> Days.parseMonth(month.asString()));
  }

  /// The loads of a partition whose rows have this hash.
  public List<Load> withHash(int partition, String sha256) throws IOException {
    return list(OptionalInt.of(partition), "&sha256=" + sha256);
  }

  /// In order of partition and id.
  ///
  /// @param partition empty for all of them
  public List<Load> listOpen(OptionalInt partition) throws IOException {
    return list(partition, "&state=open");
  }

  /// In order of partition and id.
  ///
  /// @param partition empty for all of them
  public List<Load> listAll(OptionalInt partition) throws IOException {
    return list(partition, "");
  }

  /// As [#listAll], but a partition that cannot commit answers too, and may then be out of date.
  public List<Load> listForRescue(int partition) throws IOException {
    return list("&partition=" + partition, it -> it.withHeader("Prefer", PartitionClient.RESCUE));
  }

  /// One page of the ids of a partition's batches up to a version, for a backup: 36 bytes for each,
  /// of which the first 16 are the cursor. The last page is empty.
  ///
  /// @param after the last cursor of the page before, in hexadecimal; empty for the first page
  public byte[] receipts(int partition, long version, String after) throws IOException {
    return receipts(ShardId.root(partition), version, after);
  }

  /// The same for any shard, at its own version.
  public byte[] receipts(ShardId shard, long version, String after) throws IOException {
    return page(receiptsPath(shard, version), after);
  }

  /// A page of what a backup keeps of a partition's erasures. It is read as a page of [#receipts]
  /// is.
  public byte[] erasures(int partition, long version, String after) throws IOException {
    return erasures(ShardId.root(partition), version, after);
  }

  /// The same for any shard.
  public byte[] erasures(ShardId shard, long version, String after) throws IOException {
    return page(receiptsPath(shard, version) + "&erasures=true", after);
  }

  private static String receiptsPath(ShardId shard, long version) {
    return "/v1/partitions/%s/receipts?version=%s%s"
        .formatted(shard.partition(), version, shard.isRoot() ? "" : "&shard=" + shard.number());
  }

  private byte[] page(String path, String after) throws IOException {
    HttpResponse<byte[]> page =
        connection.send(ApiRequest.get(after.isEmpty() ? path : path + "&after=" + after));
    if (!page.headers().firstValue("Content-Type").orElse("").equals("application/octet-stream")) {
      throw ClusterConnection.notFromNode(page);
    }
    return page.body();
  }

  private List<Load> list(OptionalInt partition, String filter) throws IOException {
    return list(
        (partition.isPresent() ? "&partition=" + partition.getAsInt() : "") + filter, it -> it);
  }

  private List<Load> list(String query, UnaryOperator<ApiRequest> withHeaders) throws IOException {
    // A page that ends in an alias may overlap the one after it.
    var loads = new LinkedHashMap<String, Load>();
    var next = Optional.of(listPath(query));
    while (next.isPresent()) {
      HttpResponse<byte[]> page = connection.send(withHeaders.apply(ApiRequest.get(next.get())));
      List<Load> listed =
          ClusterConnection.json(page, "loads")
              .path("loads")
              .valueStream()
              .map(LoadJson::read)
              .toList();
      listed.forEach(load -> loads.put(load.partition() + ":" + load.id(), load));
      next = PartitionClient.nextPage(page);
      // A proxy may have left the link out.
      if (next.isEmpty() && mayHaveNextPage(listed)) {
        String cursor = listed.getLast().partition() + ":" + listed.getLast().id();
        next = Optional.of(listPath(query + "&after=" + URLEncoder.encode(cursor, UTF_8)));
      }
    }
    return List.copyOf(loads.values());
  }

  /// False only for the last page of a list. No node ends a page early before it is this long.
  public static boolean mayHaveNextPage(List<Load> page) {
    return page.stream().mapToInt(Load::records).sum() >= MIN_RECORDS_OF_A_FULL_PAGE;
  }

  private static String listPath(String query) {
    return "/v1/loads" + query.replaceFirst("&", "?");
  }

  private Load load(ApiRequest request) throws IOException {
    return LoadJson.read(
        ClusterConnection.json(connection.send(request), "partition", "id", "state", "savedRows"));
  }

  static String path(int partition, String id) {
    return "/v1/partitions/%s/loads/%s".formatted(partition, PartitionClient.pathSegment(id));
  }
}
