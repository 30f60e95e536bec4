package depot.cli;

import static java.util.Objects.requireNonNull;

import depot.client.format.BadInputException;
import depot.client.format.DropFiles;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Holding;
import depot.plan.LocalDrops;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Planner;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.search.Deadline;
import depot.verify.Verifier;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// Drops in CSV files, one file for each partition. A file is one batch, so its version is 1, or 0
/// if it has no drops.
record FileSource(DropFiles files, int threads, Terminal terminal) implements Source {
  @Override
  public Outcome answer(Question question) {
    var segments = new TreeMap<Integer, Map<Long, Segment>>();
    files.byPartition().keySet().forEach(p -> segments.put(p, new ConcurrentSkipListMap<>()));
    // A chunk is sorted and packed at once, so raw drops never pile up.
    Space space =
        read(
            "Reading",
            chunk ->
                requireNonNull(segments.get(chunk.partition()))
                    .put(chunk.firstLine(), Segment.of(chunk.drops())));
    if (segments.values().stream().allMatch(Map::isEmpty)) {
      int others = segments.size() - 1;
      throw new BadInputException(
          files.byPartition().firstEntry().getValue() + ":2",
          "there are no drops after the header"
              + (others == 0 ? "" : ", nor in " + Wording.count(others, "other file")));
    }
    List<Holding> holdings =
        segments.entrySet().stream()
            .map(file ->
                Holding.of(
                    file.getKey(),
                    file.getValue().isEmpty() ? 0 : 1,
                    List.copyOf(file.getValue().values())))
            .toList();
    try (var pool = new ForkJoinPool(threads)) {
      return new Planner(
              new LocalDrops(space, holdings, pool),
              Publisher.ALONE,
              InstantSource.system(),
              System.nanoTime())
          .answer(
              question,
              Deadline.after(question.seconds(), System::nanoTime),
              null,
              progress -> terminal.progress(Wording.of(space, progress)));
    }
  }

  @Override
  public Set<Integer> feed(Plan plan, Verifier verifier) {
    read("Verifying", chunk -> verifier.accept(chunk.partition(), chunk.drops()));
    return files.byPartition().keySet();
  }

  @Override
  public void close() {}

  private Space read(String work, Consumer<DropFiles.Chunk> sink) {
    LongConsumer meter = terminal.meter(work, files.bytes(), "bytes");
    return files.read(threads, sink.andThen(chunk -> meter.accept(chunk.bytes())), terminal::warn);
  }
}
