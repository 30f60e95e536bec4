package depot.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Runs the merges that a partition's [CompactionPolicy] chooses, outside the store's lock. Readers
/// that cannot do without one wait here.
final class Compactor {
  /// Far more often than the progress of a query is sampled.
  private static final long WAKE_READERS_EVERY_MILLIS = 20;

  /// No other merge can run beside a long one, and a partition with too many runs refuses batches.
  private static final int MAX_NEW_RUNS_WHILE_THROTTLED = 64;

  private final Object lock;
  private final PartitionContents contents;
  private final RemovalViews views;
  private final Path directory;
  private final InstantSource clock;
  private final CompactionPolicy policy;

  /// Whether a removal is waiting for the merge under way, which then gives up unless it applies
  /// one itself.
  private volatile boolean removalWaits;

  private volatile boolean closed;

  /// @param lock the store's. Callers hold it, except for [#compact] and [#applyRemovals]
  Compactor(
      Object lock,
      PartitionContents contents,
      RemovalViews views,
      Path directory,
      StoreSettings settings,
      InstantSource clock) {
    this.lock = lock;
    this.contents = contents;
    this.views = views;
    this.directory = directory;
    this.clock = clock;
    this.policy = new CompactionPolicy(contents, settings, clock);
  }

  boolean isMerging() {
    return policy.isMerging();
  }

  boolean wantsCheckpoint() {
    return policy.wantsCheckpoint();
  }

  boolean checkpointHoldsNeededRoom(LongSupplier freeBytes) {
    return policy.checkpointHoldsNeededRoom(freeBytes);
  }

  void checkpointed() {
    policy.checkpointed();
  }

  void noteRemoval() {
    if (contents.removals.blocksReading(contents.runs.live())) {
      removalWaits = true;
    }
  }

  /// Deletes the working directory, now or when the merge under way has given up.
  void close() throws IOException {
    closed = true;
    views.keepOnly(List.of());
    if (!policy.isMerging()) {
      DurableFiles.deleteTree(directory);
    }
  }

  /// See [PartitionStore#applyRemovals].
  void applyRemovals(long version, LongSupplier freeBytes, Runnable yieldPoint)
      throws IOException, InterruptedException {
    while (true) {
      RunMerge merge = null;
      synchronized (lock) {
        RunSet.Cover cover = closed ? null : contents.coverOf(version).orElse(null);
        if (cover == null || !needsMerge(cover.whole(), freeBytes)) {
          return;
        }
        contents.pins.use(version, cover.reach(), clock.millis());
        if (policy.isMerging()) {
          removalWaits = true;
          lock.wait();
        } else {
          merge =
              policy
                  .beginApplyingRemovals(cover.whole(), freeBytes)
                  .orElseThrow(() ->
                      new IOException(
                          "the disk has no room to rewrite %s without its removed drops"
                              .formatted(directory)));
        }
      }
      if (merge == null) {
        yieldPoint.run();
      } else {
        var _ = run(merge, () -> closed);
      }
    }
  }

  /// Where the disk has no room for the merge, a view is made even if that evicts another.
  private boolean needsMerge(List<SortedRun> runs, LongSupplier freeBytes) {
    return contents.removals.blocksReading(runs)
        || (!views.tryBook(runs, contents.removals)
            && RunSet.sizeBytes(runs) <= freeBytes.getAsLong());
  }

  /// See [PartitionStore#compact].
  boolean compact(LongSupplier freeBytes, Runnable throttle) throws IOException {
    Optional<RunMerge> merge = beginMerge(freeBytes);
    if (merge.isEmpty()) {
      return rewriteOneRun(freeBytes);
    }
    // Plans may be waiting for a large retraction, so it is not throttled.
    boolean applies = merge.get().isUrgent();
    int runsAtStart = contents.runs.live().size();
    return run(
        merge.get(),
        () -> {
          if (!applies
              && contents.runs.live().size() < runsAtStart + MAX_NEW_RUNS_WHILE_THROTTLED) {
            throttle.run();
          }
          return closed || (removalWaits && !applies);
        });
  }

  /// Somebody waits for it, so it is not throttled.
  private boolean rewriteOneRun(LongSupplier freeBytes) throws IOException {
    RunRewrite rewrite;
    synchronized (lock) {
      rewrite = closed ? null : policy.beginRewrite(freeBytes).orElse(null);
    }
    if (rewrite == null) {
      return false;
    }
    try {
      RunRewrite.Result result = rewrite.writeInto(directory, () -> closed);
      synchronized (lock) {
        if (closed || !contents.runs.live().containsAll(rewrite.part().inputs())) {
          result.run().delete();
        } else {
          rewrite.install(result, contents, directory);
        }
      }
      return true;
    } catch (CancellationException _) {
      return false;
    } finally {
      endMerge(rewrite.part());
    }
  }

  /// A query that uses no processor time is taken to hang, and its partition to be missing. So a
  /// merge wakes those that wait for it, and they seem to hang only if it does.
  private Runnable wakerOfReaders() {
    var lastPeriod = new long[1];
    return () -> {
      long period = clock.millis() / WAKE_READERS_EVERY_MILLIS;
      if (removalWaits && period != lastPeriod[0]) {
        lastPeriod[0] = period;
        synchronized (lock) {
          lock.notifyAll();
        }
      }
    };
  }

  /// Says whether the merge was finished.
  private boolean run(RunMerge merge, BooleanSupplier abandoned) throws IOException {
    try {
      install(merge.writeInto(directory, abandoned, wakerOfReaders()));
      return true;
    } catch (CancellationException _) {
      return false;
    } finally {
      endMerge(merge);
    }
  }

  private Optional<RunMerge> beginMerge(LongSupplier freeBytes) throws IOException {
    synchronized (lock) {
      removalWaits &= policy.isMerging();
      views.keepOnly(contents.runs.all());
      return closed ? Optional.empty() : policy.begin(freeBytes);
    }
  }

  private void install(SortedRun merged) throws IOException {
    synchronized (lock) {
      if (closed) {
        merged.release();
      } else {
        policy.install(merged);
      }
    }
  }

  private void endMerge(RunMerge merge) throws IOException {
    merge.inputs().forEach(SortedRun::release);
    synchronized (lock) {
      policy.end();
      lock.notifyAll();
      if (closed) {
        DurableFiles.deleteTree(directory);
      }
    }
  }
}
