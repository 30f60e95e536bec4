package depot.server;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.PartitionClient;
import depot.client.Saved;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Answer;
import depot.cluster.partition.Batch;
import depot.cluster.partition.Exports;
import depot.cluster.partition.PartitionHost;
import depot.geometry.Space;
import depot.index.Places;
import depot.index.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// `/v1/partitions`: batches in, and drops out.
final class PartitionRoutes {
  /// Outlasts an election, so that a client sees a dead leader as a delay and not as an error.
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final int LONGEST_ID = 256;

  private final Topology topology;
  private final PartitionHost host;
  private final Exports exports;

  PartitionRoutes(Topology topology, PartitionHost host, Exports exports) {
    this.topology = topology;
    this.host = host;
    this.exports = exports;
  }

  void addTo(Router router) {
    router
        .get("/v1/partitions", _ -> shape())
        .put("/v1/partitions/{p}/batches/{id}", this::save)
        .get("/v1/partitions/{p}/drops", this::export);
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
    Batch batch =
        BatchBody.parse(
            topology.map().space(),
            id,
            call.header("Content-Type").orElse(""),
            call.body(BatchBody.LARGEST_BYTES));
    Answer answer = host.save(partition, batch, PATIENCE);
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

  private Reply acknowledge(int partition, Answer answer) {
    Reply reply = Reply.json(200, new Saved(partition, answer.version(), answer.drops()));
    return topology
        .map()
        .member(answer.text())
        .map(leader -> reply.withHeader(PartitionClient.LEADER_HEADER, leader.endpoint().url()))
        .orElse(reply);
  }

  private static ProblemException tryAgain(int status, int partition, Answer answer) {
    return new ProblemException(
        status,
        "partition %s has not confirmed the batch: %s. Send it again under the same id"
            .formatted(partition, answer.text()));
  }

  private Reply export(Call call) {
    int partition = partition(call);
    double[] after = call.query("after").map(this::place).orElse(new double[0]);
    long version =
        call.query("version").map(PartitionRoutes::version).orElseGet(() -> pin(partition));
    return switch (exports.page(partition, version, after)) {
      case Exports.Outcome.Page(Segment page) -> {
        boolean packed =
            call.header("Accept").orElse("").contains(PartitionClient.SEGMENT_MEDIA_TYPE);
        Reply reply =
            packed
                ? Reply.of(200, PartitionClient.SEGMENT_MEDIA_TYPE, page.bytes().toArray(JAVA_BYTE))
                : Reply.of(200, "text/csv", csv(page));
        String link = "</v1/partitions/%s/drops?version=%s&after=%s>; rel=\"next\"";
        yield lastOfFull(page)
            .map(last -> reply.withHeader("Link", link.formatted(partition, version, last)))
            .orElse(reply)
            .withHeader("Depot-Version", Long.toString(version));
      }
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
    if (!name.matches("\\d{1,9}") || Integer.parseInt(name) >= partitions) {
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

  private double[] place(String text) {
    Space space = topology.map().space();
    var refusal = new ProblemException(400, "'%s' is not a place of %s".formatted(text, space));
    try {
      double[] place =
          Arrays.stream(text.split(",", -1)).mapToDouble(Double::parseDouble).toArray();
      if (place.length == space.axes()
          && IntStream.range(0, place.length).allMatch(axis -> space.allows(axis, place[axis]))) {
        return place;
      }
      throw refusal;
    } catch (NumberFormatException notNumbers) {
      throw refusal;
    }
  }

  private static byte[] csv(Segment page) {
    var text = new StringBuilder(String.join(",", page.space().axisNames())).append(",drops\n");
    for (Places places = page.places(); places.next(); ) {
      text.append(coordinates(places, page.space()))
          .append(',')
          .append(places.count())
          .append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }

  private static Optional<String> lastOfFull(Segment page) {
    Places places = page.places();
    for (int place = 0; place < Exports.PAGE_PLACES; place++) {
      if (!places.next()) {
        return Optional.empty();
      }
    }
    return Optional.of(coordinates(places, page.space()));
  }

  private static String coordinates(Places places, Space space) {
    return Arrays.stream(places.coordinates(), places.offset(), places.offset() + space.axes())
        .mapToObj(Double::toString)
        .collect(Collectors.joining(","));
  }
}
