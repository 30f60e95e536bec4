package depot.store;

import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/// Applies pending removals to the oldest run that they take from, for a shard whose disk has no
/// room for their whole [RunMerge]. They stay pending for the other runs, and no version before
/// them can be read any more. See journal/decisions/purging-run-by-run.md.
///
/// @param part that run, and then the runs of those removals
record RunRewrite(RunMerge part) {
  /// @param taken by version, the drops that each removal has taken from the run
  record Result(SortedRun run, Map<Long, Long> taken) {}

  /// Empty if the merge has no smaller step.
  ///
  /// @param restored whether a retraction may be of a restored batch, which is in no known run
  static Optional<RunRewrite> firstStepOf(RunMerge merge, boolean restored) {
    var table = new RemovalTable(merge.removals());
    SortedRun oldest = merge.inputs().getFirst();
    var inputs = new ArrayList<>(List.of(oldest));
    for (SortedRun run : merge.inputs()) {
      Optional<Removal> removal = table.pendingIn(run);
      if (removal.filter(it -> it.since() < oldest.range().to()).isPresent()) {
        if (run.range().from() <= oldest.range().to()
            || (restored && removal.get().since() == 0 && table.isRetraction(run))) {
          return Optional.empty();
        }
        inputs.add(run);
      }
    }
    return Optional.of(new RunRewrite(new RunMerge(inputs, table.pendingAmong(inputs))));
  }

  SortedRun oldest() {
    return part.inputs().getFirst();
  }

  Result writeInto(Path directory, BooleanSupplier abandoned) throws IOException {
    Map<Long, Long> taken = taken();
    long left = oldest().segment().drops() - taken.values().stream().mapToLong(it -> it).sum();
    try (var writer = new RunWriter(fileOf(oldest(), directory), abandoned)) {
      var _ = part.writeRemaining(writer, () -> {});
      oldest().receipts().stream().forEach(writer::add);
      SortedRun rewritten = writer.finish(oldest().range());
      long drops = rewritten.segment().drops();
      if (drops != left) {
        rewritten.delete();
        throw new IllegalStateException("rewriting %s drops gave %s".formatted(left, drops));
      }
      return new Result(rewritten, taken);
    }
  }

  /// A retraction takes all its drops from this run. Any other removal takes what it hides there,
  /// less what it hides of the earlier retractions.
  private Map<Long, Long> taken() {
    var table = new RemovalTable(part.removals());
    var everywhere = new Area(oldest().segment().space(), List.of(), List.of());
    var taken = new LinkedHashMap<Long, Long>();
    long left = oldest().segment().drops();
    for (int index = 1; index < part.inputs().size(); index++) {
      SortedRun run = part.inputs().get(index);
      long after = left - run.segment().drops();
      if (!table.isRetraction(run)) {
        List<List<Segment>> visible =
            table.clipped(part.inputs().subList(0, index + 1), everywhere);
        after =
            dropsIn(visible.getFirst())
                - visible.stream().skip(1).mapToLong(RunRewrite::dropsIn).sum();
      }
      taken.put(run.range().to(), left - after);
      left = after;
    }
    return taken;
  }

  private static long dropsIn(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::drops).sum();
  }

  /// Under the store's lock.
  void install(Result result, PartitionContents contents, Path directory) throws IOException {
    Space space = oldest().segment().space();
    // All files are written before any is used, so a full disk changes nothing.
    var replacements = new ArrayList<>(List.of(result.run()));
    try {
      for (SortedRun run : part.inputs().subList(1, part.inputs().size())) {
        if (run.segment().drops() > 0) {
          try (var writer = new RunWriter(fileOf(run, directory), () -> false)) {
            Segment.merge(space, List.of(), writer);
            run.receipts().stream().forEach(writer::add);
            replacements.add(writer.finish(run.range()));
          }
        }
      }
    } catch (IOException | RuntimeException failure) {
      for (SortedRun run : replacements) {
        run.delete();
      }
      throw failure;
    }
    List<SortedRun> replaced = replacements.stream().map(contents.runs::swap).toList();
    result
        .taken()
        .forEach(
            (version, drops) -> contents.removals.noteTaken(version, oldest().range().to(), drops));
    contents.pins.dropBefore(contents.removals.firstReadableVersion());
    for (SortedRun run : replaced) {
      run.delete();
    }
    contents.deleteUnneededRuns();
  }

  /// A name stands for one content, so it has the version of the last removal, in letters.
  private Path fileOf(SortedRun run, Path directory) {
    String version =
        Long.toString(part.inputs().getLast().range().to())
            .chars()
            .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
            .collect(Collectors.joining());
    return directory.resolve(run.range() + ".without" + version);
  }
}
