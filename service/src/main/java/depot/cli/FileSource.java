package depot.cli;

import static java.util.Objects.requireNonNull;

import depot.client.format.BadInputException;
import depot.client.format.DropFiles;
import depot.geometry.Space;
import depot.plan.DensitySurvey;
import depot.plan.Holding;
import depot.plan.LocalDrops;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Planner;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.Scope;
import depot.search.Deadline;
import depot.verify.Verifier;
import depot.web.MapPage;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// Drops in CSV files, one file for each partition.
record FileSource(DropFiles files, int threads, Terminal terminal) implements Source {
  @Override
  public Answer answer(Question question, Consumer<Space> vet) {
    Set<Integer> partitions = files.byPartition().keySet();
    question.scope().requireAmong(partitions);
    return within(question.scope())
        .plan(question, vet.andThen(space -> question.requireSuits(space, partitions)));
  }

  /// The other files need not be read.
  private FileSource within(Scope scope) {
    var wanted = new TreeMap<>(files.byPartition());
    wanted.keySet().retainAll(Set.copyOf(scope.only()));
    return wanted.isEmpty() ? this : new FileSource(new DropFiles(wanted), threads, terminal);
  }

  private Answer plan(Question question, Consumer<Space> vet) {
    var piles = new TreeMap<Integer, Pile>();
    files.byPartition().keySet().forEach(partition -> piles.put(partition, new Pile()));
    Space space =
        read(
            "Reading",
            chunk -> {
              vet.accept(chunk.drops().space());
              requireNonNull(piles.get(chunk.partition())).add(chunk.drops());
            });
    try (var pool = new ForkJoinPool(threads)) {
      List<Holding> holdings =
          pool.submit(() ->
                  List.copyOf(piles.entrySet()).parallelStream()
                      .map(pile -> pile.getValue().finish(pile.getKey()))
                      .toList())
              .join();
      requireDrops(holdings);
      var drops = new LocalDrops(space, holdings, pool);
      Outcome outcome =
          new Planner(drops, Publisher.ALONE, InstantSource.system(), System.nanoTime())
              .answer(
                  question,
                  Deadline.after(question.seconds(), System::nanoTime),
                  null,
                  progress -> terminal.progress(Wording.of(space, progress)));
      return new Answer(
          outcome,
          MapPage.toJson(DensitySurvey.picture(drops, Deadline.after(0, System::nanoTime))));
    }
  }

  @Override
  public Set<Integer> feed(Plan plan, Verifier verifier) {
    within(plan.question().scope())
        .read("Verifying", chunk -> verifier.accept(chunk.partition(), chunk.drops()));
    return files.byPartition().keySet();
  }

  @Override
  public void close() {}

  private void requireDrops(List<Holding> holdings) {
    if (holdings.stream().allMatch(holding -> holding.entry().drops() == 0)) {
      int others = holdings.size() - 1;
      throw new BadInputException(
          files.byPartition().firstEntry().getValue() + ":2",
          "there are no drops after the header"
              + (others == 0 ? "" : ", nor in " + Wording.count(others, "other file")));
    }
  }

  private Space read(String work, Consumer<DropFiles.Chunk> sink) {
    LongConsumer meter = terminal.meter(work, files.bytes(), "bytes");
    return files.read(threads, sink.andThen(chunk -> meter.accept(chunk.bytes())), terminal::warn);
  }
}
