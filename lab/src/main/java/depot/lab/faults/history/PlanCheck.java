package depot.lab.faults.history;

import static depot.lab.faults.history.Promise.EXACT;
import static depot.lab.faults.history.Promise.INCLUDED;
import static depot.lab.faults.history.Promise.NOTHING_OMITTED;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.geometry.Drops;
import depot.lab.faults.history.PlanOrderCheck.Sighting;
import depot.lab.faults.history.SavedBatches.Batch;
import depot.plan.Plan;
import depot.verify.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Checks one plan against the batches that its versions name.
final class PlanCheck {
  /// How far a node's time of day may be from the clients' when no clock is being tampered with.
  private static final Duration CLOCK_ERROR = Duration.ofMillis(100);

  private static final Duration MAX_CUT_AGE = Duration.ofSeconds(5);

  private final History history;
  private final SavedBatches saved;
  private final ObservedPlan plan;
  private final HttpExchangeRecord firstSeen;
  private final long askedMicros;
  private final long lastAbsentMicros;
  private final List<Violation> violations = new ArrayList<>();

  /// @param lastAbsentMicros the plan is known to have been published after this
  PlanCheck(History history, SavedBatches saved, List<Sighting> sightings, long lastAbsentMicros) {
    this.lastAbsentMicros = lastAbsentMicros;
    this.history = history;
    this.saved = saved;
    plan = sightings.getFirst().plan();
    firstSeen = sightings.getFirst().exchange();
    askedMicros =
        sightings.stream()
            .map(Sighting::exchange)
            .filter(exchange -> exchange.method().equals("POST"))
            .mapToLong(HttpExchangeRecord::sentMicros)
            .max()
            .orElse(0);
  }

  /// @param certificates the text of `certificate.csv` for the plans whose file was fetched
  /// @param discs the same for `discs.csv`
  List<Violation> run(Map<Long, String> certificates, Map<Long, String> discs) {
    checkEveryPartitionOnce();
    if (violations.isEmpty()) {
      plan.entries().forEach(this::checkVersion);
      checkPublishedInTime();
      recompute(certificates, discs)
          .forEach(objection -> violations.add(EXACT.broken("%s: %s", plan, objection)));
    }
    return violations;
  }

  /// See [SavedBatches#fillGaps].
  void fillGaps(Map<Long, String> certificates, Map<Long, String> discs) {
    checkEveryPartitionOnce();
    if (violations.isEmpty()) {
      saved.fillGaps(
          plan.entries(),
          () -> {
            violations.clear();
            return run(certificates, discs).stream().noneMatch(it -> it.promise() == EXACT);
          });
    }
    violations.clear();
  }

  /// Radius, counts and bound, from exactly the batches that the versions name.
  private List<String> recompute(Map<Long, String> certificates, Map<Long, String> discs) {
    boolean hasProof = plan.hasProofIn(certificates, discs);
    String noRows = String.join(",", history.space().axisNames()) + ",weight\n";
    try {
      byte[] json = (hasProof ? firstSeen.response() : withoutDiscs()).getBytes(UTF_8);
      Map<String, String> files =
          Map.of(
              PlanFiles.CERTIFICATE,
              hasProof ? certificates.getOrDefault(plan.id(), "") : noRows,
              PlanFiles.DISCS,
              discs.getOrDefault(plan.id(), ""));
      Plan read =
          PlanJson.read(
              json,
              name ->
                  name.equals(PlanFiles.CANDIDATES)
                      ? candidates()
                      : files.getOrDefault(name, "").getBytes(UTF_8));
      var verifier = new Verifier(read);
      List<String> ofSuspects =
          Verifier.checkSuspects(read, PlanJson.suspects(json).orElse(List.of()));
      for (ObservedPlan.Entry entry : plan.entries()) {
        for (Drops drops : saved.dropsAt(entry)) {
          verifier.accept(entry.partition(), drops);
        }
      }
      return Stream.concat(verifier.finish(Set.of(), 1).faults().stream(), ofSuspects.stream())
          .filter(fault -> hasProof || !fault.contains("certificate has no rows"))
          .toList();
    } catch (BadInputException contradiction) {
      return List.of(String.valueOf(contradiction.getMessage()));
    }
  }

  /// The plan's document, made readable without the files of its certificate.
  private String withoutDiscs() {
    JsonNode json = JsonMapper.shared().readTree(firstSeen.response());
    if (json.path("certificate") instanceof ObjectNode header) {
      header.put("discs", 0);
    }
    return json.toString();
  }

