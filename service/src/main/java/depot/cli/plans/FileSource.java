package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.Wording;
import depot.client.format.BadInputException;
import depot.client.format.DropFiles;
import depot.cluster.partition.Answer;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.planner.Planner;
import depot.plan.survey.DensitySurvey;
import depot.plan.survey.Holding;
import depot.plan.survey.LocalDrops;
import depot.search.Deadline;
import depot.verify.Verifier;
import depot.web.MapPage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Drops in files: each is a partition, or else a column deals their rows into partitions.
record FileSource(DropFiles files, FileOptions reading, int threads, Terminal terminal)
    implements Source {
  @Override
  public Answer answer(Question question, Consumer<Space> vet) throws IOException {
    Scope scope = question.scope();
    var asked = Set.copyOf(scope.only());
    var piles = new ConcurrentSkipListMap<Integer, Pile>();
    if (!isDealt()) {
      scope.requireAmong(files.byPartition().keySet());
      within(scope).byPartition().keySet().forEach(partition -> piles.put(partition, new Pile()));
    }
    Set<Integer> expected = isDealt() ? asked : files.byPartition().keySet();
    Space space =
        read(
            "Reading",
            scope,
            (partition, drops) -> {
              vet.accept(drops.space());
              question.requireSuits(drops.space(), expected);
              if (asked.isEmpty() || asked.contains(partition)) {
                piles.computeIfAbsent(partition, _ -> new Pile()).add(drops);
              }
            });
    scope.requireAmong(piles.keySet());
    return plan(question, space, piles);
  }

  private boolean isDealt() {
    return files.columns().partition().isPresent();
  }

  /// The other files need not be read.
  private DropFiles within(Scope scope) {
    var wanted = new TreeMap<>(files.byPartition());
    wanted.keySet().retainAll(Set.copyOf(scope.only()));
    return wanted.isEmpty() || isDealt() ? files : new DropFiles(wanted, files.columns());
  }

  private Answer plan(Question question, Space space, Map<Integer, Pile> piles) {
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
  public Set<Integer> feed(Plan plan, Verifier verifier) throws IOException {
    Scope scope = plan.question().scope();
    var asked = Set.copyOf(scope.only());
    Set<Integer> seen = ConcurrentHashMap.newKeySet();
    read(
        "Verifying",
        scope,
        (partition, drops) -> {
          seen.add(partition);
          if (asked.isEmpty() || asked.contains(partition)) {
            verifier.accept(partition, drops);
          }
        });
    return isDealt() ? seen : files.byPartition().keySet();
  }

  @Override
  public void close() {}

  private void requireDrops(List<Holding> holdings) {
    if (holdings.stream().allMatch(holding -> holding.entry().drops() == 0)) {
      int others = (isDealt() ? files.byPartition().size() : holdings.size()) - 1;
      throw new BadInputException(
          files.byPartition().firstEntry().getValue() + ":2",
          "there are no drops after the header"
              + (others == 0 ? "" : ", nor in " + Wording.count(others, "other file")));
    }
  }

  private Space read(String work, Scope scope, BiConsumer<Integer, Points> sink)
      throws IOException {
    return reading.read(
        within(scope), threads, work, terminal, chunk -> chunk.byPartition().forEach(sink));
  }
}
