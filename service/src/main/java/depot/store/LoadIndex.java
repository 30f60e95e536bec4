package depot.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.READ;

import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The loads of one shard, in order of id. Those that have ended move from the heap to a mapped
/// file, so that years of them take 16 bytes of heap each. The file is only scratch: a checkpoint's
/// manifest has every load. Not thread-safe.
final class LoadIndex {
  /// The file is written anew each time that so many have ended.
  static final int MAX_ENDED_ON_HEAP = 64;

  private static final Logger log = LoggerFactory.getLogger(LoadIndex.class);
  private static final Comparator<Load> BY_ID = Comparator.comparing(Load::id);

  /// About how many loads of the file take the heap of one [record][Load#records].
  private static final int FILED_PER_RECORD = 32;

  /// @param offsets of each load in the bytes, and then of their end
  /// @param hashes the start of each one's
  /// @param days each one's first and last, or an empty range. One that has stored parts as well
  ///   may clash with any opening, and has every day
  private record Filed(MemorySegment bytes, int[] offsets, int[] hashes, int[] days) {
    static final Filed NONE = new Filed(MemorySegment.NULL, new int[1], new int[0], new int[0]);

    int size() {
      return hashes.length;
    }

    ByteBuffer record(int index) {
      int from = offsets[index];
      byte[] record = bytes.asSlice(from, offsets[index + 1] - from).toArray(JAVA_BYTE);
      return RecordChecksum.verify(record, from, "a load");
    }

    Load get(int index) {
      return LoadFormat.readLoads(record(index)).getFirst();
    }

    String idOf(int index) {
      return LoadFormat.idOfFirst(record(index));
    }

