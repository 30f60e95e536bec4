package depot.lab.faults.history;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A plan as a client got it. It is read here, and not by depot's own client, because that would
/// refuse some of the very mistakes that must be reported.
record ObservedPlan(JsonNode json) {
  private static final List<String> SUBJECT =
      List.of(
          "radius", "score", "fixed", "only", "within", "exclude", "since", "until", "months",
          "undated");

  /// @param shards as the plan lists them, or else shard 0 alone
  record Entry(int partition, long version, long drops, long leftOut, List<Shard> shards) {
    long versionOf(int shard) {
      return shards.stream().filter(it -> it.number == shard).mapToLong(Shard::version).sum();
    }
  }

  record Shard(int number, long version, long drops) {}

  static ObservedPlan parse(String body) {
    var json = (ObjectNode) JsonMapper.shared().readTree(body);
    json.remove("superseded");
    return new ObservedPlan(json);
  }

  /// Whether every file of its certificate is among those that were fetched, by plan.
  boolean hasProofIn(Map<Long, String> certificates, Map<Long, String> discs) {
    return certificates.containsKey(id())
        && (json.at("/certificate/discs").asInt(0) == 0 || discs.containsKey(id()));
  }

  long id() {
    return json.required("id").asLong();
  }

  Instant issuedAt() {
    return Instant.parse(json.required("issuedAt").asString());
  }

  Instant publishedAt() {
    return Instant.parse(json.required("publishedAt").asString());
  }

  Optional<String> name() {
    return json.path("name").stringValueOpt();
  }

  boolean complete() {
    return json.required("complete").asBoolean();
  }

  /// The partitions that its question was limited to, if any.
  Optional<List<Integer>> only() {
    return json.optional("only").map(only -> only.valueStream().map(JsonNode::asInt).toList());
  }

  /// The suite's clusters have no schedule. Only a schedule's plan may leave drops out and still be
  /// the latest of any name.
  boolean canBeLatest(Optional<String> wanted) {
    return complete()
        && only().isEmpty()
        && !question().has("score")
        && (wanted.isPresent()
            ? wanted.equals(name())
            : entries().stream().allMatch(entry -> entry.leftOut() == 0));
  }

  /// Whether it asks more than for k sites anywhere or at drops.
  boolean isWhatIf() {
    return SUBJECT.stream().anyMatch(question()::has) || isAmongCandidates();
  }

  boolean isAmongCandidates() {
    return question().path("sites").asString("").equals("candidates");
  }

  /// Whether the question that it repeats, and against which it is checked, is the one asked.
  boolean answers(JsonNode asked) {
    JsonNode sites = asked.path("sites");
    return (asked.has("k") ? json.path("k").equals(asked.path("k")) : !question().has("k"))
        && name().equals(asked.path("name").stringValueOpt())
        && json.path("only").equals(asked.path("only"))
        && SUBJECT.stream().allMatch(field -> question().path(field).equals(asked.path(field)))
        && question()
            .path("sites")
            .asString("")
            .equals(sites.isArray() ? "candidates" : sites.asString("anywhere"));
  }

  private JsonNode question() {
    return json.path("question");
  }

  private boolean filters() {
    return Stream.of("within", "exclude", "since", "until", "months").anyMatch(question()::has);
  }

  List<Integer> missing() {
    return json.required("missing").valueStream().map(JsonNode::asInt).toList();
  }

  List<Entry> entries() {
    return json.required("partitions")
        .valueStream()
        .map(entry ->
            new Entry(
                entry.required("partition").asInt(),
                entry.required("version").asLong(),
                entry.required("drops").asLong(),
                filters() ? entry.required("leftOut").asLong() : 0,
                entry.has("shards")
                    ? entry.get("shards").valueStream().map(ObservedPlan::shard).toList()
                    : List.of(shard(entry))))
        .toList();
  }

  private static Shard shard(JsonNode entry) {
    return new Shard(
        entry.path("shard").asInt(0),
        entry.required("version").asLong(),
        entry.required("drops").asLong());
  }

  @Override
  public String toString() {
    return "plan " + id();
  }
}
