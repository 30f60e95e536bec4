package depot.lab.faults.history;

import static depot.lab.faults.history.Promise.NEVER_BACK;
import static depot.lab.faults.history.Promise.NEVER_WRONG;
import static depot.lab.faults.history.Promise.NOTHING_OMITTED;
import static depot.lab.faults.history.Promise.SAVED_ONCE;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Who saw which plan when, and whether that order is allowed.
///
/// All clients share a clock, so the check is stricter than the promise: once any client has seen a
/// plan, no later request of any client may get an older one.
final class PlanOrderCheck {
  static final String PLANS = "/v1/plans";

  private static final Pattern ARCHIVED = Pattern.compile(PLANS + "/(\\d+)");

  record Sighting(HttpExchangeRecord exchange, ObservedPlan plan) {}

  private final SortedMap<Long, List<Sighting>> byId = new TreeMap<>(Comparator.reverseOrder());
  private final IdentityHashMap<HttpExchangeRecord, ObservedPlan> plans = new IdentityHashMap<>();
  private final List<HttpExchangeRecord> exchanges;
  private final Consumer<Violation> report;

  PlanOrderCheck(History history, Consumer<Violation> report) {
    this.report = report;
    exchanges =
        history.exchanges().stream()
            .filter(each -> each.target().startsWith(PLANS) && !each.target().endsWith(".csv"))
            .filter(each -> !each.inconclusive())
            .sorted(Comparator.comparingLong(HttpExchangeRecord::endedMicros))
            .toList();
    var parsed = new HashMap<String, ObservedPlan>();
    for (HttpExchangeRecord exchange : exchanges) {
      if (exchange.succeeded()) {
        add(
            new Sighting(
                exchange, parsed.computeIfAbsent(exchange.response(), ObservedPlan::parse)));
      }
    }
    checkVersionsAlongIds();
    exchanges.forEach(this::check);
  }

  /// For each plan, its sightings in the order in which they ended.
  Collection<List<Sighting>> ofEachPlan() {
    return byId.values();
  }

  /// When the last request was sent whose answer proves that a plan was not published yet: it got a
  /// new plan with a lower id, or an older one or none as the latest. 0 if there is none.
  long lastAbsentMicros(ObservedPlan plan) {
    return exchanges.stream()
        .filter(each ->
            plans.containsKey(each) ? plans.get(each).id() < plan.id() : each.status() == 404)
        .filter(exchange ->
            exchange.method().equals("POST")
                || (exchange.target().startsWith(PLANS + "/latest")
                    && plan.canBeLatest(parameter(exchange, "name"))))
        .mapToLong(HttpExchangeRecord::sentMicros)
        .max()
        .orElse(0);
  }

  private void add(Sighting sighting) {
    List<Sighting> earlier = byId.computeIfAbsent(sighting.plan.id(), _ -> new ArrayList<>());
    if (!earlier.isEmpty() && !earlier.getFirst().plan.equals(sighting.plan)) {
      report.accept(
          SAVED_ONCE.broken(
              "%s and %s each got a different %s",
              earlier.getFirst().exchange, sighting.exchange, sighting.plan));
    }
    earlier.add(sighting);
    plans.put(sighting.exchange, sighting.plan);
  }

  private void checkVersionsAlongIds() {
    var lowestLater = new HashMap<Integer, ObservedPlan.Entry>();
    for (List<Sighting> sightings : byId.values()) {
      ObservedPlan plan = sightings.getFirst().plan;
      for (ObservedPlan.Entry entry : plan.entries()) {
        ObservedPlan.Entry later = lowestLater.getOrDefault(entry.partition(), entry);
        if (entry.shards().stream().anyMatch(it -> later.versionOf(it.number()) < it.version())) {
          report.accept(NEVER_BACK.broken("%s has %s, and a later plan %s", plan, entry, later));
        } else {
          lowestLater.put(entry.partition(), entry);
        }
      }
    }
  }

  private void check(HttpExchangeRecord exchange) {
    var archived = ARCHIVED.matcher(exchange.target());
    if (exchange.method().equals("POST")) {
      checkNew(exchange, JsonMapper.shared().readTree(exchange.request()));
    } else if (archived.matches()) {
      checkArchived(exchange, Long.parseLong(archived.group(1)));
    } else {
      checkLatest(exchange);
    }
  }

  private void checkNew(HttpExchangeRecord exchange, JsonNode question) {
    ObservedPlan plan = plans.get(exchange);
    if (plan == null) {
      report.accept(
          NEVER_WRONG.broken("%s refused %s: %s", exchange, question, exchange.response()));
      return;
    }
    if (!plan.complete() && !question.path("allowPartial").asBoolean(false)) {
      report.accept(NOTHING_OMITTED.broken("%s got the partial %s unasked", exchange, plan));
    }
    if (!plan.answers(question)) {
      report.accept(NEVER_WRONG.broken("%s got %s, which is not for %s", exchange, plan, question));
    }
    newestBefore(exchange, _ -> true)
        .filter(known -> known.plan.id() >= plan.id())
        .ifPresent(known -> wentBack(exchange, known));
  }

  private void checkLatest(HttpExchangeRecord exchange) {
    Optional<String> name = parameter(exchange, "name");
    long atLeast = parameter(exchange, "atLeast").map(Long::parseLong).orElse(0L);
    Predicate<ObservedPlan> eligible = plan -> plan.canBeLatest(name);
    ObservedPlan plan = plans.get(exchange);
    if (plan == null
        ? exchange.status() != 404 && exchange.status() != 409
        : !eligible.test(plan) || plan.id() < atLeast) {
      report.accept(NEVER_WRONG.broken("%s got %s", exchange, answer(exchange)));
    }
    // A 409 says that the latest is older than `atLeast`, and a 404 that there is none.
    long claimed = plan != null ? plan.id() : exchange.status() == 409 ? atLeast - 1 : 0;
    newestBefore(exchange, eligible)
        .filter(known -> known.plan.id() > claimed)
        .ifPresent(known -> wentBack(exchange, known));
  }

  /// The clients ask only for plans that they have seen. Unnamed ones may have expired.
  private void checkArchived(HttpExchangeRecord exchange, long id) {
    ObservedPlan plan = plans.get(exchange);
    boolean named = byId.containsKey(id) && byId.get(id).getFirst().plan.name().isPresent();
    if (plan == null ? named || exchange.status() != 410 : plan.id() != id) {
      report.accept(SAVED_ONCE.broken("%s got %s", exchange, answer(exchange)));
    }
  }

  private Optional<Sighting> newestBefore(
      HttpExchangeRecord exchange, Predicate<ObservedPlan> eligible) {
    return byId.values().stream()
        .map(List::getFirst)
        .filter(first -> first.exchange.endedMicros() < exchange.sentMicros())
        .filter(first -> eligible.test(first.plan))
        .findFirst();
  }

  private void wentBack(HttpExchangeRecord exchange, Sighting known) {
    report.accept(
        NEVER_BACK.broken(
            "%s got %s, after %s got %s", exchange, answer(exchange), known.exchange, known.plan));
  }

  private String answer(HttpExchangeRecord exchange) {
    return plans.containsKey(exchange) ? plans.get(exchange).toString() : exchange.response();
  }

  private static Optional<String> parameter(HttpExchangeRecord exchange, String name) {
    var matcher = Pattern.compile("[?&]" + name + "=([^&]*)").matcher(exchange.target());
    return matcher.find() ? Optional.of(matcher.group(1)) : Optional.empty();
  }
}
