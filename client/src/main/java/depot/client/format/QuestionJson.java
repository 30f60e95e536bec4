package depot.client.format;

import static depot.client.format.BadInputException.quote;

import depot.plan.Question;
import depot.search.Siting;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/// A question as the body of `POST /v1/plans`. Every field but `k` is optional.
public final class QuestionJson {
  private static final List<String> FIELDS =
      List.of(
          "k",
          "seconds",
          "factor",
          "epsilon",
          "sites",
          "allowPartial",
          "fresh",
          "oneRound",
          "threads",
          "name");

  private QuestionJson() {}

  public static byte[] write(Question question) {
    return Fields.JSON.writeValueAsBytes(toTree(question));
  }

  /// An unknown field is refused, since to ignore one would answer another question.
  ///
  /// @throws IllegalArgumentException naming the field and its value
  public static Question read(byte[] json) {
    return read(Fields.parse(json));
  }

  /// The siting called `anywhere` or `drops`.
  public static Siting siting(String name) {
    return switch (name) {
      case "anywhere" -> Siting.ANYWHERE;
      case "drops" -> Siting.AT_DROPS;
      default ->
          throw new IllegalArgumentException("sites must be anywhere or drops, not " + quote(name));
    };
  }

  static ObjectNode toTree(Question question) {
    String sites =
        switch (question.siting()) {
          case Siting.Anywhere() -> "anywhere";
          case Siting.AtDrops() -> "drops";
          case Siting.Among _ -> "candidates";
        };
    ObjectNode tree =
        Fields.JSON
            .createObjectNode()
            .put("k", question.k())
            .put("seconds", question.seconds())
            .put("factor", question.factor())
            .put("epsilon", question.epsilon())
            .put("sites", sites)
            .put("allowPartial", question.allowPartial())
            .put("fresh", question.fresh())
            .put("oneRound", question.oneRound());
    if (question.threads() > 0) {
      tree.put("threads", question.threads());
    }
    return question.name() == null ? tree : tree.put("name", question.name());
  }

  static Question read(Fields json) {
    for (String name : json.node().propertyNames()) {
      if (!FIELDS.contains(name)) {
        throw new IllegalArgumentException(
            "unknown field %s; expected some of %s".formatted(quote(name), FIELDS));
      }
    }
    return new Question(
        json.get("k").integer(),
        json.has("seconds") ? json.get("seconds").number() : Question.DEFAULT_SECONDS,
        json.has("factor") ? json.get("factor").number() : 1,
        json.has("epsilon") ? json.get("epsilon").number() : Question.DEFAULT_EPSILON,
        json.has("sites") ? siting(json.get("sites").text()) : Siting.ANYWHERE,
        json.has("allowPartial") && json.get("allowPartial").flag(),
        json.has("fresh") && json.get("fresh").flag(),
        json.has("oneRound") && json.get("oneRound").flag(),
        json.has("threads") ? json.get("threads").integer() : 0,
        json.has("name") ? json.get("name").text() : null);
  }
}
