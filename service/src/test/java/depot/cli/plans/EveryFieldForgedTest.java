package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// Forges each value of some plans in turn. A new field of `plan.json` fails this test until a
/// forgery of it is rejected, or it is listed as one that the drops cannot show.
class EveryFieldForgedTest {
  private static final JsonMapper JSON = JsonMapper.shared();

  /// How the plan was asked for and made. With `--url` these are compared with the archive, and
  /// otherwise `depot verify` says that it has not checked them.
  private static final Pattern HISTORY =
      Pattern.compile(
          "(/smallerPlans)?/(id|cluster|issuedAt|publishedAt|question|steps|openLoads|nextSiteId|weighted"
              + "|partitions/(version|digest|shards/shard)|sites/(id|name|columns))(/.*)?");

  @TempDir Path directory;

  private final Set<String> rejected = new TreeSet<>();
  private final Set<String> accepted = new TreeSet<>();

  @Test
  void everyFieldIsCheckedOrIsHistory() throws IOException, ClassNotFoundException {
    var rows = new StringBuilder("lat,lon\n40,40\n-30,20\n80,80\n");
    for (int drop = 0; drop < 200; drop++) {
      rows.append("%s,%s\n".formatted(10 + drop % 7 * 0.11, 10 + drop * 0.013));
    }
    Path drops = write("0.csv", rows.toString());
    Path fixed = write("fixed.csv", "lat,lon\n40,40.1\n-60,100\n");
    Path from = write("from.csv", "lat,lon\n-40,-100\n-45,-100\n");
    Path area =
        write(
            "area.json",
            "{\"type\": \"Polygon\", \"coordinates\": [[[0,-50], [50,-50], [50,50], [0,50], [0,-50]]]}");

    forgeEach(
        plan(
            "moved", drops, "-k=3", "--fixed", fixed, "--from", from, "--within", area, "--only=0"),
        drops);
    Path unsigned = write("unsigned.csv", "lat,lon\n10.3,11\n-10.3,-11\n");
    forgeEach(plan("misplaced", drops, "-k=3", "--fixed", unsigned), drops);
    forgeEach(
        plan("fewest", drops, "--radius=100km", "--rejects", directory.resolve("bad.csv")), drops);
    forgeEach(asOneDocument(plan("curve", drops, "-k=4,5")), drops);

    forgeEach(asIfSplit(plan("split", drops, "-k=3")), drops);

    Path weighted = write("weighted.csv", "lat,lon,kg\n1,1,2.5\n1,2,4\n30,30,7\n");
    forgeEach(plan("weighted", weighted, "-k=2", "--weight-column=kg"), weighted);

    forgeEach(plan("cover", drops, "-k=3", "--cover=95%"), drops);

    forgeEach(plan("capacity", drops, "-k=3", "--capacity=1.5x", "--cover=95%"), drops);
    forgeEach(
        plan("plots", drops, "-k=3", "--capacity=2x", "--sites", fixed, "--per-candidate=2"),
        drops);
    Path examples = Path.of(System.getProperty("depot.root"), "docs/examples");
    Path map = directory.resolve("andorra.roads");
    depot("roads", "import", examples.resolve("andorra.osm.pbf"), "--out", map).exits(0);
    Path driven =
        write("driven.csv", Files.readString(examples.resolve("andorra-drops.csv")) + "1,1\n");
    forgeEach(
        plan("roads", driven, "-k=2", "--roads", map, "--off-map=skip"), driven, "--roads=" + map);

    var fields = new TreeSet<String>();
    addFields(Class.forName("depot.formats.PlanDocument"), "", fields);
    fields.removeIf(field -> rejected.stream().anyMatch(it -> (it + "/").startsWith(field + "/")));
    assertThat(accepted).as("forgeries that passed").allMatch(HISTORY.asMatchPredicate());
    assertThat(fields).as("fields that were not forged").allMatch(HISTORY.asMatchPredicate());
  }

  private Path plan(String name, Object... arguments) {
    var command =
        new ArrayList<Object>(List.of("plan", "--seconds=0", "--out", directory.resolve(name)));
    command.addAll(List.of(arguments));
    depot(command.toArray()).exits(0);
    return directory.resolve(name);
  }

