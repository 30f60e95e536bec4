package depot.formats;

import depot.geometry.Space;
import depot.plan.NearestSite;
import depot.plan.Plan;
import depot.plan.ServiceRule;
import depot.plan.ServiceRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/// A question's [ServiceRules] in its JSON, and their details in its plan's.
///
/// [NearestSite] has no format here. It is what a question with none of these fields means, and its
/// details are fields of the [PlanDocument].
public final class RuleJson {
  private static final List<RuleFormat<?>> FORMATS =
      List.of(
          new ShorterTripsFormat(),
          new PartialCoverFormat(),
          new CapacityFormat(),
          new ByRoadFormat());

  private RuleJson() {}

  /// The rules alone, as a question has them. Equal rules give equal text, and the default gives
  /// none.
  public static String text(ServiceRules rules) {
    ObjectNode tree = JsonValue.JSON.createObjectNode();
    write(rules, tree);
    return tree.isEmpty() ? "" : tree.toString();
  }

  static List<String> fields() {
    return FORMATS.stream().flatMap(format -> format.fields().stream()).toList();
  }

  static ServiceRules read(JsonValue question, Supplier<Space> space) {
    ServiceRules rules = ServiceRules.DEFAULT;
    for (RuleFormat<?> format : FORMATS) {
      if (format.fields().stream().anyMatch(question::has)) {
        rules = rules.with(format.read(question, space));
      }
    }
    return rules;
  }

  static void write(ServiceRules rules, ObjectNode question) {
    stated(rules).forEach(rule -> write(formatOf(rule), rule, question));
  }

  static void writeDetails(Plan plan, ObjectNode document) {
    for (ServiceRule rule : stated(plan.question().rules())) {
      formatOf(rule)
          .detailsType()
          .flatMap(plan::details)
          .ifPresent(details -> formatOf(rule).writeDetails(rule.name(), details, document));
    }
  }

  /// A plan and its smaller plans, with the details that their document has.
  ///
  /// @throws IllegalArgumentException if some are missing or malformed
  static Plan withDetails(Plan plan, JsonValue document) {
    var details = new ArrayList<ServiceRule.Details>();
    for (ServiceRule rule : stated(plan.question().rules())) {
      formatOf(rule)
          .detailsType()
          .ifPresent(_ -> details.add(formatOf(rule).readDetails(rule.name(), document)));
    }
    List<Plan> smaller =
        IntStream.range(0, plan.smallerPlans().size())
            .mapToObj(i ->
                withDetails(plan.smallerPlans().get(i), document.get("smallerPlans").list().get(i)))
            .toList();
    return plan.toBuilder().addDetails(details).smallerPlans(smaller).build();
  }

  private static List<ServiceRule> stated(ServiceRules rules) {
    return rules.all().stream().filter(rule -> !(rule instanceof NearestSite)).toList();
  }

  /// To leave a rule out would ask a cluster another question.
  private static RuleFormat<?> formatOf(ServiceRule rule) {
    return FORMATS.stream()
        .filter(format -> format.type().isInstance(rule))
        .findAny()
        .orElseThrow(
            () -> new IllegalStateException("RuleJson lists no format for " + rule.name()));
  }

  private static <R extends ServiceRule> void write(
      RuleFormat<R> format, ServiceRule rule, ObjectNode question) {
    format.write(format.type().cast(rule), question);
  }
}
