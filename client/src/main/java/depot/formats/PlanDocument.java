package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Demand;
import depot.plan.Distances;
import depot.plan.MisplacedDepot;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.plan.SiteLabel;
import depot.plan.SuspectSite;
import depot.verify.Verifier;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The fields of `plan.json`, in the order in which they are written. The long arrays come last.
/// The names of these components, and those of [OpenLoad], [Distances], [Plan.Movement] and
/// [Plan.Step], are the format.
///
/// A [Plan] derives some of the fields from others, so [#toPlan] compares those: otherwise a false
/// one would be lost before any verifier saw it.
record PlanDocument(
    long id,
    Instant issuedAt,
    Optional<Instant> publishedAt,
    Optional<String> cluster,
    Optional<String> name,
    Optional<String> kind,
    String space,
    int k,
    Optional<List<Integer>> only,
    boolean complete,
    List<Integer> missing,
    Optional<List<OpenLoad>> openLoads,
    Optional<Boolean> exact,
    long drops,
    Optional<Boolean> weighted,
    Optional<BigDecimal> weight,
    Optional<Long> leftOut,
    Optional<Long> rejectedRows,
    double radius,
    Optional<Double> lowerBound,
    Optional<Double> factor,
    Optional<Integer> leastSites,
    Optional<CertificateEntry> certificate,
    Optional<FarthestDropEntry> farthestDrop,
    Optional<Demand> demand,
    Optional<Distances> distances,
    Optional<JsonNode> question,
    Optional<Plan.Movement> movement,
    Optional<Long> nextSiteId,
    Optional<List<Plan.Step>> steps,
    Optional<List<SuspectEntry>> suspects,
    Optional<List<MisplacedDepot>> misplaced,
    List<PartitionEntry> partitions,
    List<SiteEntry> sites,
    Optional<List<JsonNode>> smallerPlans) {
  /// The factor may be rounded up, to as few as four decimals.
  private static final double FACTOR_ROUNDING = 1e-4;

  private static final int MAX_FALSE_FIELDS_LISTED = 3;

  /// Smaller plans have these from the plan that holds them, which gets them when it is published.
  private static final List<String> SHARED_FIELDS = List.of("id", "publishedAt");

  record CertificateEntry(
      Optional<String> centres, Optional<Integer> discs, Optional<Boolean> kernels) {
    static final CertificateEntry DEFAULT =
        new CertificateEntry(Optional.empty(), Optional.empty(), Optional.empty());

    static CertificateEntry of(Certificate certificate) {
      return new CertificateEntry(
          Optional.of(certificate.centres().name().toLowerCase(Locale.ROOT)),
          Optional.of(certificate.discs().count()),
          onlyIf(certificate.discs().kernelTables() != null, true));
    }

    CertificateHeader toHeader(Space space, double lowerBound, int smallerK) {
      Certificate.Centres parsed =
          switch (centres.orElse("anywhere")) {
            case "anywhere" -> Certificate.Centres.ANYWHERE;
            case "drops" -> Certificate.Centres.DROPS;
            case String other -> throw mustBe("certificate.centres", "anywhere or drops", other);
          };
      return new CertificateHeader(
          space, lowerBound, parsed, discs.orElse(0), kernels.orElse(false), smallerK);
    }
  }

  record FarthestDropEntry(List<Double> at, int partition) {}

  record SuspectEntry(int site, List<Double> at, long drops, double isolation) {}

  /// @param shards absent until the partition splits. `version` and `drops` are then their sums
  record PartitionEntry(
      int partition,
      long version,
      long drops,
      Optional<String> digest,
      Optional<Long> leftOut,
      Optional<List<ShardEntry>> shards) {
    static PartitionEntry of(Plan plan, int partition) {
      List<ShardEntry> shards =
          plan.coverage().entriesOf(partition).stream().map(ShardEntry::of).toList();
      boolean split = shards.getLast().shard() > 0;
      return new PartitionEntry(
          partition,
          shards.stream().mapToLong(ShardEntry::version).sum(),
          shards.stream().mapToLong(ShardEntry::drops).sum(),
          shards.getFirst().digest().filter(_ -> !split),
          onlyIf(leavesDropsOut(plan.question()), plan.leftOut().getOrDefault(partition, 0L)),
          onlyIf(split, shards));
    }

    List<Coverage.Entry> toEntries(int index) {
      String field = "partitions[%s]".formatted(index);
      List<ShardEntry> all = shards.orElse(List.of(new ShardEntry(0, version, drops, digest)));
      long versions = all.stream().mapToLong(ShardEntry::version).sum();
      long held = all.stream().mapToLong(ShardEntry::drops).sum();
      if (all.stream().noneMatch(it -> it.shard() == 0)) {
        throw mustBe(field + ".shards", "a list with shard 0", "one without");
      } else if (versions != version) {
        throw mustBe(
            field + ".version", "the sum of its shards', " + versions, Long.toString(version));
      } else if (held != drops) {
        throw mustBe(field + ".drops", "the sum of its shards', " + held, Long.toString(drops));
      }
      return IntStream.range(0, all.size())
          .mapToObj(i ->
              all.get(i)
                  .toEntry(
                      partition, shards.isEmpty() ? field : "%s.shards[%s]".formatted(field, i)))
          .toList();
    }
  }

  record ShardEntry(int shard, long version, long drops, Optional<String> digest) {
    static ShardEntry of(Coverage.Entry entry) {
      return new ShardEntry(
          entry.shard().number(),
          entry.version(),
          entry.drops(),
          onlyIf(entry.digest() != 0, HexFormat.of().toHexDigits(entry.digest())));
    }

    Coverage.Entry toEntry(int partition, String field) {
      String hex = digest.orElse("0");
      if (digest.isPresent() && !hex.matches("[0-9a-f]{16}")) {
        throw mustBe(field + ".digest", "16 hexadecimal digits", hex);
      }
      return new Coverage.Entry(
          new ShardId(partition, shard), version, drops, HexFormat.fromHexDigitsToLong(hex));
    }
  }

  /// @param name the value of the user's column of that name, which `columns` then lacks
  record SiteEntry(
      Optional<Long> id,
      Optional<String> name,
      List<Double> at,
      Optional<Long> drops,
      Optional<Double> radius,
      Optional<Boolean> fixed,
      Optional<BigDecimal> weight,
      Optional<Double> nearestDrop,
      Optional<String> town,
      Optional<Long> townDistance,
      Optional<Map<String, String>> columns) {
    private static final String NAME = "name";

    static SiteEntry of(Plan plan, int site) {
      Optional<Plan.SiteStatistics> statistics = Optional.ofNullable(plan.statistics());
      SiteLabel label = plan.labels().get(site);
      var columns = new LinkedHashMap<>(label.columns());
      Optional<String> name = Optional.ofNullable(columns.remove(NAME));
      Optional<Gazetteer.NearestTown> town =
          onlyIf(plan.space() == Space.GEO, plan.sites()).map(all -> Gazetteer.nearest(all, site));
      return new SiteEntry(
          Optional.of(label.id()),
          name,
          boxed(plan.sites().at(site)),
          statistics.map(all -> all.drops()[site]),
          statistics.map(all -> all.radii()[site]),
          onlyIf(site < plan.fixedSites(), true),
          plan.weight(site),
          statistics
              .filter(all -> all.serves(site))
              .map(Plan.SiteStatistics::nearest)
              .map(nearest -> nearest[site]),
          town.map(Gazetteer.NearestTown::name),
          town.map(it -> Math.round(it.distance())),
          onlyIf(!columns.isEmpty(), columns));
    }

    boolean hasStatistics() {
      return drops.isPresent()
          || radius.isPresent()
          || weight.isPresent()
          || nearestDrop.isPresent();
    }

    SiteLabel toLabel(int site) {
      var all = new LinkedHashMap<String, String>();
      name.ifPresent(text -> all.put(NAME, text));
      columns.ifPresent(all::putAll);
      return new SiteLabel(id.orElse((long) site), all);
    }
  }

  static PlanDocument of(Plan plan) {
    Question asked = plan.question();
    Scope scope = asked.scope();
    return new PlanDocument(
        plan.id(),
        plan.issuedAt(),
        Optional.ofNullable(plan.publishedAt()),
        Optional.ofNullable(plan.cluster()),
        Optional.ofNullable(asked.name()),
        Optional.of(asked.kind().toString()),
        plan.space().toString(),
        plan.k(),
        onlyIf(!scope.hasAllPartitions(), scope.only()),
        plan.complete(),
        plan.missing(),
        Optional.of(plan.coverage().openLoads()),
        Optional.of(plan.statistics() != null),
        plan.coverage().drops(),
        plan.weighted(),
        plan.weight(),
        onlyIf(leavesDropsOut(asked), plan.dropsLeftOut()),
        plan.rejectedRows().stream().boxed().findAny(),
        plan.radius(),
        onlyIf(asked.kind() == Question.Kind.PLAN, plan.lowerBound()),
        onlyIf(asked.kind() == Question.Kind.PLAN, plan.factor()),
        onlyIf(asked.kind() == Question.Kind.FEWEST, plan.leastSites()),
        Optional.of(CertificateEntry.of(plan.certificate())),
        Optional.ofNullable(plan.statistics())
            .map(all -> new FarthestDropEntry(boxed(all.farthestDrop()), all.farthestPartition())),
        Optional.ofNullable(plan.statistics()).flatMap(Demand::of),
        Optional.ofNullable(plan.statistics()).map(Plan.SiteStatistics::distances),
        Optional.of(QuestionJson.toTree(asked)),
        Optional.ofNullable(plan.movement()),
        onlyIf(plan.nextSiteId() > SiteLabel.idAfter(plan.labels()), plan.nextSiteId()),
        Optional.of(plan.steps()),
        Optional.of(SuspectSite.of(plan).stream().map(site -> entryOf(plan, site)).toList()),
        Optional.of(MisplacedDepot.of(plan)).filter(all -> !all.isEmpty()),
        plan.coverage().partitions().stream().map(it -> PartitionEntry.of(plan, it)).toList(),
        IntStream.range(0, plan.sites().size()).mapToObj(site -> SiteEntry.of(plan, site)).toList(),
        onlyIf(
            !plan.smallerPlans().isEmpty(),
            plan.smallerPlans().stream()
                .<JsonNode>map(smaller -> PlanJson.toTree(smaller).without(SHARED_FIELDS))
                .toList()));
  }

  /// @param certificates is asked for those of any smaller plans first, in their order
  /// @throws IllegalArgumentException if a field is out of range, or contradicts another
  Plan toPlan(
      Function<CertificateHeader, Certificate> certificates, UnaryOperator<Points> candidates) {
    var smaller = new ArrayList<Plan>();
    for (JsonNode tree : smallerPlans.orElse(List.of())) {
      if (!(tree instanceof ObjectNode fields) || smaller.size() + 1 == Question.MAX_VALUES_OF_K) {
        throw new IllegalArgumentException("smallerPlans must be a short list of plans");
      }
      PlanDocument document = smallerDocument(fields);
      smaller.add(document.toPlan(certificates, candidates, document.k, List.of()));
    }
    return toPlan(certificates, candidates, 0, smaller);
  }

  private Plan toPlan(
      Function<CertificateHeader, Certificate> certificates,
      UnaryOperator<Points> candidates,
      int smallerK,
      List<Plan> smaller) {
    Points points = sitePoints(Space.named(space));
    Question asked =
        question
            .map(json -> JsonValue.field("question", json))
            .map(json -> QuestionJson.read(json, points::space, _ -> candidates.apply(points)))
            .orElseGet(() -> Question.sites(k));
    asked.requireCompatible(points.space(), Set.copyOf(asked.scope().only()));
    double bound = asked.kind() == Question.Kind.PLAN ? required("lowerBound", lowerBound) : 0;
    var plan =
        Plan.builder(asked, points, radius)
            .id(id)
            .cluster(cluster.orElse(null))
            .issuedAt(issuedAt)
            .coverage(coverage())
            .missing(missing)
            .weighted(weighted)
            .certificate(
                certificates.apply(
                    certificate
                        .orElse(CertificateEntry.DEFAULT)
                        .toHeader(points.space(), bound, smallerK)))
            .statistics(exact.orElse(true) ? statistics(points.space()) : null)
            .movement(movement.orElse(null))
            .steps(steps.orElse(List.of()))
            .leftOut(leftOutByPartition())
            .rejectedRows(rejectedRows.stream().mapToLong(rows -> rows).findAny())
            .leastSites(
                asked.kind() == Question.Kind.FEWEST ? required("leastSites", leastSites) : 0)
            .publishedAt(publishedAt.orElse(null))
            .labels(
                IntStream.range(0, sites.size())
                    .mapToObj(site -> sites.get(site).toLabel(site))
                    .toList())
            .smallerPlans(smaller)
            .nextSiteId(nextSiteId.orElse(0L))
            .build();
    compareDerivedFields(plan);
    compareFieldsOfTheQuestion(plan);
    return plan;
  }

  /// @throws IllegalArgumentException if a suspect's coordinates are not those of its site
  Optional<List<SuspectSite>> toSuspects() {
    return suspects.map(
        all -> IntStream.range(0, all.size()).mapToObj(i -> toSuspect(i, all.get(i))).toList());
  }

  /// What is false among the fields that a [Plan] does not hold, and so no [Verifier] sees.
  ///
  /// @param plan what [#toPlan] made of this document
  List<String> falseStatements(Plan plan) {
    var faults = new ArrayList<String>();
    PlanDocument actual = of(plan.forEachK().getLast());
    if (question.isPresent()) {
      compare("name", name, actual.name, faults);
      compare("exact", exact, Optional.of(!plan.question().oneRound()), faults);
      compare(
          "question.space",
          question.map(json -> json.get("space")).map(json -> json.asString("")),
          Optional.of(space),
          faults);
    }
    compare(
        "certificate.kernels",
        certificate.flatMap(CertificateEntry::kernels),
        Optional.of(plan.certificate().discs().kernelTables() != null),
        faults);
    if (plan.weighsOtherThanItsDrops()) {
      compare("weighted", weighted, Optional.of(true), faults);
    }
    compare("nextSiteId", nextSiteId, Optional.of(plan.nextSiteId()), faults);
    compare("misplaced", misplaced, actual.misplaced, faults);
    compare("leastSites", leastSites, actual.leastSites, faults);
    for (int site = 0; site < sites.size() && faults.size() < MAX_FALSE_FIELDS_LISTED; site++) {
      SiteEntry stated = sites.get(site);
      SiteEntry own = actual.sites.get(site);
      String path = "sites[%s].".formatted(site);
      compare(path + "name", stated.name, own.name, faults);
      compare(path + "nearestDrop", stated.nearestDrop, own.nearestDrop, faults);
      compare(path + "town", stated.town, own.town, faults);
      compare(path + "townDistance", stated.townDistance, own.townDistance, faults);
    }
    toSuspects().ifPresent(stated -> faults.addAll(Verifier.checkSuspects(plan, stated)));
    for (int i = 0; i < plan.smallerPlans().size(); i++) {
      Plan smaller = plan.smallerPlans().get(i);
      JsonNode tree = smallerPlans.orElseThrow().get(i);
      var own = new ArrayList<>(smallerDocument((ObjectNode) tree).falseStatements(smaller));
      String published = publishedAt.map(Instant::toString).orElse("");
      if (tree.has("smallerPlans")
          || (tree.has("id") && !tree.get("id").toString().equals(Long.toString(id)))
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

  private PlanDocument smallerDocument(ObjectNode fields) {
    ObjectNode whole = fields.deepCopy().put("id", id);
    publishedAt.ifPresent(at -> whole.put("publishedAt", at.toString()));
    return JsonValue.field("smallerPlans", whole).bind(PlanDocument.class);
  }

  private static SuspectEntry entryOf(Plan plan, SuspectSite suspect) {
    List<Double> at = boxed(plan.sites().at(suspect.site()));
    return new SuspectEntry(suspect.site(), at, suspect.drops(), suspect.isolation());
  }

  private SuspectSite toSuspect(int index, SuspectEntry entry) {
    int site = entry.site();
    if (site < 0 || site >= sites.size() || !entry.at().equals(sites.get(site).at())) {
      throw new IllegalArgumentException("suspects[%s] is not at site %s".formatted(index, site));
    }
    return new SuspectSite(site, entry.drops(), entry.isolation());
  }

  private Points sitePoints(Space parsed) {
    var points = new Points.Builder(parsed, sites.size());
    IntStream.range(0, sites.size())
        .mapToObj(site -> point(parsed, sites.get(site).at(), () -> "sites[" + site + "].at"))
        .forEach(point -> points.add(point, 0));
    return points.build();
  }

  private Coverage coverage() {
    return new Coverage(
        IntStream.range(0, partitions.size())
            .mapToObj(i -> partitions.get(i).toEntries(i))
            .flatMap(List::stream)
            .toList(),
        openLoads.orElse(List.of()));
  }

  private SortedMap<Integer, Long> leftOutByPartition() {
    var counts = new TreeMap<Integer, Long>();
    partitions.forEach(entry -> counts.put(entry.partition(), entry.leftOut().orElse(0L)));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private Plan.SiteStatistics statistics(Space parsed) {
    FarthestDropEntry farthest = required("farthestDrop", farthestDrop);
    var counts = new long[sites.size()];
    var radii = new double[sites.size()];
    double[] nearest =
        sites.stream().allMatch(site -> site.nearestDrop().isEmpty())
            ? null
            : sites.stream().mapToDouble(site -> site.nearestDrop().orElse(0.0)).toArray();
    for (int site = 0; site < sites.size(); site++) {
      counts[site] = required("sites[" + site + "].drops", sites.get(site).drops());
      radii[site] = required("sites[" + site + "].radius", sites.get(site).radius());
    }
    return new Plan.SiteStatistics(
        point(parsed, farthest.at(), () -> "farthestDrop.at"),
        farthest.partition(),
        counts,
        radii,
        nearest,
        distances.orElse(null),
        weight.isEmpty() && sites.stream().allMatch(site -> site.weight().isEmpty())
            ? null
            : IntStream.range(0, sites.size())
                .mapToLong(
                    site -> thousandths("sites[" + site + "].weight", sites.get(site).weight()))
                .toArray());
  }

  static long thousandths(String path, Optional<BigDecimal> weight) {
    try {
      return required(path, weight).scaleByPowerOfTen(3).longValueExact();
    } catch (ArithmeticException _) {
      throw mustBe(path, "a weight with at most three decimals", weight.orElseThrow());
    }
  }

  void compareWeight(Plan plan) {
    Plan.SiteStatistics served = plan.statistics();
    if (weight.isPresent() || plan.weight().isPresent()) {
      long total = served == null ? 0 : Arrays.stream(served.weightsInThousandths()).sum();
      requireEqual(
          "weight",
          Weights.decimal(thousandths("weight", weight)),
          plan.weight().orElse(Weights.decimal(total)),
          "the sites' total of ");
    }
  }

  private void compareDerivedFields(Plan plan) {
    requireEqual("k", k, plan.k(), "the question's ");
    requireEqual("drops", drops, plan.coverage().drops(), "the partitions' total of ");
    // Under a capacity, it depends on details that are read later.
    if (plan.question().rules().find(Capacity.class).isEmpty()) {
      compareWeight(plan);
    }
    if (complete != plan.complete()) {
      String expected = "%s when %s partitions are missing".formatted(!complete, missing.size());
      throw mustBe("complete", expected, complete);
    }
    if (plan.statistics() == null && farthestDrop.isPresent()) {
      throw new IllegalArgumentException("farthestDrop is given, but exact is false");
    }
    if (plan.statistics() == null
        && (distances.isPresent() || sites.stream().anyMatch(SiteEntry::hasStatistics))) {
      throw new IllegalArgumentException(
          "distances or the figures of a site are given, but exact is false");
    }
    Optional<Demand> actual = Optional.ofNullable(plan.statistics()).flatMap(Demand::of);
    if (demand.isPresent() && !demand.equals(actual)) {
      throw new IllegalArgumentException("demand does not agree with the sites' drops");
    }
    if (plan.question().kind() == Question.Kind.PLAN) {
      double ratio = radius == 0 ? 1 : radius / plan.lowerBound();
      double stated = required("factor", factor);
      if (!(stated - ratio >= 0 && stated - ratio <= Math.max(FACTOR_ROUNDING, Math.ulp(ratio)))) {
        throw mustBe("factor", "radius / lowerBound = %s, rounded up".formatted(ratio), stated);
      }
    } else if (lowerBound.isPresent() || factor.isPresent()) {
      throw new IllegalArgumentException(
          "lowerBound or factor is given, but the question has no k");
    }
  }

  /// What narrows a plan must show at its top, or it could pass for a plan of all the drops.
  private void compareFieldsOfTheQuestion(Plan plan) {
    Question asked = plan.question();
    if (kind.isPresent() || asked.kind() != Question.Kind.PLAN) {
      requireEqual("kind", required("kind", kind), asked.kind().toString(), "the question's ");
    }
    if (only.isPresent() && asked.scope().hasAllPartitions()) {
      throw new IllegalArgumentException("only is given, but the question is about all partitions");
    }
    if (!asked.scope().hasAllPartitions()) {
      requireEqual("only", required("only", only), asked.scope().only(), "the question's ");
    }
    if (leftOut.isPresent() || leavesDropsOut(asked)) {
      long stated = required("leftOut", leftOut);
      requireEqual("leftOut", stated, plan.dropsLeftOut(), "the partitions' total of ");
    }
    for (int site = 0; site < sites.size(); site++) {
      if (sites.get(site).fixed().orElse(false) != site < plan.fixedSites()) {
        throw new IllegalArgumentException(
            "sites[%s].fixed does not agree with the question".formatted(site));
      }
    }
  }

  private static boolean leavesDropsOut(Question asked) {
    return asked.scope().filters() || asked.rules().mayLeaveDropsOut();
  }

  private static double[] point(Space space, List<Double> at, Supplier<String> path) {
    if (at.size() != space.axes()) {
      throw mustBe(path.get(), "a point of " + space, at);
    }
    return PointJson.allowed(space, at.stream().mapToDouble(value -> value).toArray(), path);
  }

  private static List<Double> boxed(double[] coordinates) {
    return Arrays.stream(coordinates).boxed().toList();
  }

  private static <T> Optional<T> onlyIf(boolean present, T value) {
    return present ? Optional.of(value) : Optional.empty();
  }

  private static <T> T required(String path, Optional<T> value) {
    return value.orElseThrow(() -> new IllegalArgumentException(path + " is missing"));
  }

  private static <T> void requireEqual(String path, T stated, T actual, String source) {
    if (!stated.equals(actual)) {
      throw mustBe(path, source + actual, stated);
    }
  }

  private static IllegalArgumentException mustBe(String path, String expected, Object stated) {
    return new IllegalArgumentException(
        "%s must be %s, not %s".formatted(path, expected, quote(stated.toString())));
  }
}
