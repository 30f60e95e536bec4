package depot.cluster.tree;

import depot.plan.OpenLoad;
import depot.store.RestoreId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/// Shortens a list of open loads that would not fit a message or a plan.
public final class OpenLoadTotals {
  /// Of the entry that sums up a partition's other loads. No load can have this id.
  public static final String OTHERS = "..";

  private OpenLoadTotals() {}

  /// The first loads, every restore, and for each partition the totals of the rest.
  public static List<OpenLoad> beyond(int maxListed, List<OpenLoad> loads) {
    var listed = new ArrayList<OpenLoad>();
    var totals = new TreeMap<Integer, OpenLoad>();
    for (OpenLoad load : loads) {
      if (!load.id().equals(OTHERS)
          && (listed.size() < maxListed || RestoreId.matches(load.id()))) {
        listed.add(load);
      } else {
        int partition = load.partition();
        OpenLoad sum = totals.getOrDefault(partition, new OpenLoad(partition, OTHERS, 0, 0));
        totals.put(
            partition,
            new OpenLoad(
                partition, OTHERS, sum.rows() + load.rows(), sum.savedRows() + load.savedRows()));
      }
    }
    listed.addAll(totals.values());
    return listed;
  }
}
