package depot.client.format;

import depot.bound.Certificate;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Reads `plan.json`. A [Plan] derives some of the fields from others, so those are compared here:
/// otherwise a false one would be lost before any verifier saw it.
record PlanReader(Fields json) {
  /// The factor may be rounded up, to as few as four decimals.
  private static final double FACTOR_ROUNDING = 1e-4;

  Plan read(BiFunction<Space, Double, Certificate> certificate) {
    Space space = Space.named(json.get("space").text());
    List<Fields> sites = json.get("sites").list();
    var places = new Points.Builder(space, sites.size());
    sites.forEach(site -> places.add(point(space, site.get("at")), 0));
    boolean exact = !json.has("exact") || json.get("exact").flag();
    var plan =
        new Plan(
            json.get("id").count(),
            issuedAt(),
            json.has("question")
                ? QuestionJson.read(json.get("question"))
                : Question.of(json.get("k").integer(), Question.DEFAULT_SECONDS),
            coverage(),
            json.get("missing").list().stream().map(Fields::integer).toList(),
            places.build(),
            json.get("radius").number(),
            certificate.apply(space, json.get("lowerBound").number()),
            exact ? service(space, sites) : null,
            movement(),
            steps());
    compareDerivedFields(plan);
    return plan;
  }

  private void compareDerivedFields(Plan plan) {
    int k = plan.question().k();
    json.get("k").require(_ -> json.get("k").integer() == k, "the question's " + k);
    long drops = plan.coverage().drops();
    json.get("drops")
        .require(_ -> json.get("drops").count() == drops, "the partitions' total of " + drops);
    json.get("complete")
        .require(
            _ -> json.get("complete").flag() == plan.complete(),
            "%s when %s partitions are missing".formatted(plan.complete(), plan.missing().size()));
    double ratio = plan.radius() == 0 ? 1 : plan.radius() / plan.lowerBound();
    double excess = json.get("factor").number() - ratio;
    json.get("factor")
        .require(
            _ -> excess >= 0 && excess <= FACTOR_ROUNDING,
            "radius / lowerBound = %s, rounded up".formatted(ratio));
    if (plan.service() == null && json.has("farthestDrop")) {
      throw new IllegalArgumentException("farthestDrop is given, but exact is false");
    }
  }

  private Instant issuedAt() {
    String text = json.get("issuedAt").text();
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "issuedAt must be a time in ISO 8601, not " + BadInputException.quote(text), e);
    }
  }

  private Coverage coverage() {
    return new Coverage(
        json.get("partitions").list().stream()
            .map(entry ->
                new Coverage.Entry(
                    entry.get("partition").integer(),
                    entry.get("version").count(),
                    entry.get("drops").count()))
            .toList());
  }

  private Plan.Service service(Space space, List<Fields> sites) {
    Fields farthest = json.get("farthestDrop");
    return new Plan.Service(
        point(space, farthest.get("at")),
        farthest.get("partition").integer(),
        sites.stream().mapToLong(site -> site.get("drops").count()).toArray(),
        sites.stream().mapToDouble(site -> site.get("radius").number()).toArray());
  }

  private Plan.@Nullable Movement movement() {
    if (!json.has("movement")) {
      return null;
    }
    Fields movement = json.get("movement");
    return new Plan.Movement(
        movement.get("fromPlan").count(),
        movement.get("moved").integer(),
        movement.get("meanDistance").number(),
        movement.get("farthestDistance").number());
  }

  private List<Plan.Step> steps() {
    return (json.has("steps") ? json.get("steps").list() : List.<Fields>of())
        .stream()
            .map(step ->
                new Plan.Step(
                    step.get("name").text(),
                    step.get("seconds").number(),
                    step.get("bytesMoved").count()))
            .toList();
  }

  private static double[] point(Space space, Fields at) {
    double[] point = at.list().stream().mapToDouble(Fields::number).toArray();
    at.require(_ -> point.length == space.axes(), "a point of " + space);
    for (int axis = 0; axis < point.length; axis++) {
      if (!space.allows(axis, point[axis])) {
        throw new IllegalArgumentException(
            at.path() + ": " + space.objection(axis, point[axis]).orElseThrow());
      }
    }
    return point;
  }
}
