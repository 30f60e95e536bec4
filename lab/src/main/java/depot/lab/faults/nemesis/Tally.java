package depot.lab.faults.nemesis;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Counts and logs the faults that were really injected.
public final class Tally {
  private final SortedMap<String, Integer> byKind = new TreeMap<>();
  private final Consumer<String> log;

  public Tally(Consumer<String> log) {
    this.log = log;
  }

  public synchronized SortedMap<String, Integer> byKind() {
    return new TreeMap<>(byKind);
  }

  synchronized void inject(String kind, Object detail) {
    byKind.merge(kind, 1, Integer::sum);
    note(kind + " " + detail);
  }

  void note(String remark) {
    log.accept(remark);
  }
}
