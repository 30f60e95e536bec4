package depot.lab.faults.matrix;

import depot.lab.faults.matrix.CellResult.Verdict;
import depot.lab.faults.matrix.MatrixCell.Owner;
import depot.lab.faults.sabotage.SmallFileBuild;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Plays rounds on several clusters side by side, until each of the given cells has a result.
final class MatrixWalk {
  /// Partition 0 carries no cell, and the victim has a cell's role in about half of the others.
  private static final int PARTITIONS = 7;

  /// Named plans accumulate, and every round reads them all.
  private static final int MAX_ROUNDS_PER_CLUSTER = 8;

  private final PendingCells pending;
  private final Path directory;
  private final SmallFileBuild build;
  private final Consumer<String> progress;
  private final Queue<CellResult> results = new ConcurrentLinkedQueue<>();
  private final AtomicInteger clustersStarted = new AtomicInteger();

  /// @param directory keeps the disks and logs of each cluster in which a cell failed
  /// @param progress gets a line for each cell
  MatrixWalk(
      List<MatrixCell> cells, SmallFileBuild build, Path directory, Consumer<String> progress) {
    this.pending = new PendingCells(cells);
    this.directory = directory;
    this.build = build;
    this.progress = progress;
  }

  List<CellResult> run(int clusters) throws IOException, InterruptedException {
    MatrixCluster.inParallel(
        IntStream.range(0, clusters).boxed().toList(),
        _ -> {
          for (var first = pending.takeFirst(); first.isPresent(); first = pending.takeFirst()) {
            playOnNewCluster(first.get());
          }
        });
    return List.copyOf(results);
  }

  private void playOnNewCluster(MatrixCell first) throws IOException, InterruptedException {
    int number = clustersStarted.incrementAndGet();
    Path home = directory.resolve("cluster-" + number);
    DurableFiles.deleteTree(home);
    int partitions =
        first.owner() == Owner.PARTITION || pending.count(Owner.PARTITION) > 0 ? PARTITIONS : 1;
    var random = new SplittableRandom(number);
    boolean passed = true;
    try (var cluster = new MatrixCluster(home, partitions, build, false)) {
      Optional<MatrixCell> next = Optional.of(first);
      for (int round = 1; next.isPresent(); round++) {
        List<CellResult> found = new MatrixRound(cluster, pending, next.get(), random).play();
        results.addAll(found);
        found.forEach(result ->
            progress.accept(result.passed() ? result.toString() : result + " (see " + home + ")"));
        passed = found.stream().allMatch(CellResult::passed);
        boolean reusable =
            round < MAX_ROUNDS_PER_CLUSTER
                && found.stream().allMatch(result -> result.verdict() == Verdict.RECOVERED);
        next = reusable ? pending.takeFirst() : Optional.empty();
        if (next.isPresent() && next.get().owner() == Owner.PARTITION && partitions == 1) {
          pending.putBack(next.get());
          break;
        }
      }
    }
    if (passed) {
      DurableFiles.deleteTree(home);
    }
  }
}
