package depot.server.api;

import depot.client.PartitionClient;
import depot.client.Saved;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Answer;
import depot.cluster.partition.Batch;
import depot.cluster.partition.Exports;
import depot.cluster.partition.PartitionHost;
import depot.cluster.wire.Endpoint;
import depot.index.Segment;
import depot.server.http.Call;
import depot.server.http.ProblemException;
import depot.server.http.Reply;
import depot.server.http.Router;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// `/v1/partitions`: batches in, and drops out.
public final class PartitionRoutes {
  /// Outlasts an election, so that a client sees a dead leader as a delay and not as an error.
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final int LONGEST_ID = 256;
  private static final int MOST_MARKS_CARRIED = 16;
  private static final int MOST_MARKS_SOUGHT = 255;
  private static final Pattern NUMBER = Pattern.compile("\\d{1,9}");

  /// A page is up to 7 MB, and is held until its client has read it, however slowly.
  private static final int MOST_PAGES = 16;

  private static final Duration PAGE_PATIENCE = Duration.ofSeconds(2);

  private final Semaphore pagesInFlight = new Semaphore(MOST_PAGES, true);
  private final Topology topology;
  private final PartitionHost host;
  private final Exports exports;
  private final Function<Endpoint, String> urls;

  public PartitionRoutes(
      Topology topology, PartitionHost host, Exports exports, Function<Endpoint, String> urls) {
    this.urls = urls;
    this.topology = topology;
    this.host = host;
    this.exports = exports;
  }

  public void addTo(Router router) {
    router
        .get("/v1/partitions", _ -> shape())
        .put("/v1/partitions/{p}/batches/{id}", this::save)
        .get("/v1/partitions/{p}/batches", this::firstMarked)
        .get("/v1/partitions/{p}/drops", this::export)
        .get("/v1/partitions/{p}/versions/{version}", this::describeVersion);
  }

  private Reply shape() {
    var map = topology.map();
    return Reply.json(
        200,
        new TreeMap<>(Map.of("space", map.space().toString(), "partitions", map.partitions())));
  }

  private Reply save(Call call) throws InterruptedException {
    int partition = partition(call);
    String id = call.path("id");
    if (id.length() > LONGEST_ID) {
      throw new ProblemException(
          400, "a batch id has at most %s characters, not %s".formatted(LONGEST_ID, id.length()));
    }
    List<String> marks = marks(call, MOST_MARKS_CARRIED);
    Batch batch =
        BatchBody.parse(
            topology.map().space(),
            id,
            call.header("Content-Type").orElse(""),
            call.body(BatchBody.LARGEST_BYTES));
    Answer answer = host.save(partition, batch.marked(marks), PATIENCE);
    return switch (answer.kind()) {
      case DONE -> acknowledge(partition, answer);
      case CONFLICT ->
          throw new ProblemException(
                  409,
                  "batch '%s' of partition %s was saved with other drops, as version %s"
                      .formatted(id, partition, answer.version()))
              .with("version", answer.version());
      case BUSY, INCOMPLETE -> throw tryAgain(429, partition, answer);
      case REFUSED, UNKNOWN, ELSEWHERE -> throw tryAgain(503, partition, answer);
    };
  }

  private Reply firstMarked(Call call) throws InterruptedException {
    int partition = partition(call);
    List<String> marks = marks(call, MOST_MARKS_SOUGHT);
    if (marks.isEmpty()) {
      throw new ProblemException(400, "batches are found by their marks: add ?marks=A,B");
    }
    Answer answer = host.firstMarked(partition, marks, PATIENCE);
    if (answer.kind() != Answer.Kind.DONE) {
      throw new ProblemException(
          503, "partition %s is unavailable: %s".formatted(partition, answer.text()));
    }
    return Reply.json(200, Map.of("version", answer.version()));
  }

  private static List<String> marks(Call call, int most) {
    List<String> marks =
        call.query("marks").stream()
            .flatMap(list -> Stream.of(list.split(",", -1)))
            .filter(mark -> !mark.isEmpty())
            .toList();
    if (marks.size() > most) {
      throw new ProblemException(
          400, "give at most %s marks, not %s".formatted(most, marks.size()));
    }
    return marks;
  }

  private Reply acknowledge(int partition, Answer answer) {
    Reply reply = Reply.json(200, new Saved(partition, answer.version(), answer.drops()));
    return answer
        .leader()
        .flatMap(topology.map()::member)
        .map(leader ->
            reply.withHeader(PartitionClient.LEADER_HEADER, urls.apply(leader.endpoint())))
        .orElse(reply);
  }

  private static ProblemException tryAgain(int status, int partition, Answer answer) {
    return new ProblemException(
        status,
        "partition %s has not confirmed the batch: %s. Send it again under the same id"
            .formatted(partition, answer.text()));
  }

  private Reply export(Call call) throws InterruptedException {
    if (!pagesInFlight.tryAcquire(PAGE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new ProblemException(
          429, "this node is sending %s pages already".formatted(MOST_PAGES));
    }
    try {
      return page(call).whenSent(pagesInFlight::release);
    } catch (RuntimeException refusal) {
      pagesInFlight.release();
      throw refusal;
    }
  }

  private Reply describeVersion(Call call) {
    int partition = partition(call);
    long version = version(call.path("version"));
    long current = pin(partition);
    if (version > current) {
      throw new ProblemException(
          404,
          "partition %s is at version %s, and has no version %s"
              .formatted(partition, current, version));
    }
    long digest =
        exports
            .digest(partition, current, version)
            .orElseThrow(() ->
                new ProblemException(
                    503, "no replica of partition %s answers".formatted(partition)));
    return Reply.json(
            200,
            new PartitionClient.VersionInfo(
                partition, version, HexFormat.of().toHexDigits(digest), current))
        .withHeader("Cache-Control", "no-store");
  }

  private Reply page(Call call) {
    int partition = partition(call);
    double[] after =
        call.query("after")
            .map(text -> DropPages.cursor(topology.map().space(), text))
            .orElse(new double[0]);
    long version =
        call.query("version").map(PartitionRoutes::version).orElseGet(() -> pin(partition));
    return switch (exports.page(partition, version, after)) {
      case Exports.Outcome.Page(Segment page) ->
          DropPages.reply(partition, version, page, call.header("Accept").orElse(""));
      case Exports.Outcome.Gone() ->
          throw new ProblemException(
              410,
              "partition %s no longer keeps version %s apart from later ones; only recent plans can be checked"
                  .formatted(partition, version));
      case Exports.Outcome.Unavailable() -> {
        long current = pin(partition);
        throw new ProblemException(
            version > current ? 404 : 503,
            "no replica of partition %s, which is at version %s, can serve version %s now"
                .formatted(partition, current, version));
      }
    };
  }

  private long pin(int partition) {
    return host.pin(partition, PATIENCE)
        .orElseThrow(() -> new ProblemException(503, "partition " + partition + " is unavailable"))
        .version();
  }

  private int partition(Call call) {
    String name = call.path("p");
    int partitions = topology.map().partitions();
    if (!NUMBER.matcher(name).matches() || Integer.parseInt(name) >= partitions) {
      throw new ProblemException(
          404, "there is no partition '%s'; they go from 0 to %s".formatted(name, partitions - 1));
    }
    return Integer.parseInt(name);
  }

  private static long version(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new ProblemException(400, "'%s' is not a version".formatted(text));
    }
    return Long.parseLong(text);
  }
}
