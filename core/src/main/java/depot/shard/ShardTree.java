package depot.shard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/// What the catalog knows of one partition's shards. Shard s has the children 2s+1 and 2s+2, which
/// divide its batch ids by the next bit of their hash.
public record ShardTree(SortedMap<Integer, Split> splitByParent, boolean restoring) {
  public static final int ROOT = 0;
  public static final ShardTree UNSPLIT = new ShardTree(new TreeMap<>(), false);

  /// The catalog's entry that opened two children.
  ///
  /// @param id drawn at random, so that a catalog that has lost the entry cannot make it again
  public record Split(long id) {}

  public ShardTree {
    var copy = new TreeMap<Integer, Split>();
    copy.putAll(splitByParent);
    if (copy.keySet().stream().anyMatch(it -> it != ROOT && !copy.containsKey(parentOf(it)))) {
      throw new IllegalArgumentException("a shard without a parent is split: " + copy.keySet());
    }
    splitByParent = Collections.unmodifiableSortedMap(copy);
  }

  public static int parentOf(int shard) {
    return (shard - 1) / 2;
  }

  public static int firstChildOf(int shard) {
    return 2 * shard + 1;
  }

  public static List<Integer> childrenOf(int shard) {
    return List.of(firstChildOf(shard), firstChildOf(shard) + 1);
  }

  public static int childOnPath(int shard, long idHash) {
    int depth = 31 - Integer.numberOfLeadingZeros(shard + 1);
    return firstChildOf(shard) + (int) (idHash << depth >>> 63);
  }

  /// Whether a batch with this hash can come to a shard.
  public static boolean isOnPath(int shard, long idHash) {
    int at = ROOT;
    while (at < shard) {
      at = childOnPath(at, idHash);
    }
    return at == shard;
  }

  public SortedSet<Integer> shards() {
    var shards = new TreeSet<Integer>();
    shards.add(ROOT);
    for (int parent : splitByParent.keySet()) {
      shards.add(firstChildOf(parent));
      shards.add(firstChildOf(parent) + 1);
    }
    return shards;
  }

  /// The shards from the root to the leaf whose range has this hash.
  public List<Integer> pathOf(long idHash) {
    var path = new ArrayList<>(List.of(ROOT));
    while (isSplit(path.getLast())) {
      path.add(childOnPath(path.getLast(), idHash));
    }
    return path;
  }

  public boolean has(int shard) {
    return shard == ROOT || isSplit(parentOf(shard));
  }

  public boolean isSplit(int shard) {
    return splitByParent.containsKey(shard);
  }

  public ShardTree with(int parent, Split split) {
    var splits = new TreeMap<>(splitByParent);
    splits.put(parent, split);
    return new ShardTree(splits, restoring);
  }

  public ShardTree withRestoring(boolean now) {
    return new ShardTree(splitByParent, now);
  }
}
