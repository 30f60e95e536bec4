package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SuspectSite;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// `plan.json`. With [CertificateCsv] and any candidate sites it holds all of a plan, and every
/// double comes back bit for bit.
public final class PlanJson {
  private PlanJson() {}

  public static byte[] write(Plan plan) {
    return write(toTree(plan));
  }

  /// Lays a document out with one line for each field, and for each object in an array.
  public static byte[] write(ObjectNode tree) {
    return tree.propertyStream()
        .map(field -> "  \"%s\": %s".formatted(field.getKey(), layOut(field.getValue())))
        .collect(joining(",\n", "{\n", "\n}\n"))
        .getBytes(UTF_8);
  }

  /// Adds the id, `superseded` and `publishedAt` to a plan that was written before its publication,
  /// without parsing its thousands of sites.
  public static byte[] withPublication(
      byte[] written, long id, boolean superseded, Instant publishedAt) {
    byte[] opening = "{\n  \"id\": ".getBytes(UTF_8);
    if (!Arrays.equals(written, 0, opening.length, opening, 0, opening.length)) {
      throw new IllegalArgumentException("a written plan begins with its id");
    }
    int rest = opening.length;
    while (written[rest] != ',') {
      rest++;
    }
    var listed = new ByteArrayOutputStream(written.length + 128);
    listed.writeBytes(opening);
    listed.writeBytes(
        (id + ",\n  \"superseded\": " + superseded + ",\n  \"publishedAt\": \"" + publishedAt + '"')
            .getBytes(UTF_8));
    listed.write(written, rest, written.length - rest);
    return listed.toByteArray();
  }

  /// Fields that it does not know, such as `superseded`, are ignored.
  ///
  /// @param files gives one of the [PlanFiles] by name; only those that the plan has are asked for
  /// @throws BadInputException if a document is malformed, or contradicts itself
  public static Plan read(byte[] planJson, Function<String, byte[]> files) {
    return read(
        planJson,
        header -> CertificateCsv.read(header, files),
        _ -> DropCsv.read(PlanFiles.CANDIDATES, files.apply(PlanFiles.CANDIDATES)));
  }

