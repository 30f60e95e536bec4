package depot.formats;

import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.ServiceRule;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;

/// `capacity` is a weight, or a text such as `"2x"` or `"300/day"`. `fixedCapacities` and
/// `candidateCapacities` have the depots' own, with null for none; they are filled from the column
/// `capacity`. A plan states the resulting figure as its own `capacity`. A question has
/// `perCandidate` only if that is above 1.
final class CapacityFormat implements RuleFormat<Capacity> {
  static final String CAPACITY = "capacity";
  static final String MEAN_OF = "capacityMeanOf";
  private static final String GUARANTEED = "factorGuaranteed";
  private static final String PER_CANDIDATE = "perCandidate";
  private static final String FIXED = "fixedCapacities";
  private static final String CANDIDATES = "candidateCapacities";

  @Override
  public Class<Capacity> type() {
    return Capacity.class;
  }

  @Override
  public List<String> fields() {
    return List.of(CAPACITY, FIXED, CANDIDATES, PER_CANDIDATE);
  }

  @Override
  public Capacity read(JsonValue question, Supplier<Space> space) {
    if (question.has(PER_CANDIDATE) && !question.has(CAPACITY)) {
      throw new IllegalArgumentException(Capacity.PER_CANDIDATE_NEEDS_CAPACITY);
    }
    return Capacity.parse(text(question.get(CAPACITY)))
        .withOwn(texts(question, FIXED), texts(question, CANDIDATES))
        .withPerCandidate(perCandidate(question, 1));
  }

  @Override
  public void write(Capacity rule, ObjectNode question) {
    question.set(
        CAPACITY,
        rule.unit() == Capacity.Unit.WEIGHT
            ? node(rule.amount())
            : JsonValue.JSON.valueToTree(rule.text()));
    if (!rule.fixed().isEmpty()) {
      question.putArray(FIXED).addAll(rule.fixed().stream().map(CapacityFormat::node).toList());
    }
    if (!rule.candidates().isEmpty()) {
      question
          .putArray(CANDIDATES)
          .addAll(rule.candidates().stream().map(CapacityFormat::node).toList());
    }
    if (rule.perCandidate() > 1) {
      question.put(PER_CANDIDATE, rule.perCandidate());
    }
  }

  @Override
  public Optional<Class<? extends ServiceRule.Details>> detailsType() {
    return Optional.of(Capacity.Outcome.class);
  }

  @Override
  public void writeDetails(String name, ServiceRule.Details details, ObjectNode document) {
    var outcome = (Capacity.Outcome) details;
    if (outcome.perDepot() > 0) {
      document.put(CAPACITY, Weights.decimal(outcome.perDepot()));
    }
    if (outcome.meanOf() > 0) {
      document.put(MEAN_OF, Weights.decimal(outcome.meanOf()));
    }
    if (outcome.perCandidate() > 0) {
      document.put(PER_CANDIDATE, outcome.perCandidate());
    }
    document.put(GUARANTEED, outcome.factorGuaranteed());
  }

  @Override
  public ServiceRule.Details readDetails(String name, JsonValue document) {
    return new Capacity.Outcome(
        document.get(GUARANTEED).flag(),
        thousandths(document, CAPACITY),
        thousandths(document, MEAN_OF),
        perCandidate(document, 0));
  }

  private static int perCandidate(JsonValue object, int absent) {
    return object.has(PER_CANDIDATE) ? object.get(PER_CANDIDATE).integer() : absent;
  }

  private static long thousandths(JsonValue document, String field) {
    return document.has(field)
        ? PlanDocument.thousandths(
            field,
            Optional.of(
                document
                    .get(field)
                    .require(it -> it.isNumber() && it.asDouble() > 0, "a weight")
                    .decimalValue()))
        : 0;
  }

  private static List<String> texts(JsonValue question, String field) {
    return question.has(field)
        ? question.get(field).list().stream().map(it -> it.node().isNull() ? "" : text(it)).toList()
        : List.of();
  }

  private static String text(JsonValue amount) {
    if (amount.node().isString() || amount.node().isIntegralNumber()) {
      return amount.node().asString();
    }
    double number = amount.number();
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number).toPlainString()
        : Double.toString(number);
  }

  /// A number, unless a reader that takes those for doubles would lose digits.
  private static JsonNode node(long thousandths) {
    BigDecimal weight = Weights.decimal(thousandths);
    return thousandths == 0
        ? NullNode.getInstance()
        : weight.precision() <= 15
            ? DecimalNode.valueOf(weight)
            : JsonValue.JSON.valueToTree(weight.toString());
  }
}
