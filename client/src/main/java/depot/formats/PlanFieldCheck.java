package depot.formats;

import static depot.formats.PlanDocument.leavesDropsOut;
import static depot.formats.PlanDocument.mustBe;
import static depot.formats.PlanDocument.required;
import static depot.formats.PlanDocument.thousandths;

import depot.formats.PlanDocument.CertificateEntry;
import depot.formats.PlanDocument.SiteEntry;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.Demand;
import depot.plan.Plan;
import depot.plan.Question;
import depot.verify.Verifier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Holds the fields of a `plan.json` against each other. A [Plan] derives some of them from others,
/// so a false one would otherwise be lost before any verifier saw it.
record PlanFieldCheck(PlanDocument document) {
  /// The factor may be rounded up, to as few as four decimals.
  private static final double FACTOR_ROUNDING = 1e-4;

  private static final int MAX_FALSE_FIELDS_LISTED = 3;

  /// What is false among the fields that a [Plan] does not hold, and so no [Verifier] sees.
  ///
  /// @param plan what [#toPlan] made of this document
  List<String> falseStatements(Plan plan) {
    var faults = new ArrayList<String>();
    PlanDocument actual = PlanDocument.of(plan.forEachK().getLast());
    if (document.question().isPresent()) {
      compare("name", document.name(), actual.name(), faults);
      compare("exact", document.exact(), Optional.of(!plan.question().oneRound()), faults);
      compare(
          "question.space",
          document.question().map(json -> json.get("space")).map(json -> json.asString("")),
          Optional.of(document.space()),
          faults);
    }
    compare(
        "certificate.kernels",
        document.certificate().flatMap(CertificateEntry::kernels),
        Optional.of(plan.certificate().discs().kernelTables() != null),
        faults);
    compare("nextSiteId", document.nextSiteId(), Optional.of(plan.nextSiteId()), faults);
    compare("misplaced", document.misplaced(), actual.misplaced(), faults);
    compare("leastSites", document.leastSites(), actual.leastSites(), faults);
    for (int site = 0;
        site < document.sites().size() && faults.size() < MAX_FALSE_FIELDS_LISTED;
        site++) {
      SiteEntry stated = document.sites().get(site);
      SiteEntry own = actual.sites().get(site);
      String path = "sites[%s].".formatted(site);
      compare(path + "name", stated.name(), own.name(), faults);
      compare(path + "nearestDrop", stated.nearestDrop(), own.nearestDrop(), faults);
      compare(path + "town", stated.town(), own.town(), faults);
      compare(path + "townDistance", stated.townDistance(), own.townDistance(), faults);
    }
    document.toSuspects().ifPresent(stated -> faults.addAll(Verifier.checkSuspects(plan, stated)));
    for (int i = 0; i < plan.smallerPlans().size(); i++) {
      Plan smaller = plan.smallerPlans().get(i);
      JsonNode tree = document.smallerPlans().orElseThrow().get(i);
      var own =
          new ArrayList<>(
              new PlanFieldCheck(document.smallerDocument((ObjectNode) tree))
                  .falseStatements(smaller));
      String published = document.publishedAt().map(Instant::toString).orElse("");
      if (tree.has("smallerPlans")
          || (tree.has("id") && !tree.get("id").toString().equals(Long.toString(document.id())))
          || (tree.has("publishedAt") && !tree.get("publishedAt").asString("").equals(published))) {
        own.add("the plan has an id, a time of publication or smaller plans of its own");
      }
      own.forEach(fault -> faults.add("for k = %s, %s".formatted(smaller.k(), fault)));
    }
    return faults;
  }

  /// A field that is left out states nothing.
  private static <T> void compare(
      String path, Optional<T> stated, Optional<T> actual, List<String> faults) {
    if (stated.isPresent() && !stated.equals(actual)) {
      String expected = actual.map(Object::toString).orElse("absent");
      faults.add(String.valueOf(mustBe(path, expected, stated.get()).getMessage()));
    }
  }

  void compareWeight(Plan plan) {
    Plan.SiteStatistics served = plan.statistics();
    if (document.weight().isPresent() || plan.weight().isPresent()) {
      long total = served == null ? 0 : Arrays.stream(served.weightsInThousandths()).sum();
      requireEqual(
          "weight",
          Weights.decimal(thousandths("weight", document.weight())),
          plan.weight().orElse(Weights.decimal(total)),
          "the sites' total of ");
    }
  }

  void compareDerivedFields(Plan plan) {
    requireEqual("k", document.k(), plan.k(), "the question's ");
    requireEqual("drops", document.drops(), plan.coverage().drops(), "the partitions' total of ");
    // Under a capacity, it depends on details that are read later.
    if (plan.question().rules().find(Capacity.class).isEmpty()) {
      compareWeight(plan);
    }
    if (document.complete() != plan.complete()) {
      String expected =
          "%s when %s partitions are missing"
              .formatted(!document.complete(), document.missing().size());
      throw mustBe("complete", expected, document.complete());
    }
    if (plan.statistics() == null && document.farthestDrop().isPresent()) {
      throw new IllegalArgumentException("farthestDrop is given, but exact is false");
    }
    if (plan.statistics() == null
        && (document.distances().isPresent()
            || document.sites().stream().anyMatch(SiteEntry::hasStatistics))) {
      throw new IllegalArgumentException(
          "distances or the figures of a site are given, but exact is false");
    }
    Optional<Demand> actual = Optional.ofNullable(plan.statistics()).flatMap(Demand::of);
    if (document.demand().isPresent() && !document.demand().equals(actual)) {
      throw new IllegalArgumentException("demand does not agree with the sites' drops");
    }
    if (plan.question().kind() == Question.Kind.PLAN) {
      double ratio = document.radius() == 0 ? 1 : document.radius() / plan.lowerBound();
      double stated = required("factor", document.factor());
      if (!(stated - ratio >= 0 && stated - ratio <= FACTOR_ROUNDING)) {
        throw mustBe("factor", "radius / lowerBound = %s, rounded up".formatted(ratio), stated);
      }
    } else if (document.lowerBound().isPresent() || document.factor().isPresent()) {
      throw new IllegalArgumentException(
          "lowerBound or factor is given, but the question has no k");
    }
  }

  /// What narrows a plan must show at its top, or it could pass for a plan of all the drops.
  void compareFieldsOfTheQuestion(Plan plan) {
    Question asked = plan.question();
    if (document.kind().isPresent() || asked.kind() != Question.Kind.PLAN) {
      requireEqual(
          "kind", required("kind", document.kind()), asked.kind().toString(), "the question's ");
    }
    if (document.only().isPresent() && asked.scope().hasAllPartitions()) {
      throw new IllegalArgumentException("only is given, but the question is about all partitions");
    }
    if (!asked.scope().hasAllPartitions()) {
      requireEqual(
          "only", required("only", document.only()), asked.scope().only(), "the question's ");
    }
    if (document.leftOut().isPresent() || leavesDropsOut(asked)) {
      long stated = required("leftOut", document.leftOut());
      requireEqual("leftOut", stated, plan.dropsLeftOut(), "the partitions' total of ");
    }
    for (int site = 0; site < document.sites().size(); site++) {
      if (document.sites().get(site).fixed().orElse(false) != site < plan.fixedSites()) {
        throw new IllegalArgumentException(
            "sites[%s].fixed does not agree with the question".formatted(site));
      }
    }
  }

  private static <T> void requireEqual(String path, T stated, T actual, String source) {
    if (!stated.equals(actual)) {
      throw mustBe(path, source + actual, stated);
    }
  }
}
