package depot.cli.drops;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.BatchUploader;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.files.DropFile;
import depot.formats.BadInputException;
import depot.formats.DraftFile;
import depot.formats.DropCsv;
import depot.runtime.Threads;
import depot.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Streams a workload into files or into a cluster, a few chunks at a time.
///
/// @param partitions those to make
public record WorkloadWriter(
    Workload workload, List<Integer> partitions, int threads, Terminal terminal) {
  private static final int MAX_BATCHES_IN_FLIGHT = 64;

  public static WorkloadWriter ofAll(Workload workload, int threads, Terminal terminal) {
    return new WorkloadWriter(
        workload, IntStream.range(0, workload.partitions()).boxed().toList(), threads, terminal);
  }

  /// A file gets its name only when it is complete.
  void writeTo(Path directory) throws IOException {
    Files.createDirectories(directory);
    requireNoLeftovers(directory);
    LongConsumer meter = terminal.meter("Generating", drops(), "drops");
    try (ExecutorService generators = Threads.fixedPool("generate", threads)) {
      ParallelTasks.forEach(
          largestFirst(),
          threads,
          partition -> {
            try (var draft = new DraftFile(directory.resolve(".%s.draft".formatted(partition)))) {
              write(partition, draft, generators, meter);
              Files.move(draft.synced(), directory.resolve(partition + ".csv"), ATOMIC_MOVE);
            }
          });
    }
    report("Wrote", directory.toString());
  }

  /// A batch's id contains every parameter that determines its drops, so running this again adds
  /// nothing twice, and finishes what an earlier run left undone.
  public void sendTo(ClusterConnection connection) throws IOException {
    var client = new PartitionClient(connection);
    PartitionClient.Shape shape = client.shape();
    if (shape.space() != workload.space() || shape.partitions() < workload.partitions()) {
      throw new IllegalArgumentException(
          "the workload has %s partitions of space %s, but the cluster has %s of space %s"
              .formatted(
                  workload.partitions(), workload.space(), shape.partitions(), shape.space()));
    }
    LongConsumer meter = terminal.meter("Ingesting", drops(), "drops");
    int inFlight = Math.min(2 * threads, MAX_BATCHES_IN_FLIGHT);
    try (var uploader = new BatchUploader(inFlight, saved -> meter.accept(saved.drops()))) {
      for (ChunkId next : (Iterable<ChunkId>) interleavedChunks()::iterator) {
        uploader.add(() ->
            client.save(
                next.partition,
                workload + "-" + next.chunk,
                workload.chunk(next.partition, next.chunk)));
      }
      uploader.finish();
    }
    report("Saved", "the cluster");
  }

  private record ChunkId(int partition, int chunk) {}

  /// Spreads each partition's chunks over the whole run, so that all finish together and the
  /// largest is not left to receive its batches alone at the end.
  private Stream<ChunkId> interleavedChunks() {
    int rounds = workload.chunkCount(largestFirst().getFirst());
    return IntStream.range(0, rounds)
        .boxed()
        .flatMap(round ->
            partitions.stream()
                .flatMap(partition -> {
                  long chunks = workload.chunkCount(partition);
                  return IntStream.range(
                          (int) Math.ceilDiv(chunks * round, rounds),
                          (int) Math.ceilDiv(chunks * (round + 1), rounds))
                      .mapToObj(chunk -> new ChunkId(partition, chunk));
                }));
  }

  /// Chunks are made ahead by other threads, so that even one huge file keeps them all busy.
  private void write(int partition, DraftFile file, ExecutorService generators, LongConsumer meter)
      throws IOException {
    int ahead = 1 + threads / Math.min(threads, partitions.size());
    int chunks = workload.chunkCount(partition);
    var pending = new ArrayDeque<CompletableFuture<byte[]>>();
    try (OutputStream out = file.open()) {
      out.write(DropCsv.header(workload.space()));
      for (int next = 0; next < chunks || !pending.isEmpty(); ) {
        if (next < chunks && pending.size() < ahead) {
          int chunk = next++;
          pending.add(
              CompletableFuture.supplyAsync(() -> rows(partition, chunk, meter), generators));
        } else {
          out.write(pending.remove().join());
        }
      }
    }
  }

  private byte[] rows(int partition, int chunk, LongConsumer meter) {
    var drops = workload.chunk(partition, chunk);
    meter.accept(drops.size());
    return DropCsv.rows(drops);
  }

  /// Files of an earlier workload with more partitions would be read as part of this one.
  private void requireNoLeftovers(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        if (DropFile.of(file).partitionInName().orElse(0) >= workload.partitions()) {
          throw new BadInputException(
              file.toString(),
              "it would be mistaken for a partition of these drops; remove it, or choose another --out");
        }
      }
    }
  }

  private List<Integer> largestFirst() {
    return partitions.stream()
        .sorted(Comparator.comparingLong(partition -> -workload.drops(partition)))
        .toList();
  }

  private long drops() {
    return partitions.stream().mapToLong(workload::drops).sum();
  }

  private void report(String verb, String place) {
    terminal.result(
        "%s %s of space %s in %s to %s"
            .formatted(
                verb,
                PlanSummaryText.count(drops(), "drop"),
                workload.space(),
                PlanSummaryText.count(partitions.size(), "partition"),
                place));
  }
}
