package depot.cli.plans;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cli.common.FileOptions;
import depot.cli.common.Measure;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.RowTally;
import depot.cli.common.Terminal;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.Gazetteer;
import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.plan.Capacity;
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
import depot.web.MapPage;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Drops in files: each is a partition, or else a column assigns their rows to partitions.
record FilePlanSource(DropFiles files, FileOptions reading, int threads, Terminal terminal)
    implements PlanSource {
  private static final String USUAL_WEIGHT_COLUMN = "weight";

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
            within(scope),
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
    if (question.rules().find(Capacity.class).isPresent()) {
      warnOfUnreadWeights();
    }
    scope.requireAmong(accumulators.keySet());
    return plan(question.askedOn(reading.today()), space, accumulators);
  }

  private void warnOfUnreadWeights() {
    ColumnMapping read = files.columns();
    if (read.weight().isEmpty()
        && read.count().filter(USUAL_WEIGHT_COLUMN::equalsIgnoreCase).isEmpty()
        && files.byPartition().values().stream()
            .anyMatch(file -> !file.isPipe() && reading.columnsOf(file).has(USUAL_WEIGHT_COLUMN))) {
      terminal.warn(
          "the column '%1$s' was not read, so the capacity counts drops. To limit their weight, give --weight-column %1$s"
              .formatted(USUAL_WEIGHT_COLUMN));
    }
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

  static List<String> falseRejectedRows(Plan plan, long found) {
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
  public ShareFile.Reading feed(
      Plan plan, Share share, String work, BiConsumer<Integer, Drops> sink) throws IOException {
    Scope scope = plan.question().scope();
    var asked = Set.copyOf(scope.only());
    Set<Integer> seen = ConcurrentHashMap.newKeySet();
    Set<Integer> partitions = hasPartitionColumn() ? seen : files.partitions();
    SortedMap<Integer, DropFile> own = filesOf(share, within(scope));
    if (own.isEmpty()) {
      return new ShareFile.Reading(fingerprint(), partitions, 0, 0);
    }
    read(
        work,
        new DropFiles(own, files.columns()),
        (partition, drops) -> {
          seen.add(partition);
          if (asked.isEmpty() || asked.contains(partition)) {
            sink.accept(partition, drops);
          }
        });
    RowTally.Count rows = reading.tally().total();
    return new ShareFile.Reading(fingerprint(), partitions, rows.rows(), rows.rejected());
  }

  /// With the files laid end to end, each goes to the share that has its middle byte.
  private static SortedMap<Integer, DropFile> filesOf(Share share, DropFiles all) {
    var sizes = new TreeMap<Integer, Long>();
    all.byPartition().forEach((number, file) -> sizes.put(number, file.bytes() + 1));
    long total = sizes.values().stream().mapToLong(size -> size).sum();
    var own = new TreeMap<>(all.byPartition());
    long before = 0;
    for (Map.Entry<Integer, Long> size : sizes.entrySet()) {
      long middle = before + size.getValue() / 2;
      if (middle < share.start(total) || middle >= share.end(total)) {
        own.remove(size.getKey());
      }
      before += size.getValue();
    }
    return own;
  }

  /// Of the files' partitions, names and sizes, wherever they are mounted, and of their columns.
  @Override
  public String fingerprint() {
    var text = new StringBuilder(files.columns().toString());
    files
        .byPartition()
        .forEach((number, file) ->
            text.append(
                "\n%s %s %s %s"
                    .formatted(
                        number, file.partitionInName(), file.path().getFileName(), file.bytes())));
    return RequestIntegrity.digest(text.toString().getBytes(UTF_8));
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

  private Space read(String work, DropFiles some, BiConsumer<Integer, Drops> sink)
      throws IOException {
    Space space =
        reading.scan(some, threads, work, terminal, chunk -> chunk.byPartition().forEach(sink));
    reading.report(terminal);
    return space;
  }
}