  /// As a cluster gives it.
  private static Path asOneDocument(Path curve) throws IOException {
    var whole = (ObjectNode) JSON.readTree(curve.resolve("5/plan.json"));
    whole.putArray("smallerPlans").add(JSON.readTree(curve.resolve("4/plan.json")));
    JSON.writeValue(curve.resolve("plan.json"), whole);
    Files.copy(curve.resolve("5/certificate.csv"), curve.resolve("certificate.csv"));
    return curve;
  }

  /// As a cluster gives it once its partition has split.
  private static Path asIfSplit(Path plan) throws IOException {
    JsonNode whole = JSON.readTree(plan.resolve("plan.json"));
    var partition = (ObjectNode) whole.at("/partitions/0");
    ArrayNode shards = partition.put("version", 3).putArray("shards");
    shards
        .addObject()
        .put("shard", 0)
        .put("version", 2)
        .put("drops", 3)
        .put("digest", "ab".repeat(8));
    shards
        .addObject()
        .put("shard", 1)
        .put("version", 1)
        .put("drops", partition.path("drops").asLong() - 3);
    JSON.writeValue(plan.resolve("plan.json"), whole);
    return plan;
  }

  private void forgeEach(Path plan, Path drops, String... options) throws IOException {
    Object[] verify = Stream.concat(Stream.of("verify", plan, drops), Stream.of(options)).toArray();
    // A forger would make these agree.
    try (var files = Files.walk(plan)) {
      for (Path file :
          files.filter(it -> it.getFileName().toString().startsWith("sites.")).toList()) {
        Files.delete(file);
      }
    }
    depot(verify).exits(0);
    var honest = (ObjectNode) JSON.readTree(plan.resolve("plan.json"));
    var pointers = new ArrayList<String>();
    addLeaves(honest, "", pointers);
    pointers.addAll(List.of("/name", "/missing/0", "/certificate/kernels"));
    for (String pointer : pointers) {
      JsonNode forged = honest.deepCopy();
      forge(forged, pointer);
      JSON.writeValue(plan.resolve("plan.json"), forged);
      boolean passed = depot(verify).code() != 1;
      (passed ? accepted : rejected).add(pointer.replaceAll("/\\d+", ""));
    }
  }

  private static void forge(JsonNode plan, String pointer) {
    int slash = pointer.lastIndexOf('/');
    String name = pointer.substring(slash + 1);
    JsonNode old = plan.at(pointer);
    Object value =
        switch (name) {
          case "name" -> "nightly";
          case "kernels" -> true;
          // A wider error would still be true.
          case "error" -> -1e6;
          default ->
              old.isBoolean()
                  ? !old.asBoolean()
                  : old.isString()
                      ? old.asString() + "x"
                      : old.isDouble()
                          ? (Object) (1.01 * old.asDouble() + 5)
                          : (Object) (old.asLong() + 1);
        };
    switch (plan.at(pointer.substring(0, slash))) {
      case ObjectNode object -> object.set(name, JSON.valueToTree(value));
      case ArrayNode array when array.isEmpty() -> array.add(1);
      case ArrayNode array -> array.set(Integer.parseInt(name), JSON.<JsonNode>valueToTree(value));
      default -> throw new AssertionError(pointer);
    }
  }

  private static void addLeaves(JsonNode node, String pointer, List<String> leaves) {
    if (node.isObject()) {
      node.forEachEntry((name, child) -> addLeaves(child, pointer + "/" + name, leaves));
    } else if (node.isArray()) {
      for (int i = 0; i < node.size(); i++) {
        addLeaves(node.get(i), pointer + "/" + i, leaves);
      }
    } else if (!node.isNull()) {
      leaves.add(pointer);
    }
  }

  private static void addFields(Type type, String path, Set<String> fields) {
    if (type instanceof ParameterizedType wrapper) {
      addFields(wrapper.getActualTypeArguments()[0], path, fields);
    } else if (type instanceof Class<?> holder && holder.isRecord()) {
      for (RecordComponent field : holder.getRecordComponents()) {
        addFields(field.getGenericType(), path + "/" + field.getName(), fields);
      }
    } else {
      fields.add(path);
    }
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
