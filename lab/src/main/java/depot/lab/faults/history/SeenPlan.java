package depot.lab.faults.history;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// A plan as a client got it. It is read here, and not by depot's own client, because that would
/// refuse some of the very mistakes that must be reported.
record SeenPlan(JsonNode json) {
  record Entry(int partition, long version, long drops) {}

  static SeenPlan parse(String body) {
    var json = (ObjectNode) JsonMapper.shared().readTree(body);
    json.remove("superseded");
    return new SeenPlan(json);
  }

  long id() {
    return json.required("id").asLong();
  }

  Instant issuedAt() {
    return Instant.parse(json.required("issuedAt").asString());
  }

  Optional<String> name() {
    return json.path("name").stringValueOpt();
  }

  boolean complete() {
    return json.required("complete").asBoolean();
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
                entry.required("drops").asLong()))
        .toList();
  }

  @Override
  public String toString() {
    return "plan " + id();
  }
}
