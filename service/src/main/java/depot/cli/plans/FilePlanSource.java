package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.Measure;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.Gazetteer;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.planner.LocalPlanner;
import depot.planner.PlanOutcome;
import depot.query.DensityQuery;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.runtime.Threads;
import depot.search.Deadline;
import depot.verify.Verifier;
import depot.web.MapPage;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Drops in files: each is a partition, or else a column assigns their rows to partitions.
record FilePlanSource(DropFiles files, FileOptions reading, int threads, Terminal terminal)
    implements PlanSource {
  @Override
  public Answer answer(Question question, Consumer<Space> checkSpace) throws IOException {
    Scope scope = question.scope();
    var asked = Set.copyOf(scope.only());
    var accumulators = new ConcurrentSkipListMap<Integer, SegmentAccumulator>();
    if (!hasPartitionColumn()) {
      scope.requireAmong(files.partitions());
      within(scope)
          .partitions()
          .forEach(partition -> accumulators.put(partition, new SegmentAccumulator()));
    }
    Set<Integer> expected = hasPartitionColumn() ? asked : files.partitions();
    Space space =
        read(
            "Reading",
            scope,
            (partition, drops) -> {
              checkSpace.accept(drops.space());
              question.requireCompatible(drops.space(), expected);
              if (asked.isEmpty() || asked.contains(partition)) {
                accumulators
                    .computeIfAbsent(partition, _ -> new SegmentAccumulator())
                    .add(scope.window().filters() ? drops : drops.undated());
              }
            });
    reading.requireFewRejects(_ -> true);
    scope.requireAmong(accumulators.keySet());
    return plan(question.askedOn(LocalDate.now(ZoneId.systemDefault())), space, accumulators);
  }

  private boolean hasPartitionColumn() {
    return files.columns().partition().isPresent();
  }

  /// The other files need not be read.
  private DropFiles within(Scope scope) {
    var wanted = Set.copyOf(scope.only());
    return hasPartitionColumn() || Collections.disjoint(files.partitions(), wanted)
        ? files
        : files.only(wanted);
  }

  private Answer plan(
      Question question, Space space, Map<Integer, SegmentAccumulator> accumulators) {
    if (space == Space.GEO) {
      Gazetteer.load();
    }
    try (var pool = Threads.forkJoinPool(threads)) {
      List<PartitionSnapshot> snapshots =
          pool.submit(() ->
                  List.copyOf(accumulators.entrySet()).parallelStream()
                      .map(accumulator -> accumulator.getValue().finish(accumulator.getKey()))
                      .toList())
              .join();
      requireDrops(snapshots);
      PlanOutcome outcome =
          new LocalPlanner(space, snapshots)
              .answer(
                  question,
                  null,
                  progress ->
                      terminal.progress(
                          PlanSummaryText.of(
                              Measure.of(space, question), progress, progress.seconds())));
      var drops = new LocalDropSource(space, snapshots, pool);
      return new Answer(
          outcome instanceof PlanOutcome.Issued(Plan plan)
              ? new PlanOutcome.Issued(withRejectedRows(plan))
              : outcome,
          MapPage.toJson(DensityQuery.forMap(drops, Deadline.after(0, System::nanoTime))));
    }
  }

  private Plan withRejectedRows(Plan plan) {
    return plan.toBuilder()
        .rejectedRows(reading.rejectedRows())
        .smallerPlans(plan.smallerPlans().stream().map(this::withRejectedRows).toList())
        .build();
  }

  /// Call it after [#feed]. A plan that states no count is held to `--max-rejects` instead.
  List<String> falseRejectedRows(Plan plan) {
    long found = reading.rejectedRows().orElse(0);
    if (plan.rejectedRows().isEmpty()) {
      reading.requireFewRejects(_ -> true);
    }
    return plan.forEachK().stream()
        .flatMapToLong(one -> one.rejectedRows().stream())
        .distinct()
        .filter(stated -> stated != found)
        .mapToObj(stated ->
            "rejectedRows is %,d, but the files have %s"
                .formatted(stated, PlanSummaryText.count(found, "bad row")))
        .toList();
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
    return hasPartitionColumn() ? seen : files.partitions();
  }

  @Override
  public void requireRereadable() {
    for (DropFile file : files.byPartition().values()) {
      if (file.isPipe()) {
        throw new BadInputException(
            file.toString(),
            "this plan's discs are too fine to check in one pass with this much memory, and a pipe"
                + " cannot be read twice. Give the drops as files");
      }
    }
  }

  @Override
  public void close() {}

  private void requireDrops(List<PartitionSnapshot> snapshots) {
    if (snapshots.stream().allMatch(snapshot -> snapshot.entry().drops() == 0)) {
      int others = (hasPartitionColumn() ? files.byPartition().size() : snapshots.size()) - 1;
      throw new BadInputException(
          files.byPartition().firstEntry().getValue() + ":2",
          "there are no drops after the header"
              + (others == 0 ? "" : ", nor in " + PlanSummaryText.count(others, "other file")));
    }
  }

  private Space read(String work, Scope scope, BiConsumer<Integer, Drops> sink) throws IOException {
    Space space =
        reading.scan(
            within(scope), threads, work, terminal, chunk -> chunk.byPartition().forEach(sink));
    reading.report(terminal);
    return space;
  }
}
