package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Effort;
import depot.plan.Goal;
import depot.plan.Naming;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SiteColumns;
import depot.plan.SiteConstraints;
import depot.plan.Siting;
import depot.plan.StartingSites;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A question as the body of `POST /v1/plans`. It needs one of `k`, `radius` and `score`.
public final class QuestionJson {
  private static final List<String> FIELDS =
      Stream.concat(
              Stream.of(
                  "k",
                  "radius",
                  "score",
                  "fixed",
                  "sites",
                  "only",
                  "within",
                  "exclude",
                  "space",
                  "seconds",
                  "factor",
                  "epsilon",
                  "allowPartial",
                  "fresh",
                  "from",
                  "maxMoved",
                  "oneRound",
                  "threads",
                  "name",
                  "columns"),
              Stream.concat(WindowJson.FIELDS.stream(), RuleJson.fields().stream()))
          .toList();

  private QuestionJson() {}

  /// Equal questions give equal bytes. Candidate sites are packed.
  public static byte[] write(Question question) {
    ObjectNode tree = toTree(question);
    if (question.siting() instanceof Siting.Among among) {
      tree.putObject("sites").put("base64", StreamingQuestionParser.pack(among.candidates()));
    }
    GivenSitesJson.putColumns(tree, "fixed", question.columns().fixed());
    GivenSitesJson.putColumns(tree, "sites", question.columns().candidates());
    GivenSitesJson.putColumns(tree, "from", question.columns().from());
    return JsonValue.JSON.writeValueAsBytes(tree);
  }

  /// Checks a question in the form that [#write] gives it. That has a value for every site in every
  /// column, and is in UTF-8, so it may break a limit that the user's text kept.
  ///
  /// @throws IllegalArgumentException naming the limit
  public static void requireReadableWhenWritten(Question question, int maxBytes) {
    byte[] written = write(question);
    if (written.length > maxBytes) {
      throw new IllegalArgumentException(
          "with all its columns filled in, the question has %s bytes, and the limit is %s"
              .formatted(written.length, maxBytes));
    }
    var _ = new StreamingQuestionParser(written);
  }

  /// Reads a question that names its `space` if it has points, as those from [#write] do. An
  /// unknown field is refused, since to ignore one would answer another question. Its polygons are
  /// not validated again: that was done where the question was first taken.
  ///
  /// @throws IllegalArgumentException naming the field and its value
  public static Question read(byte[] json) {
    var body = new StreamingQuestionParser(json);
    JsonValue rest = body.rest();
    return read(rest, () -> Space.named(rest.get("space").text()), body::candidates);
  }

  /// Reads a user's question about drops of a known space.
  ///
  /// @param validator throws [IllegalArgumentException] for a polygon that it refuses
  public static Question read(byte[] json, Space space, GeoJsonPolygons.Validator validator) {
    var body = new StreamingQuestionParser(json);
    JsonValue rest = body.rest();

    if (rest.has("space") && Space.named(rest.get("space").text()) != space) {
      throw new IllegalArgumentException(
          "the question's points are of space %s, but the drops are of space %s"
              .formatted(rest.get("space").text(), space));
    }
    return read(rest, () -> space, body::candidates, validator);
  }

  /// Without the candidate sites themselves.
  static ObjectNode toTree(Question question) {
    ObjectNode tree = JsonValue.JSON.createObjectNode();
    switch (question.goal()) {
      case Goal.MinRadius goal when goal.smallerKs().isEmpty() -> tree.put("k", goal.k());
      case Goal.MinRadius goal -> {
        ArrayNode ks = tree.putArray("k");
        goal.smallerKs().forEach(ks::add);
        ks.add(goal.k());
      }
      case Goal.MinSites goal -> tree.put("radius", goal.radius());
      case Goal.Score _ -> {}
    }
    tree.put("seconds", question.seconds())
        .put("factor", question.factor())
        .put("epsilon", question.epsilon())
        .put("sites", word(question.siting()))
        .put("allowPartial", question.allowPartial())
        .put("fresh", question.fresh())
        .put("oneRound", question.oneRound());
    if (question.threads() > 0) {
      tree.put("threads", question.threads());
    }
    if (question.name() != null) {
      tree.put("name", question.name());
    }
    if (question.maxMoved() < Question.MAX_SITES) {
      tree.put("maxMoved", question.maxMoved());
    }
    putPlaces(tree, question);
    putScope(tree, question.scope());
    WindowJson.write(question.scope().window(), tree);
    RuleJson.write(question.rules(), tree);
    return tree;
  }

  static Question read(JsonValue json, Supplier<Space> space, Function<Space, Points> candidates) {
    return read(json, space, candidates, _ -> {});
  }

  private static Question read(
      JsonValue json,
      Supplier<Space> space,
      Function<Space, Points> candidates,
      GeoJsonPolygons.Validator check) {
    for (String name : json.node().propertyNames()) {
      if (!FIELDS.contains(name)) {
        throw new IllegalArgumentException(
            "unknown field %s; expected some of %s".formatted(quote(name), FIELDS));
      }
    }
    if (Stream.of("k", "radius", "score").filter(json::has).count() > 1) {
      throw new IllegalArgumentException("give only one of k, radius and score");
    }
    Goal goal = goal(json, space);
    Optional<GivenSitesJson> fixed = fixed(json, space);
    Optional<GivenSitesJson> from = givenSites(json, "from", space);
    return new Question(
        goal,
        RuleJson.read(json, space),
        new Scope(
            only(json),
            polygons(json, "within", check),
            polygons(json, "exclude", check),
            WindowJson.read(json)),
        new SiteConstraints(
            siting(json, () -> candidates.apply(space.get())),
            fixed.map(GivenSitesJson::points).orElse(null)),
        new StartingSites(
            json.has("fresh") && json.get("fresh").flag(),
            from.map(GivenSitesJson::points).orElse(null),
            json.has("maxMoved") ? json.get("maxMoved").integer() : Question.MAX_SITES),
        effort(json),
        new Naming(
            json.has("name") ? json.get("name").text() : null,
            new SiteColumns.Given(
                columns(json, "fixed", fixed),
                columns(json, "sites", Optional.empty()),
                columns(json, "from", from))));
  }

