package depot.lab.faults.matrix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.ReplicaFiles;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// The catalog and the archive, which hold the named plans that this client has had published. The
/// plans are about partition 0, which carries no cell.
final class TrackedCatalog extends TrackedGroup {
  private static final Duration PLAN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  private final RecordingClient clients;
  private final List<FaultyMachine> machines;
  private final AtomicInteger attempts = new AtomicInteger();
  private final Map<Long, JsonNode> plansById = new ConcurrentSkipListMap<>();
  private final Map<String, byte[]> bodiesByFileName = new ConcurrentSkipListMap<>();

  TrackedCatalog(RecordingClient clients, List<FaultyMachine> machines) {
    super("catalog");
    this.clients = clients;
    this.machines = machines;
  }

  /// A read of the archive goes through the catalog's log.
  @Override
  boolean append(FaultyMachine via) {
    return get(via, "/v1/plans?limit=1").succeeded();
  }

  @Override
  boolean save(FaultyMachine via) {
    String name = "\"plan-" + attempts.incrementAndGet() + "\"";
    String question = "{\"k\": 2, \"seconds\": 0, \"only\": [0], \"name\": " + name + "}";
    HttpExchangeRecord reply =
        clients.send(via.url(), new Request("POST", "/v1/plans", question, PLAN_TIMEOUT));
    if (reply.succeeded()) {
      JsonNode plan = parse(reply);
      if (plansById.putIfAbsent(plan.required("id").asLong(), plan) != null) {
        noteWrongAnswer("a second plan got the id " + plan.get("id"));
      }
      rememberBody(plan.required("issuedAt").toString());
    } else if (!reply.inconclusive()) {
      noteWrongAnswer(reply + ": " + reply.response());
    }
    return !reply.inconclusive();
  }

  @Override
  boolean read(FaultyMachine via) {
    for (var published : plansById.entrySet()) {
      HttpExchangeRecord reply = get(via, "/v1/plans/" + published.getKey());
      if (reply.inconclusive()) {
        return false;
      }
      if (!parse(reply).equals(published.getValue())) {
        noteWrongAnswer(reply + " is not the plan that was published: " + reply.response());
      }
    }
    return true;
  }

  @Override
  JsonNode statusIn(JsonNode clusterStatus) {
    return clusterStatus.path("catalog");
  }

  /// The catalog's files are hashed as they are written, and the plans are verified apart.
  @Override
  void verifyContent(ReplicaFiles replica) {}

  /// @throws IOException unless every disk holds every published plan, byte for byte
  void verifyBodies() throws IOException {
    for (FaultyMachine machine : machines) {
      for (var body : bodiesByFileName.entrySet()) {
        Path file = archive(machine).resolve(body.getKey());
        if (!Arrays.equals(machine.disk().read(file), body.getValue())) {
          throw new IOException(file + " is not the plan that was published");
        }
      }
    }
  }

  /// Those published so far, by file name.
  Map<String, byte[]> bodies() {
    return Map.copyOf(bodiesByFileName);
  }

  /// Finds the body by its time of issue. The plan's name is not enough: a failed attempt to
  /// publish can leave a body with the same name.
  private void rememberBody(String issuedAt) {
    try {
      for (FaultyMachine machine : machines) {
        for (Path file : DurableFiles.list(archive(machine))) {
          String key = DurableFiles.name(file);
          if (key.matches("[0-9a-f]{64}") && !bodiesByFileName.containsKey(key)) {
            byte[] body = Files.readAllBytes(file);
            if (new String(body, ISO_8859_1).contains(issuedAt)) {
              bodiesByFileName.put(key, body);
              return;
            }
          }
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    noteWrongAnswer("the plan issued at " + issuedAt + " was published, but is on no disk");
  }

  private static Path archive(FaultyMachine machine) {
    return machine.disk().root().resolve("plans");
  }

  private HttpExchangeRecord get(FaultyMachine via, String target) {
    return clients.send(via.url(), new Request("GET", target, "", READ_TIMEOUT));
  }

  private static JsonNode parse(HttpExchangeRecord reply) {
    return ((ObjectNode) JsonMapper.shared().readTree(reply.response())).without("superseded");
  }
}
