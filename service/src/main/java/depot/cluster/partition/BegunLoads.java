package depot.cluster.partition;

import depot.load.Load;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/// Keeps a partition's *begun* loads, those that are unfinished and have saved a batch, within its
/// share of a plan. Every plan lists them all, so without a limit no plan could be stored.
///
/// The leader decides before it appends an entry, and counts the entries that are under way.
public final class BegunLoads {
  /// A plan repeats the list for each of up to eight values of k, and may have 64 MiB.
  private static final int MAX_CLUSTER_BYTES = 6 << 20;

  /// Nine loads with the usual ids, or one with any. With the most partitions, the lists still fit
  /// the reply to a pin.
  private static final int MIN_SHARE_BYTES = 1 << 10;

  /// A load's entry in a plan's JSON, without its id.
  private static final int ENTRY_BYTES = 80;

  private final IntSupplier partitions;

  /// How many entries that may begin each load are under way.
  private final Map<String, Integer> beginning = new HashMap<>();

  BegunLoads(IntSupplier partitions) {
    this.partitions = partitions;
  }

  public static int shareBytes(int partitions) {
    return Math.max(MIN_SHARE_BYTES, MAX_CLUSTER_BYTES / partitions);
  }

  /// At least as many as a load takes in a plan's JSON.
  public static int bytesOf(String id) {
    return ENTRY_BYTES + id.chars().map(c -> bytesOf((char) c)).sum();
  }

  private static int bytesOf(char c) {
    return Character.isSurrogate(c) ? 6 : c == '"' || c == '\\' ? 2 : c < 0x80 ? 1 : 3;
  }

  /// The load that an entry may leave begun, where it was not: with its first batch, or by resuming
  /// it after it was closed.
  static Optional<String> begunBy(PartitionCommand entry, PartitionStore store) {
    return switch (entry) {
      case PartitionCommand.Save save ->
          save.inLoad()
              .map(LoadBatch::loadId)
              .filter(id -> find(id, store).map(BegunLoads::awaitsFirstOfMany).orElse(true));
      case LoadCommand.OpenLoad open ->
          find(open.manifest().id(), store).filter(BegunLoads::wasClosedEarly).map(Load::id);
      default -> Optional.empty();
    };
  }

  private static boolean awaitsFirstOfMany(Load load) {
    return load.isOpen() && load.savedRows() == 0 && load.manifest().batches() > 1;
  }

  private static boolean wasClosedEarly(Load load) {
    return load.state() == Load.State.COMPLETE && load.savedRows() > 0 && !load.hasAllRows();
  }

  private static Optional<Load> find(String id, PartitionStore store) {
    return store.loads(new LoadQuery("", id, "", "")).stream().findFirst();
  }

  /// Whether there is room for a load. If so, [#release] must follow once its entry has an answer.
  synchronized boolean tryAcquire(String id, PartitionStore store) {
    var ids = new HashSet<>(beginning.keySet());
    store.openLoads().stream()
        .filter(load -> load.savedRows() > 0)
        .forEach(load -> ids.add(load.id()));
    if (ids.add(id)
        && ids.stream().mapToLong(BegunLoads::bytesOf).sum() > shareBytes(partitions.getAsInt())) {
      return false;
    }
    beginning.merge(id, 1, Integer::sum);
    return true;
  }

  synchronized void release(String id) {
    beginning.computeIfPresent(id, (_, entries) -> entries == 1 ? null : entries - 1);
  }
}
