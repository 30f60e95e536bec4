package depot.formats;

import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A load as the API and a backup give it.
public final class LoadJson {
  private static final List<String> MANIFEST_MEMBERS =
      List.of("id", "rows", "batchRows", "sha256", "restore", "period", "late", "thousandths");

  /// A load as it was listed may be sent back as its own manifest, and clients of 0.3.0 send the
  /// last three.
  private static final List<String> IGNORED_MEMBERS =
      List.of(
          "partition",
          "state",
          "savedRows",
          "closed",
          "rowsBySender",
          "parts",
          "fingerprints",
          "sample");

  private LoadJson() {}

  /// The body of a request that opens a load.
  public static ObjectNode write(LoadManifest manifest) {
    return withRestOf(
        manifest,
        JsonMapper.shared()
            .createObjectNode()
            .put("id", manifest.id())
            .put("rows", manifest.rows()));
  }

  private static ObjectNode withRestOf(LoadManifest manifest, ObjectNode json) {
    json.put("batchRows", manifest.batchRows())
        .put("sha256", manifest.sha256())
        .put("restore", manifest.restore());
    manifest.period().ifPresent(period -> json.put("period", period.toString()));
    if (manifest.late()) {
      json.put("late", true);
    }
    return json;
  }

  public static ObjectNode write(Load load) {
    LoadManifest manifest = load.manifest();
    ObjectNode json = JsonMapper.shared().createObjectNode();
    json.put("partition", load.partition())
        .put("id", load.id())
        .put("state", load.state().toString());
    json.put("rows", manifest.rows()).put("savedRows", load.savedRows());
    withRestOf(manifest, json);
    if (load.state() == Load.State.RETRACTED_IN_PART) {
      json.put("closed", true);
    }
    load.rowsBySender().forEach(json.putObject("rowsBySender")::put);
    return json;
  }

  /// @throws IllegalArgumentException if it is not what [#write] writes
  public static Load read(JsonNode json) {
    var senders = new LinkedHashMap<String, Long>();
    json.path("rowsBySender").forEachEntry((sender, rows) -> senders.put(sender, rows.asLong(0)));
    Load.State state = Load.State.named(json.path("state").asString(""));
    boolean inPart = state == Load.State.RETRACTED && json.path("closed").asBoolean(false);
    return new Load(
        json.path("partition").asInt(0),
        readManifest(json.path("id").asString(""), json),
        inPart ? Load.State.RETRACTED_IN_PART : state,
        json.path("savedRows").asLong(0),
        senders);
  }

  /// The body of a request that opens a load.
  ///
  /// @throws IllegalArgumentException if a member is unknown, absent or out of range
  public static LoadManifest readOpening(String id, JsonNode json) {
    for (String name : json.propertyNames()) {
      if (!MANIFEST_MEMBERS.contains(name) && !IGNORED_MEMBERS.contains(name)) {
        throw new IllegalArgumentException(
            "a manifest has no member %s, only %s; no load was opened"
                .formatted(BadInputException.quote(name), String.join(", ", MANIFEST_MEMBERS)));
      }
    }
    return readManifest(id, json);
  }

  /// What an opening says that all its rows weigh, or 0.
  ///
  /// @throws IllegalArgumentException if that is no whole number from 0
  public static long readThousandths(JsonNode opening) {
    JsonNode stated = opening.path("thousandths");
    if (opening.hasNonNull("thousandths") && !(stated.canConvertToLong() && stated.asLong() >= 0)) {
      throw new IllegalArgumentException("thousandths is a whole number from 0");
    }
    return stated.asLong(0);
  }

  /// Whether nobody chose the id of an opening. Earlier releases made one of the rows' hash, and
  /// sent fingerprints with it.
  public static boolean isUnnamed(LoadManifest manifest, JsonNode opening) {
    return manifest.id().equals(LoadManifest.UNNAMED)
        || manifest.isNamedByHash()
        || !opening.path("fingerprints").isEmpty();
  }

  private static LoadManifest readManifest(String id, JsonNode json) {
    return new LoadManifest(
        id,
        json.path("rows").asLong(0),
        json.has("batchRows") ? json.path("batchRows").asInt(0) : LoadManifest.MAX_BATCH_ROWS,
        json.path("sha256").asString(""),
        json.path("restore").asBoolean(false),
        json.hasNonNull("period")
            ? Optional.of(LoadPeriod.parse(json.path("period").asString("")))
            : Optional.empty(),
        json.path("late").asBoolean(false));
  }
}
