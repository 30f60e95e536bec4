package depot.cluster.roads;

import depot.plan.RoadMap;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/// The road maps on a planner's heap. Each is there once, for all its plans. A plan on a large map
/// takes far more than its slot's share of the heap, so it waits here for room as well.
public final class LoadedMaps {
  /// For each byte of a map's file: the heap that the map takes, and that one search on it does.
  private static final double MAP_HEAP_RATIO = 1.25;

  private static final double SEARCH_HEAP_RATIO = 2;

  /// Maps are loaded before any question needs them only into this part of the heap.
  private static final int HEAP_PER_PRELOADED_BYTE = 3;

  private static final long POLL_MILLIS = 50;

  interface Loader {
    RoadMap load() throws IOException;
  }

  /// The right to use a map, until it is closed.
  public record Lease(RoadMap map, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  private static final class Entry {
    final FutureTask<RoadMap> map;
    final long bytes;
    int users;

    Entry(Loader loader, long bytes) {
      this.map = new FutureTask<>(loader::load);
      this.bytes = bytes;
      Threads.daemon("load-road-map").start(map);
    }
  }

  private final long maxBytes;

  /// By the blocks of the file, the one that was used longest ago first.
  private final Map<List<String>, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long searchBytes;

  LoadedMaps(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void preload(List<String> blocks, long fileBytes, Loader loader) {
    long bytes = (long) (MAP_HEAP_RATIO * fileBytes);
    if (!entries.containsKey(blocks) && usedBytes() + bytes <= maxBytes / HEAP_PER_PRELOADED_BYTE) {
      entries.put(blocks, new Entry(loader, bytes));
    }
  }

  synchronized void unloadAllBut(Set<List<String>> listed) {
    entries
        .entrySet()
        .removeIf(entry -> !listed.contains(entry.getKey()) && isIdle(entry.getValue()));
  }

  /// A map that is not loaded by the deadline goes on loading.
  ///
  /// @throws IllegalArgumentException if the heap can never be enough, or the file is no sound map
  Lease lease(List<String> blocks, long fileBytes, Loader loader, int searches, Deadline deadline)
      throws IOException, InterruptedException {
    long own = (long) (SEARCH_HEAP_RATIO * fileBytes * searches);
    Entry entry = reserve(blocks, (long) (MAP_HEAP_RATIO * fileBytes), own, loader, deadline);
    boolean leased = false;
    try {
      while (!entry.map.isDone()) {
        if (deadline.passed()) {
          throw new IOException("the planner is still loading the road map. Ask again");
        }
        Thread.sleep(POLL_MILLIS);
      }
      var lease = new Lease(entry.map.get(), () -> release(entry, own));
      leased = true;
      return lease;
    } catch (ExecutionException failure) {
      throw causeOf(failure);
    } finally {
      if (!leased) {
        release(entry, own);
      }
    }
  }

  /// Returns a cause that may pass, and throws any other.
  static IOException causeOf(ExecutionException failure) {
    return switch (failure.getCause()) {
      case IOException passing -> passing;
      case RuntimeException lasting -> throw lasting;
      case null, default -> throw new IllegalStateException(failure);
    };
  }

  private synchronized Entry reserve(
      List<String> blocks, long mapBytes, long own, Loader loader, Deadline deadline)
      throws IOException, InterruptedException {
    if (mapBytes + own > maxBytes) {
      throw new IllegalArgumentException(
          "this takes about %s MB of a planner's heap, with the road map, and the planner has %s MB. Give the planners more, or use a smaller map or fewer values of k"
              .formatted((mapBytes + own) >> 20, maxBytes >> 20));
    }
    entries.values().removeIf(entry -> entry.map.state() == Future.State.FAILED);
    while (usedBytes() + own + (entries.containsKey(blocks) ? 0 : mapBytes) > maxBytes) {
      Optional<List<String>> idle =
          entries.entrySet().stream()
              .filter(other -> !other.getKey().equals(blocks) && isIdle(other.getValue()))
              .map(Map.Entry::getKey)
              .findFirst();
      if (idle.isPresent()) {
        entries.remove(idle.get());
      } else if (deadline.passed()) {
        throw new IOException(
            "other plans by road hold the planner's memory. See GET /v1/requests, and ask again");
      } else {
        wait(POLL_MILLIS);
      }
    }
    Entry entry = entries.computeIfAbsent(blocks, _ -> new Entry(loader, mapBytes));
    entry.users++;
    searchBytes += own;
    return entry;
  }

  private synchronized void release(Entry entry, long own) {
    entry.users--;
    searchBytes -= own;
  }

  private static boolean isIdle(Entry entry) {
    return entry.users == 0 && entry.map.isDone();
  }

  private long usedBytes() {
    return searchBytes + entries.values().stream().mapToLong(entry -> entry.bytes).sum();
  }
}
