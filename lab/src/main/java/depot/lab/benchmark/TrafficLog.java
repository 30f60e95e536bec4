package depot.lab.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import depot.client.BatchAcknowledgment;
import depot.geometry.Points;
import depot.workload.TrafficGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/// Writes down each small batch before it is sent, and again once it is saved. So a batch of
/// unknown fate can be sent again to learn its version, even after the sender was killed.
final class TrafficLog implements BatchSaver, AutoCloseable {
  static final String ENDING = ".traffic";

  private static final String GENERATED = "traffic-";

  /// One line of the log.
  ///
  /// @param version 0 until it is acknowledged
  /// @param savedMillis the Unix time of the acknowledgment
  /// @param coordinates empty if a [TrafficGenerator] can make them again from the id
  record Batch(
      int partition, String id, int shard, long version, long savedMillis, String coordinates) {
    boolean isSaved() {
      return version > 0;
    }

    Points places(TrafficGenerator traffic) {
      return coordinates.isEmpty()
          ? traffic.batch(Long.parseLong(id.substring(id.lastIndexOf('-') + 1))).drops()
          : new Points(
              traffic.batch(0).drops().space(),
              Arrays.stream(coordinates.split(",", -1)).mapToDouble(Double::parseDouble).toArray());
    }
  }

  private final OutputStream out;
  private final BatchSaver cluster;

  TrafficLog(Path file, BatchSaver cluster) throws IOException {
    this.out = Files.newOutputStream(file, CREATE, APPEND);
    this.cluster = cluster;
  }

  static Path file(Path directory, long trafficSeed) {
    return directory.resolve(trafficSeed + ENDING);
  }

  static long trafficSeed(Path file) {
    return Long.parseLong(file.getFileName().toString().replace(ENDING, ""));
  }

  /// Each batch once, with its first acknowledgment.
  ///
  /// @throws IllegalStateException if a batch was acknowledged with two versions
  static List<Batch> read(Path file) throws IOException {
    var byId = new LinkedHashMap<String, Batch>();
    try (Stream<String> lines = Files.lines(file)) {
      lines.map(TrafficLog::parse).forEach(it -> byId.merge(it.id(), it, TrafficLog::firstSaved));
    }
    return List.copyOf(byId.values());
  }

  @Override
  public BatchAcknowledgment save(int partition, String id, Points drops) throws IOException {
    String coordinates =
        id.startsWith(GENERATED)
            ? ""
            : Arrays.stream(drops.coordinates()).mapToObj(Double::toString).collect(joining(","));
    append(new Batch(partition, id, 0, 0, 0, coordinates));
    BatchAcknowledgment saved = cluster.save(partition, id, drops);
    append(
        new Batch(
            partition,
            id,
            saved.shard(),
            saved.version(),
            System.currentTimeMillis(),
            coordinates));
    return saved;
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private synchronized void append(Batch it) throws IOException {
    String line =
        Stream.of(
                it.partition(),
                it.id(),
                it.shard(),
                it.version(),
                it.savedMillis(),
                it.coordinates())
            .map(String::valueOf)
            .collect(joining(" ", "", "\n"));
    out.write(line.getBytes(US_ASCII));
  }

  private static Batch parse(String line) {
    String[] words = line.split(" ", -1);
    return new Batch(
        Integer.parseInt(words[0]),
        words[1],
        Integer.parseInt(words[2]),
        Long.parseLong(words[3]),
        Long.parseLong(words[4]),
        words[5]);
  }

  private static Batch firstSaved(Batch first, Batch later) {
    if (first.isSaved()
        && later.isSaved()
        && (first.shard() != later.shard() || first.version() != later.version())) {
      throw new IllegalStateException(
          "one batch has two receipts: %s and %s".formatted(first, later));
    }
    return first.isSaved() ? first : later;
  }
}
