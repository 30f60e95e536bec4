package depot.lab.faults.traffic;

import depot.formats.PlanFiles;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.traffic.RecordingClient.Request;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Asks for plans of every kind, and reads the latest, at any node.
final class PlanTraffic {
  private static final String PLANS = "/v1/plans";
  private static final String NAME = "nightly";

  /// A refusal is due ten seconds after the time asked for.
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  private final RecordingClient clients;
  private final FarDrops farDrops;
  private final NavigableSet<Long> seen = new ConcurrentSkipListSet<>();
  private final NavigableSet<Long> withDiscs = new ConcurrentSkipListSet<>();

  PlanTraffic(RecordingClient clients, FarDrops farDrops) {
    this.clients = clients;
    this.farDrops = farDrops;
  }

  void plan(RandomGenerator random) {
    // With few sites the far drops set the radius; with many, each of them needs its own.
    int k = random.nextInt(4) == 0 ? 1 + random.nextInt(30) : farDrops.planted() + 40;
    ObjectNode question = question(k, random.nextInt(8) == 0 ? 0.5 : 0);
    question.put("allowPartial", random.nextBoolean()).put("fresh", random.nextInt(4) == 0);
    question.put("sites", random.nextInt(4) == 0 ? "drops" : "anywhere");
    if (random.nextInt(8) == 0) {
      question.put("oneRound", true).put("epsilon", 1);
    }
    if (random.nextInt(4) == 0) {
      question.put("name", NAME);
    }
    ask(clients.anyNode(random), question, random);
  }

  /// Asks once for a complete plan.
  HttpExchangeRecord planCompletely(URI node, double seconds, RandomGenerator random) {
    return ask(node, question(farDrops.planted() + 40, seconds), random);
  }

  void planSmall(URI node, RandomGenerator random) {
    ask(node, question(3, 0), random);
  }

  void readLatest(RandomGenerator random) {
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    if (random.nextInt(5) == 0) {
      query.add("name=" + NAME);
    }
    if (random.nextInt(5) == 0 && !seen.isEmpty()) {
      query.add("atLeast=" + seen.last());
    }
    readLatest(clients.anyNode(random), query.toString());
  }

  void readLatest(URI node, String query) {
    clients.send(node, Request.get(PLANS + "/latest" + query));
  }

  /// Requests for every plan that was made for these clients.
  List<Request> archive() {
    return seen.stream()
        .flatMap(id -> Stream.concat(Stream.of(Request.get(PLANS + "/" + id)), certificate(id)))
        .toList();
  }

  private Stream<Request> certificate(long id) {
    return Stream.of(PlanFiles.CERTIFICATE, PlanFiles.DISCS)
        .filter(file -> file.equals(PlanFiles.CERTIFICATE) || withDiscs.contains(id))
        .map(file -> Request.get(PLANS + "/" + id + "/" + file));
  }

  static ObjectNode question(int k, double seconds) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("k", k)
        .put("seconds", seconds)
        .put("threads", 2);
  }

  HttpExchangeRecord ask(URI node, ObjectNode question, RandomGenerator random) {
    HttpExchangeRecord answer =
        clients.send(node, new Request("POST", PLANS, question.toString(), TIMEOUT));
    if (answer.succeeded()) {
      JsonNode plan = JsonMapper.shared().readTree(answer.response());
      long id = plan.required("id").asLong();
      if (plan.at("/certificate/discs").asInt(0) > 0) {
        withDiscs.add(id);
      }
      seen.add(id);
      URI source = random.nextBoolean() ? node : clients.anyNode(random);
      certificate(id).forEach(request -> clients.send(source, request));
    }
    return answer;
  }
}