  /// The candidate sites, as CSV. All questions of a trial use the same list.
  private byte[] candidates() {
    Stream<String> rows =
        history.exchanges().stream()
            .filter(exchange -> exchange.method().equals("POST"))
            .filter(exchange -> exchange.target().startsWith(PlanOrderCheck.PLANS))
            .map(exchange -> JsonMapper.shared().readTree(exchange.request()).path("sites"))
            .filter(JsonNode::isArray)
            .limit(1)
            .flatMap(JsonNode::valueStream)
            .map(point -> point.toString().replaceAll("[\\[\\]]", "") + "\n");
    return (String.join(",", history.space().axisNames())
            + "\n"
            + rows.collect(Collectors.joining()))
        .getBytes(UTF_8);
  }

  private void checkEveryPartitionOnce() {
    List<Integer> covered = plan.entries().stream().map(ObservedPlan.Entry::partition).toList();
    List<Integer> named =
        Stream.concat(covered.stream(), plan.missing().stream()).sorted().toList();
    boolean namesAll =
        named.equals(IntStream.range(0, named.size()).boxed().toList())
            && history
                .partitionCountsBy(firstSeen.endedMicros())
                .anyMatch(count -> count == named.size())
            && !saved.anyAcknowledgedFrom(named.size(), Math.max(askedMicros, lastAbsentMicros));
    if (!plan.only().map(named::equals).orElse(namesAll)
        || plan.complete() != plan.missing().isEmpty()) {
      violations.add(
          NOTHING_OMITTED.broken(
              "%s covers %s and misses %s, and says complete: %s",
              plan, covered, plan.missing(), plan.complete()));
    }
  }

  private void checkVersion(ObservedPlan.Entry entry) {
    Collection<Batch> covered = saved.upTo(entry);
    long drops = saved.countAt(entry);
    if (covered.size() != entry.version() || drops != entry.drops() + entry.leftOut()) {
      violations.add(
          EXACT.broken(
              "%s has %s, but clients know of %d batches up to there, with %d drops. %d of its batches were never answered, and no choice of them was found that makes the plan true",
              plan, entry, covered.size(), drops, saved.unanswered(entry.partition())));
    }
    if (entry.shards().stream().mapToLong(ObservedPlan.Shard::version).sum() != entry.version()
        || entry.shards().stream().mapToLong(ObservedPlan.Shard::drops).sum() != entry.drops()
        || (entry.shards().size() > 1 && !saved.hasCountsOfShards(entry))) {
      violations.add(EXACT.broken("%s has %s, whose shards do not hold that", plan, entry));
    }
    covered.stream()
        .filter(batch -> batch.first().sentMicros() > firstSeen.endedMicros())
        .limit(1)
        .map(batch -> EXACT.broken("%s has %s, and came before %s", plan, entry, batch.first()))
        .forEach(violations::add);
    long issuedMicros = issuedMicros();
    saved.after(entry).stream()
        .filter(batch -> batch.acknowledgment().endedMicros() < issuedMicros)
        .limit(1)
        .map(batch ->
            INCLUDED.broken(
                "%s, issued after %.3f s, has %s, but %s had got version %d",
                plan, issuedMicros / 1e6, entry, batch.acknowledgment(), batch.version()))
        .forEach(violations::add);
  }

  /// Checks the five-second rule twice: by the plan's own two timestamps, and, trusting no clock of
  /// the cluster, by what clients saw. Its cut began before any batch that it lacks was
  /// acknowledged.
  private void checkPublishedInTime() {
    Duration stated = Duration.between(plan.issuedAt(), plan.publishedAt());
    if (stated.isNegative() || stated.compareTo(MAX_CUT_AGE) > 0) {
      violations.add(
          INCLUDED.broken("%s says that it was published %s after its cut", plan, stated));
    }
    long dueMicros = lastAbsentMicros - TimeUnit.MICROSECONDS.convert(MAX_CUT_AGE);
    plan.entries().stream()
        .flatMap(entry -> saved.after(entry).stream())
        .filter(batch -> batch.acknowledgment().endedMicros() < dueMicros)
        .limit(1)
        .map(batch ->
            INCLUDED.broken(
                "%s was still unpublished after %.3f s, over 5 s later than %s, whose batch it lacks",
                plan, lastAbsentMicros / 1e6, batch.acknowledgment()))
        .forEach(violations::add);
  }

  /// The plan was issued after it was asked for and, if clocks were right, when it says.
  private long issuedMicros() {
    return history.clocksWereRight(askedMicros, firstSeen.endedMicros())
        ? history.earliestMicrosAt(plan.issuedAt().minus(CLOCK_ERROR), askedMicros)
        : askedMicros;
  }
}
