package depot.formats;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Reads `plan.json`. A [Plan] derives some of the fields from others, so those are compared here:
/// otherwise a false one would be lost before any verifier saw it.
record PlanJsonReader(JsonValue json) {
  /// The factor may be rounded up, to as few as four decimals.
  private static final double FACTOR_ROUNDING = 1e-4;

  Plan read(
      Function<CertificateHeader, Certificate> certificate, UnaryOperator<Points> candidates) {
    Space space = Space.named(json.get("space").text());
    List<JsonValue> sites = json.get("sites").list();
    var places = new Points.Builder(space, sites.size());
    sites.forEach(site -> places.add(PointJson.read(space, site.get("at")), 0));
    boolean exact = !json.has("exact") || json.get("exact").flag();
    Question question =
        json.has("question")
            ? QuestionJson.read(
                json.get("question"), () -> space, _ -> candidates.apply(places.build()))
            : Question.of(json.get("k").integer(), Question.DEFAULT_SECONDS);
    question.requireCompatible(space, Set.copyOf(question.scope().only()));
    Question.Kind kind = question.kind();
    var plan =
        new Plan(
            json.get("id").count(),
            instant("issuedAt"),
            question,
            coverage(),
            json.get("missing").list().stream().map(JsonValue::integer).toList(),
            places.build(),
            json.get("radius").number(),
            certificate.apply(certificateHeader(space, kind)),
            exact ? service(space, sites) : null,
            movement(),
            steps(),
            leftOut(),
            kind == Question.Kind.FEWEST ? json.get("leastSites").integer() : 0,
            json.has("publishedAt") ? instant("publishedAt") : null);
    compareDerivedFields(plan);
    compareFieldsOfTheQuestion(plan, sites);
    return plan;
  }

  private CertificateHeader certificateHeader(Space space, Question.Kind kind) {
    JsonValue stated = json.get("certificate");
    String centres = stated.has("centres") ? stated.get("centres").text() : "anywhere";
    return new CertificateHeader(
        space,
        kind == Question.Kind.PLAN ? json.get("lowerBound").number() : 0,
        switch (centres) {
          case "anywhere" -> Certificate.Centres.ANYWHERE;
          case "drops" -> Certificate.Centres.DROPS;
          default ->
              throw new IllegalArgumentException(
                  "certificate.centres must be anywhere or drops, not "
                      + BadInputException.quote(centres));
        },
        stated.has("discs") ? stated.get("discs").integer() : 0,
        stated.has("kernels") && stated.get("kernels").flag());
  }

  private void compareDerivedFields(Plan plan) {
    int k = plan.k();
    json.get("k").require(_ -> json.get("k").integer() == k, "the question's " + k);
    long drops = plan.coverage().drops();
    json.get("drops")
        .require(_ -> json.get("drops").count() == drops, "the partitions' total of " + drops);
    json.get("complete")
        .require(
            _ -> json.get("complete").flag() == plan.complete(),
            "%s when %s partitions are missing".formatted(plan.complete(), plan.missing().size()));
    if (plan.service() == null && json.has("farthestDrop")) {
      throw new IllegalArgumentException("farthestDrop is given, but exact is false");
    }
    if (plan.question().kind() == Question.Kind.PLAN) {
      compareFactor(plan);
    } else if (json.has("lowerBound") || json.has("factor")) {
      throw new IllegalArgumentException(
          "lowerBound or factor is given, but the question has no k");
    }
  }

  private void compareFactor(Plan plan) {
    double ratio = plan.radius() == 0 ? 1 : plan.radius() / plan.lowerBound();
    double excess = json.get("factor").number() - ratio;
    json.get("factor")
        .require(
            _ -> excess >= 0 && excess <= FACTOR_ROUNDING,
            "radius / lowerBound = %s, rounded up".formatted(ratio));
  }

  /// What narrows a plan must show at its top, or it could pass for a plan of all the drops.
  private void compareFieldsOfTheQuestion(Plan plan, List<JsonValue> sites) {
    String kind = PlanJson.word(plan.question().kind());
    if (json.has("kind") || plan.question().kind() != Question.Kind.PLAN) {
      json.get("kind").require(_ -> json.get("kind").text().equals(kind), "the question's " + kind);
    }
    Scope scope = plan.question().scope();
    if (json.has("only") || !scope.hasAllPartitions()) {
      json.get("only").require(json.get("question").get("only").node()::equals, "the question's");
    }
    if (json.has("leftOut") || scope.hasArea()) {
      long total = plan.dropsLeftOut();
      json.get("leftOut")
          .require(_ -> json.get("leftOut").count() == total, "the partitions' total of " + total);
    }
    for (int site = 0; site < sites.size(); site++) {
      JsonValue fixed = sites.get(site).get("fixed");
      if (fixed.node().asBoolean(false) != site < plan.fixedSites()) {
        throw new IllegalArgumentException(fixed.path() + " does not agree with the question");
      }
    }
  }

  private SortedMap<Integer, Long> leftOut() {
    var leftOut = new TreeMap<Integer, Long>();
    for (JsonValue entry : json.get("partitions").list()) {
      if (entry.has("leftOut") && entry.get("leftOut").count() != 0) {
        leftOut.put(entry.get("partition").integer(), entry.get("leftOut").count());
      }
    }
    return leftOut;
  }

  private Instant instant(String field) {
    String text = json.get(field).text();
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          field + " must be a time in ISO 8601, not " + BadInputException.quote(text), e);
    }
  }

  private Coverage coverage() {
    return new Coverage(
        json.get("partitions").list().stream()
            .map(entry ->
                new Coverage.Entry(
                    entry.get("partition").integer(),
                    entry.get("version").count(),
                    entry.get("drops").count(),
                    digest(entry)))
            .toList(),
        openLoads());
  }

  private List<OpenLoad> openLoads() {
    return (json.has("openLoads") ? json.get("openLoads").list() : List.<JsonValue>of())
        .stream()
            .map(load ->
                new OpenLoad(
                    load.get("partition").integer(),
                    load.get("id").text(),
                    load.get("rows").count(),
                    load.get("savedRows").count()))
            .toList();
  }

  private static long digest(JsonValue entry) {
    return entry.has("digest")
        ? HexFormat.fromHexDigitsToLong(
            entry
                .get("digest")
                .require(
                    n -> n.isString() && n.stringValue().matches("[0-9a-f]{16}"),
                    "16 hexadecimal digits")
                .stringValue())
        : 0;
  }

  private Plan.SiteStatistics service(Space space, List<JsonValue> sites) {
    JsonValue farthest = json.get("farthestDrop");
    return new Plan.SiteStatistics(
        PointJson.read(space, farthest.get("at")),
        farthest.get("partition").integer(),
        sites.stream().mapToLong(site -> site.get("drops").count()).toArray(),
        sites.stream().mapToDouble(site -> site.get("radius").number()).toArray());
  }

  private Plan.@Nullable Movement movement() {
    if (!json.has("movement")) {
      return null;
    }
    JsonValue movement = json.get("movement");
    return new Plan.Movement(
        movement.get("fromPlan").count(),
        movement.get("moved").integer(),
        movement.get("meanDistance").number(),
        movement.get("farthestDistance").number());
  }

  private List<Plan.Step> steps() {
    return (json.has("steps") ? json.get("steps").list() : List.<JsonValue>of())
        .stream()
            .map(step ->
                new Plan.Step(
                    step.get("name").text(),
                    step.get("seconds").number(),
                    step.get("bytesMoved").count()))
            .toList();
  }
}
