package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import depot.geometry.Points;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.SuspectSite;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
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
  /// @param files gives one of the [PlanFiles] by name; only those that the plan has are asked for.
  ///   Those of its smaller plans are named as `1000/certificate.csv` is
  /// @throws BadInputException if a document is malformed, or contradicts itself
  public static Plan read(byte[] planJson, Function<String, byte[]> files) {
    Plan plan =
        read(
            planJson,
            header ->
                CertificateCsv.read(
                    header,
                    name ->
                        files.apply(
                            header.smallerK() == 0 ? name : header.smallerK() + "/" + name)),
            _ -> DropCsv.read(PlanFiles.CANDIDATES, files.apply(PlanFiles.CANDIDATES)));
    if (plan.question().rules().find(Capacity.class).isEmpty()) {
      return plan;
    }
    try {
      return plan.toBuilder().addDetails(List.of(AssignmentCsv.read(plan, files))).build();
    } catch (BadInputException e) {
      throw e;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new BadInputException(PlanFiles.ASSIGNMENT, String.valueOf(e.getMessage()));
    }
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
      JsonValue document = treeOf(planJson);
      PlanDocument fields = document.bind(PlanDocument.class);
      Plan plan = RuleJson.withDetails(fields.toPlan(certificate, candidates), document);
      fields.compareWeight(plan);
      return plan;
    } catch (BadInputException e) {
      throw e;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  /// The document, for a caller that adds to it.
  public static ObjectNode toTree(Plan plan) {
    ObjectNode tree = JsonValue.JSON.valueToTree(PlanDocument.of(plan));
    RuleJson.writeDetails(plan, tree);
    return tree;
  }

  /// The suspects as the document of a plan lists them; empty if it has no such list.
  ///
  /// @throws BadInputException if the document is malformed, or puts a suspect in another place
  public static Optional<List<SuspectSite>> suspects(byte[] planJson) {
    try {
      return parse(planJson).toSuspects();
    } catch (IllegalArgumentException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  /// What is false among a document's fields that its [Plan] does not hold, such as the towns and
  /// the suspects. Checking them needs no drops.
  ///
  /// @param plan as it was read from the document
  /// @throws BadInputException as for [#suspects]
  public static List<String> falseStatements(byte[] planJson, Plan plan) {
    try {
      return parse(planJson).falseStatements(plan);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  /// A document's [Plan#nextSiteId], if that is more than its sites show.
  ///
  /// @throws BadInputException as for [#suspects]
  public static Optional<Long> nextSiteId(byte[] planJson) {
    try {
      return parse(planJson).nextSiteId();
    } catch (IllegalArgumentException e) {
      throw new BadInputException(PlanFiles.PLAN, String.valueOf(e.getMessage()));
    }
  }

  private static PlanDocument parse(byte[] planJson) {
    return treeOf(planJson).bind(PlanDocument.class);
  }

  /// A large weight has more digits than a double.
  private static JsonValue treeOf(byte[] planJson) {
    return JsonValue.parseKeepingDigits(
        planJson, Set.of("weight", CapacityFormat.CAPACITY, CapacityFormat.MEAN_OF));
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
