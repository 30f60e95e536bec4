package depot.formats;

import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.ServiceRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/// `roads` is the map's hash. `direction` and `offMap` are as on the command line.
final class ByRoadFormat implements RuleFormat<ByRoad> {
  @Override
  public Class<ByRoad> type() {
    return ByRoad.class;
  }

  @Override
  public List<String> fields() {
    return List.of("roads", "direction", "offMap");
  }

  /// For a question that a cluster is to answer.
  void refuseOnCluster(JsonValue question) {
    if (fields().stream().anyMatch(question::has)) {
      throw new IllegalArgumentException(
          "roads, direction and offMap cannot be asked of a cluster, which holds no road maps."
              + " Plan by road over files, with 'depot plan FILE... --roads MAP'");
    }
  }

  @Override
  public ByRoad read(JsonValue question, Supplier<Space> space) {
    return new ByRoad(
        question.get("roads").text(),
        ByRoad.Direction.parse(question.get("direction").text()),
        ByRoad.parseOffMap(question.get("offMap").text()),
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
