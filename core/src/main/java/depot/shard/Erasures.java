package depot.shard;

import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// A shard's receipts for erasures.
///
/// @param passedOnById whether each goes on to the children. That is fixed when the shard applies
///   it, so a repeat reaches no shard that was opened since
/// @param unfinished in shard 0 alone, the one that may not have reached every leaf
public record Erasures(SortedMap<Integer, Boolean> passedOnById, Optional<Erasure> unfinished) {
  public static final Erasures NONE = new Erasures(new TreeMap<>(), Optional.empty());

  /// @param area stands for its polygons
  public record Erasure(int id, int area) {}

  public Erasures {
    var copy = new TreeMap<Integer, Boolean>();
    copy.putAll(passedOnById);
    passedOnById = Collections.unmodifiableSortedMap(copy);
  }

  public boolean has(int id) {
    return passedOnById.containsKey(id);
  }

  public boolean passesOn(int id) {
    return passedOnById.getOrDefault(id, false);
  }

  public boolean isFinished(int id) {
    return has(id) && unfinished.filter(it -> it.id() == id).isEmpty();
  }

  /// What a new erasure must name, so that a late copy does nothing.
  public int revision() {
    return passedOnById.size();
  }

  public Erasures with(int id, boolean passedOn) {
    var receipts = new TreeMap<>(passedOnById);
    receipts.put(id, passedOn);
    return new Erasures(receipts, unfinished);
  }

  public Erasures withUnfinished(Optional<Erasure> erasure) {
    return new Erasures(passedOnById, erasure);
  }
}
