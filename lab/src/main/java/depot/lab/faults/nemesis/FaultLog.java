package depot.lab.faults.nemesis;

import depot.lab.faults.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Counts and logs the faults that were really injected.
public final class FaultLog {
  private final SortedMap<String, Integer> byKind = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Consumer<String> log;

  public FaultLog(Consumer<String> log) {
    this.log = log;
  }

  public synchronized SortedMap<String, Integer> byKind() {
    return new TreeMap<>(byKind);
  }

  synchronized void inject(String kind, Object detail) {
    byKind.merge(kind, 1, Integer::sum);
    note(kind + " " + detail);
  }

  /// Records a violation that a schedule finds itself.
  synchronized void report(Violation violation) {
    violations.add(violation);
    note("  " + violation);
  }

  synchronized List<Violation> violations() {
    return List.copyOf(violations);
  }

  void note(String remark) {
    log.accept(remark);
  }
}
