package depot.formats;

import depot.geometry.Space;
import depot.plan.ServiceRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/// The JSON of one type of [ServiceRule], in a question and in a plan. [RuleJson] lists them.
interface RuleFormat<R extends ServiceRule> {
  Class<R> type();

  /// Its fields of a question. One that has any of them has the rule.
  List<String> fields();

  /// Reads what a user wrote, and what [#write] did.
  ///
  /// @param space only a user's question is sure to have one, so `write` must give what needs none
  /// @throws IllegalArgumentException naming the field and its value
  R read(JsonValue question, Supplier<Space> space);

  /// Equal rules must give equal JSON, since a request's id is a hash of it.
  void write(R rule, ObjectNode question);

  /// The record that a plan's document has under the rule's name, if it has one. The names of its
  /// components are the format.
  Optional<Class<? extends ServiceRule.Details>> detailsType();

  /// @param name the rule's
  default void writeDetails(String name, ServiceRule.Details details, ObjectNode document) {
    document.set(name, JsonValue.JSON.valueToTree(details));
  }

  /// Reads what [#writeDetails] wrote.
  default ServiceRule.Details readDetails(String name, JsonValue document) {
    JsonValue stated = document.get(name);
    stated.require(node -> node.isObject(), "an object");
    return stated.bind(detailsType().orElseThrow());
  }
}