    /// The index of the first load whose id is not below this.
    int ceiling(String id) {
      int low = 0;
      for (int high = size(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (idOf(middle).compareTo(id) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  private final Path file;

  /// These outrank their copies in the file.
  private final NavigableMap<String, Load> onHeap = new TreeMap<>();

  private Filed filed = Filed.NONE;
  private boolean keepsAllOnHeap;
  private int endedOnHeap;
  private volatile long heapRecords;

  /// @param file exists only for a moment
  LoadIndex(Path file) {
    this.file = file;
  }

  boolean isEmpty() {
    return onHeap.isEmpty() && filed.size() == 0;
  }

  /// See [LoadTable#recordsOnceComplete]. For any thread.
  long heapRecords() {
    return heapRecords;
  }

  Optional<Load> find(String id) {
    Load recent = onHeap.get(id);
    if (recent != null) {
      return Optional.of(recent);
    }
    int index = filed.ceiling(id);
    return index < filed.size() && filed.idOf(index).equals(id)
        ? Optional.of(filed.get(index))
        : Optional.empty();
  }

  void put(Load load) {
    Load before = onHeap.put(load.id(), load);
    endedOnHeap += (hasEnded(load) ? 1 : 0) - (before != null && hasEnded(before) ? 1 : 0);
    heapRecords =
        heapRecords
            + load.recordsOnceComplete()
            - (before == null ? 0 : before.recordsOnceComplete());
  }

  private static boolean hasEnded(Load load) {
    return !load.isUnfinished() && load.stage() == Load.Stage.SETTLED;
  }

  List<Load> all() {
    return merged(_ -> true).sorted(BY_ID).toList();
  }

  /// One page of a query that names no id.
  List<Load> page(LoadQuery query) {
    String start = query.sha256().substring(0, Math.min(8, query.sha256().length()));
    IntPredicate mayMatch =
        index -> start.isEmpty() || HexFormat.of().toHexDigits(filed.hashes[index]).equals(start);
    return Stream.of(
            onHeap.tailMap(query.afterId()).values().stream(), filedFrom(query.afterId(), mayMatch))
        .flatMap(some ->
            some.filter(load -> !load.id().equals(query.afterId()) && query.matches(load))
                .limit(LoadQuery.MAX_LOADS_PER_PAGE))
        .sorted(BY_ID)
        .limit(LoadQuery.MAX_LOADS_PER_PAGE)
        .toList();
  }

  /// Those that an opening may clash with, at least. One with [StoredFingerprints] is compared with
  /// all, and an old log has hundreds of those, so all stay on the heap until another kind comes.
  List<Load> rivalsOf(LoadManifest opening) {
    keepsAllOnHeap = !opening.fingerprints().readings().isEmpty();
    if (keepsAllOnHeap) {
      if (filed.size() > 0) {
        List<Load> loads = all();
        clear();
        loads.forEach(this::put);
      }
      return List.copyOf(onHeap.values());
    }
    int first = opening.period().map(LoadPeriod::first).orElse(Integer.MIN_VALUE);
    int last = opening.period().map(LoadPeriod::last).orElse(Integer.MIN_VALUE);
    return merged(it -> filed.days[2 * it] <= last && first <= filed.days[2 * it + 1])
        .filter(load -> load.manifest().period().isPresent())
        .sorted(BY_ID)
        .toList();
  }

  private Stream<Load> merged(IntPredicate wanted) {
    return Stream.concat(onHeap.values().stream(), filedFrom("", wanted));
  }

  private Stream<Load> filedFrom(String id, IntPredicate wanted) {
    return IntStream.range(filed.ceiling(id), filed.size())
        .filter(wanted)
        .mapToObj(filed::get)
        .filter(load -> !onHeap.containsKey(load.id()));
  }

  /// If the disk refuses, they stay on the heap, which changes no answer.
  ///
  /// @param rewrite whether the file may have a hash that has been forgotten since
  void fileEnded(boolean rewrite) {
    boolean due =
        endedOnHeap >= MAX_ENDED_ON_HEAP || (rewrite && filed.size() > 0 && endedOnHeap > 0);
    if (!due || keepsAllOnHeap) {
      return;
    }
    List<Load> loads = all();
    clear();
    try {
      map(loads.stream().filter(LoadIndex::hasEnded).toList());
      heapRecords = filed.size() / FILED_PER_RECORD;
      loads.stream().filter(load -> !hasEnded(load)).forEach(this::put);
    } catch (IOException failure) {
      log.warn("The loads that have ended stay on the heap: {}", failure.toString());
      loads.forEach(this::put);
      endedOnHeap = 0;
    }
  }

  private void map(List<Load> loads) throws IOException {
    var offsets = new int[loads.size() + 1];
    var hashes = new int[loads.size()];
    var days = new int[2 * loads.size()];
    try {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        for (int index = 0; index < loads.size(); index++) {
          Load load = loads.get(index);
          byte[] encoded = LoadFormat.encode(List.of(load));
          var record = ByteBuffer.allocate(encoded.length + RecordChecksum.BYTES).put(encoded);
          out.write(RecordChecksum.append(record, offsets[index]));
          offsets[index + 1] = offsets[index] + record.capacity();
          hashes[index] = HexFormat.fromHexDigits(load.manifest().sha256(), 0, 8);
          Optional<LoadPeriod> period = load.manifest().period();
          boolean hasParts = !load.manifest().fingerprints().parts().isEmpty();
          days[2 * index] =
              period.map(it -> hasParts ? Integer.MIN_VALUE : it.first()).orElse(Integer.MAX_VALUE);
          days[2 * index + 1] =
              period.map(it -> hasParts ? Integer.MAX_VALUE : it.last()).orElse(Integer.MIN_VALUE);
        }
      }
      try (var channel = FileChannel.open(file, READ)) {
        MemorySegment bytes =
            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        Files.delete(file);
        filed = new Filed(bytes, offsets, hashes, days);
      }
    } catch (IOException failure) {
      Files.deleteIfExists(file);
      throw failure;
    }
  }

  void clear() {
    filed = Filed.NONE;
    onHeap.clear();
    endedOnHeap = 0;
    heapRecords = 0;
  }
}