  /// Reads a plan whose certificate and candidates are kept in some other form.
  ///
  /// @param certificate makes it, given what the plan says of it
  /// @param candidates makes them, given the plan's sites
  public static Plan read(
      byte[] planJson,
      Function<CertificateHeader, Certificate> certificate,
      UnaryOperator<Points> candidates) {
    try {
      return new PlanJsonReader(JsonValue.parse(planJson)).read(certificate, candidates);
    } catch (BadInputException e) {
      throw e;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  /// The document, for a caller that adds to it. The long arrays come last.
  public static ObjectNode toTree(Plan plan) {
    ObjectNode tree = JsonValue.JSON.createObjectNode();
    tree.put("id", plan.id()).put("issuedAt", plan.issuedAt().toString());
    if (plan.publishedAt() != null) {
      tree.put("publishedAt", plan.publishedAt().toString());
    }
    if (plan.question().name() != null) {
      tree.put("name", plan.question().name());
    }
    tree.put("kind", word(plan.question().kind()));
    tree.put("space", plan.space().toString()).put("k", plan.k());
    Scope scope = plan.question().scope();
    if (!scope.hasAllPartitions()) {
      scope.only().forEach(tree.putArray("only")::add);
    }
    tree.put("complete", plan.complete());
    plan.missing().forEach(tree.putArray("missing")::add);
    tree.set("openLoads", JsonValue.JSON.valueToTree(plan.coverage().openLoads()));
    tree.put("exact", plan.service() != null).put("drops", plan.coverage().drops());
    if (scope.hasArea()) {
      tree.put("leftOut", plan.dropsLeftOut());
    }
    putAnswer(tree, plan);
    putCertificate(tree.putObject("certificate"), plan.certificate());
    Plan.SiteStatistics service = plan.service();
    if (service != null) {
      ObjectNode farthest = tree.putObject("farthestDrop");
      Arrays.stream(service.farthestDrop()).forEach(farthest.putArray("at")::add);
      farthest.put("partition", service.farthestPartition());
    }
    tree.set("question", QuestionJson.toTree(plan.question()));
    putHistory(tree, plan);
    putSuspects(tree.putArray("suspects"), plan);
    putPartitions(tree.putArray("partitions"), plan);
    ArrayNode sites = tree.putArray("sites");
    for (int site = 0; site < plan.sites().size(); site++) {
      ObjectNode entry = sites.addObject();
      Arrays.stream(plan.sites().at(site)).forEach(entry.putArray("at")::add);
      putService(entry, plan, site);
    }
    return tree;
  }

  static void putService(ObjectNode entry, Plan plan, int site) {
    Plan.SiteStatistics service = plan.service();
    if (service != null) {
      entry.put("drops", service.drops()[site]).put("radius", service.radii()[site]);
    }
    if (site < plan.fixedSites()) {
      entry.put("fixed", true);
    }
  }

  public static String word(Question.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private static void putCertificate(ObjectNode entry, Certificate certificate) {
    entry.put("centres", certificate.centres().name().toLowerCase(Locale.ROOT));
    entry.put("discs", certificate.discs().count());
    if (certificate.discs().kernelTables() != null) {
      entry.put("kernels", true);
    }
  }

  private static void putAnswer(ObjectNode tree, Plan plan) {
    tree.put("radius", plan.radius());
    switch (plan.question().kind()) {
      case PLAN -> tree.put("lowerBound", plan.lowerBound()).put("factor", plan.factor());
      case FEWEST -> tree.put("leastSites", plan.leastSites());
      case SCORE -> {}
    }
  }

  /// The suspects as the document of a plan lists them; empty if it has no such list.
  ///
  /// @throws BadInputException if the list is malformed, or puts a site in another place
  public static Optional<List<SuspectSite>> suspects(byte[] planJson) {
    try {
      JsonValue json = JsonValue.parse(planJson);
      List<JsonValue> sites = json.get("sites").list();
      return Optional.of(json.get("suspects"))
          .filter(_ -> json.has("suspects"))
          .map(listed -> listed.list().stream().map(entry -> suspect(entry, sites)).toList());
    } catch (IllegalArgumentException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  private static SuspectSite suspect(JsonValue entry, List<JsonValue> sites) {
    int site = entry.get("site").integer();
    if (site < 0
        || site >= sites.size()
        || !numbers(entry.get("at")).equals(numbers(sites.get(site).get("at")))) {
      throw new IllegalArgumentException("%s is not at site %s".formatted(entry.path(), site));
    }
    return new SuspectSite(site, entry.get("drops").count(), entry.get("isolation").number());
  }

  private static List<Double> numbers(JsonValue array) {
    return array.list().stream().map(JsonValue::number).toList();
  }

  private static void putSuspects(ArrayNode suspects, Plan plan) {
    for (SuspectSite suspect : SuspectSite.of(plan)) {
      ObjectNode entry = suspects.addObject().put("site", suspect.site());
      Arrays.stream(plan.sites().at(suspect.site())).forEach(entry.putArray("at")::add);
      entry.put("drops", suspect.drops()).put("isolation", suspect.isolation());
    }
  }

  private static void putHistory(ObjectNode tree, Plan plan) {
    Plan.Movement movement = plan.movement();
    if (movement != null) {
      tree.putObject("movement")
          .put("fromPlan", movement.fromPlan())
          .put("moved", movement.moved())
          .put("meanDistance", movement.meanDistance())
          .put("farthestDistance", movement.farthestDistance());
    }
    ArrayNode steps = tree.putArray("steps");
    for (Plan.Step step : plan.steps()) {
      steps
          .addObject()
          .put("name", step.name())
          .put("seconds", step.seconds())
          .put("bytesMoved", step.bytesMoved());
    }
  }

  private static void putPartitions(ArrayNode partitions, Plan plan) {
    for (Coverage.Entry entry : plan.coverage().entries()) {
      ObjectNode partition =
          partitions
              .addObject()
              .put("partition", entry.partition())
              .put("version", entry.version())
              .put("drops", entry.drops());
      if (entry.digest() != 0) {
        partition.put("digest", HexFormat.of().toHexDigits(entry.digest()));
      }
      if (plan.question().scope().hasArea()) {
        partition.put("leftOut", plan.leftOut().getOrDefault(entry.partition(), 0L));
      }
    }
  }

  private static String layOut(JsonNode value) {
    return value.path(0).isObject()
        ? value
            .valueStream()
            .map(JsonNode::toString)
            .collect(joining(",\n    ", "[\n    ", "\n  ]"))
        : value.toString();
  }
}
