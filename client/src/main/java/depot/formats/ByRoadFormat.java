package depot.formats;

import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.ServiceRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/// `roads` is the map's hash, or its name on a cluster. `direction` and `offMap` are as on the
/// command line.
final class ByRoadFormat implements RuleFormat<ByRoad> {
  @Override
  public Class<ByRoad> type() {
    return ByRoad.class;
  }

  @Override
  public List<String> fields() {
    return List.of("roads", "direction", "offMap");
  }

  @Override
  public ByRoad read(JsonValue question, Supplier<Space> space) {
    if (!question.has("roads")) {
      throw new IllegalArgumentException("direction and offMap need roads");
    }
    return new ByRoad(
        question.get("roads").text(),
        question.has("direction")
            ? ByRoad.Direction.parse(question.get("direction").text())
            : ByRoad.Direction.FROM,
        question.has("offMap") && ByRoad.parseOffMap(question.get("offMap").text()),
        null);
  }

  @Override
  public void write(ByRoad rule, ObjectNode question) {
    question
        .put("roads", rule.hash())
        .put("direction", rule.direction().toString())
        .put("offMap", rule.skipsOffMap() ? "skip" : "refuse");
  }

  @Override
  public Optional<Class<? extends ServiceRule.Details>> detailsType() {
    return Optional.of(ByRoad.MapUse.class);
  }
}