  private static Goal goal(JsonValue json, Supplier<Space> space) {
    if (json.has("score")) {
      return new Goal.Score();
    }
    if (json.has("radius")) {
      JsonValue radius = json.get("radius");
      return new Goal.MinSites(
          json.has("roads") && radius.node().isString()
              ? TimeLiteral.seconds("radius", radius.text())
              : radius(radius, space));
    }
    JsonValue k = json.get("k");
    List<JsonValue> values = k.node().isArray() && !k.node().isEmpty() ? k.list() : List.of(k);
    return Goal.MinRadius.of(values.stream().map(QuestionJson::k).toList());
  }

  private static Effort effort(JsonValue json) {
    return new Effort(
        json.has("seconds") ? json.get("seconds").number() : Question.DEFAULT_SECONDS,
        json.has("factor") ? json.get("factor").number() : 1,
        json.has("epsilon") ? json.get("epsilon").number() : Question.DEFAULT_EPSILON,
        json.has("threads") ? json.get("threads").integer() : 0,
        json.has("oneRound") && json.get("oneRound").flag(),
        json.has("allowPartial") && json.get("allowPartial").flag());
  }

  private static SiteColumns columns(JsonValue json, String kind, Optional<GivenSitesJson> sites) {
    var columns =
        new LinkedHashMap<>(
            sites.map(GivenSitesJson::columns).orElse(SiteColumns.NONE).valuesByName());
    if (json.has("columns")) {
      JsonValue tables = json.get("columns");
      tables.require(
          node ->
              node.isObject() && Set.of("fixed", "sites", "from").containsAll(node.propertyNames()),
          "an object with some of fixed, sites and from");
      if (tables.has(kind)) {
        columns.putAll(GivenSitesJson.readColumns(tables.get(kind)).valuesByName());
      }
    }
    return new SiteColumns(columns);
  }

  private static Optional<GivenSitesJson> givenSites(
      JsonValue json, String name, Supplier<Space> space) {
    return json.has(name)
        ? Optional.of(GivenSitesJson.read(space.get(), json.get(name)))
        : Optional.empty();
  }

  private static String word(Siting siting) {
    return switch (siting) {
      case Siting.Anywhere _ -> "anywhere";
      case Siting.AtDrops _ -> "drops";
      case Siting.Among _ -> StreamingQuestionParser.CANDIDATES;
    };
  }

  private static void putPlaces(ObjectNode tree, Question question) {
    if (question.siting() instanceof Siting.Among among) {
      tree.put("space", among.candidates().space().toString());
    }
    Points from = question.from();
    if (from != null) {
      tree.put("space", from.space().toString());
      tree.set("from", PointJson.toTree(from));
    }
    Points fixed = question.fixed();
    if (fixed != null) {
      tree.put("space", fixed.space().toString());
      tree.set(question.kind() == Question.Kind.SCORE ? "score" : "fixed", PointJson.toTree(fixed));
    }
  }

  private static void putScope(ObjectNode tree, Scope scope) {
    if (!scope.hasAllPartitions()) {
      scope.only().forEach(tree.putArray("only")::add);
    }
    if (!scope.within().isEmpty()) {
      tree.set("within", GeoJsonPolygons.toTree(scope.within()));
    }
    if (!scope.exclude().isEmpty()) {
      tree.set("exclude", GeoJsonPolygons.toTree(scope.exclude()));
    }
  }

  private static int k(JsonValue k) {
    int sites = k.integer();
    if (sites == 0) {
      throw new IllegalArgumentException(
          "k must be from 1 to %s, not 0".formatted(Question.MAX_SITES));
    }
    return sites;
  }

  private static double radius(JsonValue radius, Supplier<Space> space) {
    return radius.node().isString()
        ? DistanceLiteral.parse(radius.text()).in(space.get())
        : radius.require(_ -> radius.number() > 0, "above 0").asDouble();
  }

  private static Siting siting(JsonValue json, Supplier<Points> candidates) {
    String word = json.has("sites") ? json.get("sites").text() : "anywhere";
    return switch (word) {
      case "anywhere" -> Siting.ANYWHERE;
      case "drops" -> Siting.AT_DROPS;
      case StreamingQuestionParser.CANDIDATES -> new Siting.Among(candidates.get());
      default ->
          throw new IllegalArgumentException(
              "sites must be anywhere or drops, or an array of points, not " + quote(word));
    };
  }

  private static Optional<GivenSitesJson> fixed(JsonValue json, Supplier<Space> space) {
    if (json.has("score") && json.has("fixed")) {
      throw new IllegalArgumentException(
          "a score takes all its depots in score, and none in fixed");
    }
    return givenSites(json, json.has("score") ? "score" : "fixed", space);
  }

  private static List<Integer> only(JsonValue json) {
    if (!json.has("only")) {
      return List.of();
    }
    JsonValue only = json.get("only");
    only.require(node -> !node.isEmpty(), "an array of partitions");
    return only.list().stream().map(JsonValue::integer).toList();
  }

  private static List<Polygon> polygons(
      JsonValue json, String name, GeoJsonPolygons.Validator check) {
    return json.has(name) ? GeoJsonPolygons.read(json.get(name), check) : List.of();
  }
}
