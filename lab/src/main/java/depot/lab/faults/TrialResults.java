package depot.lab.faults;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.lab.faults.history.HistoryChecker.Verdict;
import depot.lab.faults.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// What one or more trials did, and what they found.
record TrialResults(
    List<Verdict> verdicts,
    SortedMap<String, Integer> faults,
    List<Duration> recoveries,
    List<Violation> violations) {
  static final TrialResults NONE =
      new TrialResults(List.of(), new TreeMap<>(), List.of(), List.of());

  private static final int MAX_SHOWN_PER_PROMISE = 5;

  /// @param more the violations that were seen while the cluster ran
  static TrialResults of(
      Verdict verdict,
      SortedMap<String, Integer> faults,
      List<Duration> recoveries,
      List<Violation> more) {
    return new TrialResults(
        List.of(verdict), faults, recoveries, concat(more, verdict.violations()));
  }

  TrialResults plus(TrialResults other) {
    var allFaults = new TreeMap<>(faults);
    other.faults.forEach((kind, count) -> allFaults.merge(kind, count, Integer::sum));
    return new TrialResults(
        concat(verdicts, other.verdicts),
        allFaults,
        concat(recoveries, other.recoveries),
        concat(violations, other.violations));
  }

  int faultCount() {
    return faults.values().stream().mapToInt(count -> count).sum();
  }

  int plans() {
    return total(Verdict::plans);
  }

  int exitCode() {
    return violations.isEmpty() ? 0 : 1;
  }

  /// A few violations of each promise, then the totals.
  @Override
  public String toString() {
    var lines = new StringJoiner("\n");
    violations.stream()
        .collect(groupingBy(Violation::promise, TreeMap::new, toList()))
        .values()
        .forEach(kind ->
            kind.stream().limit(MAX_SHOWN_PER_PROMISE).forEach(it -> lines.add(it.toString())));
    if (!recoveries.isEmpty()) {
      List<Long> millis = recoveries.stream().map(Duration::toMillis).sorted().toList();
      lines.add("faults injected: %d %s".formatted(faultCount(), faults));
      lines.add(
          "recoveries: %d, median %.1f s, worst %.1f s"
              .formatted(
                  millis.size(), millis.get(millis.size() / 2) / 1e3, millis.getLast() / 1e3));
    }
    lines.add("requests: %d".formatted(total(Verdict::exchanges)));
    lines.add("batches acknowledged: %d".formatted(total(Verdict::batches)));
    lines.add(
        "plans checked: %d (%d partial, %d what-ifs, %d with their certificate)"
            .formatted(
                plans(), total(Verdict::partialPlans), whatIfs(), total(Verdict::certificates)));
    if (splits() > 0) {
      lines.add("splits: " + splits());
    }
    return lines.add("violations: " + violations.size()).toString();
  }

  int splits() {
    return total(Verdict::splits);
  }

  int whatIfs() {
    return total(Verdict::whatIfs);
  }

  private int total(ToIntFunction<Verdict> figure) {
    return verdicts.stream().mapToInt(figure).sum();
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
