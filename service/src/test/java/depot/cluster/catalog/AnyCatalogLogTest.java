package depot.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FormatSamples;
import depot.cluster.archive.PlanChain;
import depot.cluster.roads.RoadMapTable;
import depot.cluster.rpc.JsonCodec;
import depot.geometry.Space;
import depot.store.DurableFiles;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A committed entry that throws ends the catalog for good (SR1). Every kind of its commands has a
/// sample in `formats.txt`. These are applied with other values, in any order, repeated and stale.
class AnyCatalogLogTest {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final int ENTRIES = 800;
  private static final int NODES = 6;
  private static final Map<String, Supplier<CatalogTable>> TABLES =
      Map.of(
          PlanChain.NAME,
          PlanChain::new,
          FenceTable.NAME,
          FenceTable::new,
          RoadMapTable.NAME,
          RoadMapTable::new);

  /// @param form makes the command's body of its JSON
  private record Sample(String table, String form, JsonNode json) {}

  @TempDir private Path directory;
  private RandomGenerator random = new SplittableRandom(0);
  private LeaderTime now = new LeaderTime(1, "p", 2, Instant.parse("2026-01-02T03:04:05Z"));
  private long epoch;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("depot.seeds", 16));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyEntryIsAnsweredAndACheckpointAgreesWithTheLog(long seed) throws IOException {
    random = new SplittableRandom(seed);
    List<Sample> samples = samples();
    CatalogState fromLog = founded();
    CatalogState fromCheckpoints = founded();
    var log = new ArrayList<CatalogState.Command>();
    int accepted = 0;
    while (log.size() < ENTRIES) {
      CatalogState.Command command =
          !log.isEmpty() && random.nextInt(5) == 0 ? anyOf(log) : varied(anyOf(samples));
      byte[] entry = CatalogState.stamped(JsonCodec.encode(command), tick());
      if (isValid(fromLog, entry)) {
        log.add(command);
        byte[] answer = fromLog.apply(entry);
        assertThat(fromCheckpoints.apply(entry))
            .as(() -> new String(command.body(), UTF_8))
            .isEqualTo(answer);
        CatalogState.Verdict verdict = JsonCodec.decode(answer, CatalogState.Verdict.class);
        epoch = verdict.epoch();
        accepted += verdict.refusal().isEmpty() ? 1 : 0;
      }
      if (random.nextInt(20) == 0) {
        fromCheckpoints.restore(checkpoint(fromCheckpoints));
      }
    }
    assertThat(filesOf(fromCheckpoints)).isEqualTo(filesOf(fromLog));
    for (long plan = 1; plan < ENTRIES; plan++) {
      Optional<Long> digest = fromCheckpoints.digestAt(plan);
      assertThat(digest).isIn(fromLog.digestAt(plan), Optional.of(VersionDigest.UNKNOWN_DIGEST));
    }
    assertThat(accepted).isGreaterThan(ENTRIES / 2);
  }

  private static List<Sample> samples() throws IOException {
    var all = new ArrayList<Sample>();
    for (List<String> kind :
        List.of(
            List.of("map change", CatalogState.MAP, "\1%s"),
            List.of("fences entry", FenceTable.NAME, "\1%s"),
            List.of("roads entry", RoadMapTable.NAME, "\1%s"),
            List.of("archive entry", PlanChain.NAME, "%s"),
            List.of("records entry", PlanChain.NAME, "{\"command\":\"records\",\"records\":%s}"))) {
      for (String sample : FormatSamples.samples(kind.getFirst())) {
        all.add(new Sample(kind.get(1), kind.get(2), JSON.readTree(sample)));
        var asItIs =
            new CatalogState.Command(
                "id", kind.get(1), kind.get(2).formatted(sample).getBytes(UTF_8));
        new CatalogState(TABLES, _ -> {}).validate(JsonCodec.encode(asItIs), Integer.MAX_VALUE);
      }
    }
    return all;
  }

  private CatalogState founded() throws IOException {
    var state = new CatalogState(TABLES, _ -> {});
    state.restore(Files.createTempDirectory(directory, "empty"));
    List<Member> nodes =
        IntStream.range(0, NODES - 1)
            .mapToObj(i ->
                new Member("n" + i, "h", 10 + i, 9, "m" + i, List.of(NodeRole.values()), List.of()))
            .toList();
    var founding = new MapChange.Found("id", new ClusterConfig(Space.GEO, 2, 3, 3), nodes);
    for (MapChange change :
        List.of(founding, new MapChange.PlaceGroups(PlacementPolicy.next(founding.firstMap())))) {
      state.apply(
          JsonCodec.encode(
              new CatalogState.Command("id", CatalogState.MAP, JsonCodec.encode(change))));
    }
    return state;
  }

  private LeaderTime tick() {
    long nanos = random.nextInt(40) == 0 ? random.nextLong(100_000_000_000L) : random.nextInt(2);
    long term = now.term() + (random.nextInt(100) == 0 ? 1 : 0);
    now = new LeaderTime(term, "p", now.nanos() + nanos, now.timeOfDay().plusNanos(nanos));
    return now;
  }

  private CatalogState.Command varied(Sample sample) {
    String body = sample.form().formatted(varied("", sample.json()));
    return new CatalogState.Command("id", sample.table(), body.getBytes(UTF_8));
  }

  private JsonNode varied(String name, JsonNode value) {
    if (value.has("timeOfDay") && random.nextInt(8) > 0) {
      return JSON.valueToTree(now);
    } else if (value.isObject()) {
      ObjectNode object = JSON.createObjectNode();
      value.forEachEntry((member, was) -> object.set(member, varied(member, was)));
      return object;
    } else if (value.isArray()) {
      ArrayNode array = JSON.createArrayNode();
      int size = value.isEmpty() || random.nextInt(3) > 0 ? value.size() : random.nextInt(5);
      IntStream.range(0, size).forEach(at -> array.add(varied(name, value.get(at % value.size()))));
      return array;
    } else if (value.isString() && value.asString().matches("n\\d")) {
      return JSON.valueToTree("n" + random.nextInt(NODES));
    } else if (value.isString()
        && List.of("request", "name", "machine", "hash", "remove").contains(name)) {
      return JSON.valueToTree(anyOf(List.of("nightly", "a", "b", "c", "d", "e")));
    } else if (name.equals("seenEpoch")) {
      return JSON.valueToTree(epoch - random.nextInt(3));
    } else if (value.isIntegralNumber() && random.nextInt(4) == 0) {
      return JSON.valueToTree(random.nextInt(-1, 7));
    }
    return value.isBoolean() ? JSON.valueToTree(random.nextBoolean()) : value;
  }

  private static boolean isValid(CatalogState leader, byte[] entry) {
    try {
      leader.validate(entry, FormatLevels.supported().newest());
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Path checkpoint(CatalogState state) throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    state.checkpoint(checkpoint);
    return checkpoint;
  }

  /// Without the digests of plans, of which a checkpoint may know fewer.
  private Map<String, String> filesOf(CatalogState state) throws IOException {
    var files = new TreeMap<String, String>();
    for (Path file : DurableFiles.list(checkpoint(state))) {
      byte[] bytes = Files.readAllBytes(file);
      String name = DurableFiles.name(file);
      ObjectNode saved =
          name.equals(PlanChain.NAME)
              ? JSON.readValue(bytes, ObjectNode.class)
              : JsonCodec.decode(bytes, ObjectNode.class);
      files.put(name, saved.without("publications").toString());
    }
    return files;
  }
}
