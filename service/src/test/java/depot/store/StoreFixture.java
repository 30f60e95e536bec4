package depot.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.PlaceCursor;
import depot.index.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/// A store with a clock of its own, beside the plain list of the batches that it should hold.
final class StoreFixture implements AutoCloseable {
  static final int PARTITION = 3;

  /// So small that a few dozen batches reach every flush and merge.
  static final StoreSettings TINY =
      new StoreSettings(40, 6, 2, Duration.ofSeconds(20), 1000, Duration.ofMinutes(15), 0);

  final Path root = Files.createTempDirectory("store");
  final Path scratch = root.resolve("scratch");
  final List<Points> batches = new CopyOnWriteArrayList<>();
  final Space space;
  private final StoreSettings settings;
  PartitionStore store;
  private Instant now = Instant.parse("2027-01-04T02:00:00Z");

  StoreFixture(Space space, StoreSettings settings) throws IOException {
    this.space = space;
    this.settings = settings;
    this.store = open(Files.createTempDirectory(root, "empty"));
  }

  static BatchKey key(String id, Points drops) {
    return new BatchKey(digest(id), digest(Arrays.toString(drops.coordinates())));
  }

  /// On a coarse lattice, so that places repeat within batches and between them.
  Points draw(RandomGenerator random, int drops) {
    return new Points(
        space, random.ints((long) drops * space.axes(), -9, 9).mapToDouble(i -> i / 7.0).toArray());
  }

  /// Saves a new batch, whose id is the version that it should get.
  SaveResult add(Points drops) throws IOException {
    batches.add(drops);
    return offer(Integer.toString(batches.size()), drops);
  }

  SaveResult offer(String id, Points drops) throws IOException {
    return store.save(new BatchPart(key(id, drops), 0, 1), drops);
  }

  long digestAt(long version) {
    return batches.stream()
        .limit(version)
        .mapToLong(drops -> key("", drops).content().high())
        .sum();
  }

  void compactFully() throws IOException {
    while (store.compact(() -> Long.MAX_VALUE, () -> {})) {}
  }

  void pass(Duration time) {
    now = now.plus(time);
  }

  Path checkpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(root, "checkpoint");
    store.checkpoint(checkpoint);
    return checkpoint;
  }

  void restore(Path checkpoint) throws IOException {
    store.close();
    store = open(checkpoint);
  }

  Optional<Map<List<Double>, Long>> read(long version) {
    return store
        .read(version)
        .map(handle -> {
          try (handle) {
            return count(handle.snapshot().segments());
          }
        });
  }

  Map<List<Double>, Long> expected(long version) {
    var counts = new HashMap<List<Double>, Long>();
    for (Points batch : new ArrayList<>(batches).subList(0, (int) version)) {
      for (int drop = 0; drop < batch.size(); drop++) {
        counts.merge(Arrays.stream(batch.at(drop)).boxed().toList(), 1L, Long::sum);
      }
    }
    return counts;
  }

  static Map<List<Double>, Long> count(List<Segment> segments) {
    var counts = new HashMap<List<Double>, Long>();
    for (Segment segment : segments) {
      for (PlaceCursor places = segment.places(); places.next(); ) {
        int end = places.offset() + segment.space().axes();
        List<Double> place =
            Arrays.stream(places.coordinates(), places.offset(), end).boxed().toList();
        counts.merge(place, places.count(), Long::sum);
      }
    }
    return counts;
  }

  static List<Path> filesIn(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
    DurableFiles.deleteTree(root);
  }

  private PartitionStore open(Path checkpoint) throws IOException {
    return new PartitionStore(PARTITION, space, checkpoint, scratch, settings, () -> now);
  }

  static Digest digest(String text) {
    return Digest.of(List.of(text.getBytes(UTF_8)));
  }
}
