package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.ShardTree;
import depot.shard.WriteRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/// One state of the model. A step changes a copy, and replaces values without changing them.
final class World {
  final WriteRules writes;
  final CutRules cuts;
  final Optional<Hole> hole;

  List<Actor> actors;
  ShardTree tree = ShardTree.UNSPLIT;

  /// Each open shard's image at every version.
  Map<Integer, List<ShardImage>> logs = Map.of(ShardTree.ROOT, List.of(ShardImage.EMPTY));

  /// What a replica that is cut off may still show of a history that was lost.
  Map<Integer, List<ShardImage>> lostImages = Map.of();

  Map<Integer, Long> floors = Map.of();
  int splitsMade;
  int losses;

  /// Stands for the catalog's records, which refuse a pin of a history whose loss is accepted.
  int acceptances;

  boolean restored;

  // What clients have seen, for the checks alone.
  int sent;
  int acknowledged;
  int removed;
  int lostWithDisks;
  int loadRevision;
  int restoredLive;

  /// By the revision that an erasure named, the batches that were sent before its acknowledgment.
  Map<Integer, Integer> sentAtErasure = Map.of();

  Optional<String> violation = Optional.empty();

  record Step(String name, World after) {}

  World(List<Actor> actors, Optional<Hole> hole) {
    this(
        actors,
        hole,
        hole.map(Hole::writeRules).orElseGet(WriteRules::new),
        hole.map(Hole::cutRules).orElseGet(CutRules::new));
  }

  private World(List<Actor> actors, Optional<Hole> hole, WriteRules writes, CutRules cuts) {
    this.actors = actors;
    this.hole = hole;
    this.writes = writes;
    this.cuts = cuts;
  }

  private World copy() {
    var copy = new World(actors, hole, writes, cuts);
    copy.tree = tree;
    copy.logs = logs;
    copy.lostImages = lostImages;
    copy.floors = floors;
    copy.splitsMade = splitsMade;
    copy.losses = losses;
    copy.acceptances = acceptances;
    copy.restored = restored;
    copy.sent = sent;
    copy.acknowledged = acknowledged;
    copy.removed = removed;
    copy.lostWithDisks = lostWithDisks;
    copy.loadRevision = loadRevision;
    copy.restoredLive = restoredLive;
    copy.sentAtErasure = sentAtErasure;
    return copy;
  }

  /// Equal for worlds with the same future.
  Object key() {
    List<Integer> numbers =
        List.of(
            splitsMade,
            losses,
            sent,
            acknowledged,
            removed,
            lostWithDisks,
            loadRevision,
            restoredLive);
    return List.of(
        actors, tree, logs, lostImages, floors, restored, acceptances, numbers, sentAtErasure);
  }

  List<Step> stepsOf(int actor) {
    var steps = new ArrayList<Step>();
    actors
        .get(actor)
        .addSteps(
            this,
            (name, next, effect) -> {
              World after = copy();
              var changed = new ArrayList<>(actors);
              changed.set(actor, next);
              after.actors = changed;
              effect.accept(after);
              after.checkInvariants();
              steps.add(new Step(name, after));
            });
    return steps;
  }

  boolean has(Hole planted) {
    return hole.equals(Optional.of(planted));
  }

  void require(boolean holds, String otherwise) {
    if (!holds && violation.isEmpty()) {
      violation = Optional.of(otherwise);
    }
  }

  private void checkInvariants() {
    if (losses > 0 || tree.restoring()) {
      return;
    }
    Collection<ShardImage> heads = heads().values();
    require(!hasDuplicate(heads), "an id has two receipts");
    require((acknowledged & ~receiptsOf(heads)) == 0, "an acknowledged batch is lost");
    heads()
        .forEach((shard, head) ->
            require(!head.state().isSealed() || tree.isSplit(shard), "a sealed shard is a leaf"));
  }

  List<ShardImage> log(int shard) {
    return logs.getOrDefault(shard, List.of());
  }

  ShardImage head(int shard) {
    return log(shard).getLast();
  }

  SortedMap<Integer, ShardImage> heads() {
    var heads = new TreeMap<Integer, ShardImage>();
    logs.forEach((shard, log) -> heads.put(shard, log.getLast()));
    return heads;
  }

  /// Whatever a running replica may show.
  List<ShardImage> replicas(int shard) {
    return concat(log(shard), lostImages.getOrDefault(shard, List.of()));
  }

  void noteErasure(int revision) {
    sentAtErasure = with(sentAtErasure, revision, sentAtErasure.getOrDefault(revision, sent));
  }

  void commit(int shard, ShardImage next) {
    logs = with(logs, shard, concat(log(shard), List.of(next)));
  }

  void install(int shard, ShardImage image) {
    logs = with(logs, shard, List.of(image));
  }

  static int receiptsOf(Collection<ShardImage> images) {
    return images.stream().mapToInt(ShardImage::receipts).reduce(0, (all, one) -> all | one);
  }

  static int liveIn(Collection<ShardImage> images) {
    return images.stream().mapToInt(ShardImage::live).reduce(0, (all, one) -> all | one);
  }

  static boolean hasDuplicate(Collection<ShardImage> images) {
    return images.stream().mapToInt(image -> Integer.bitCount(image.receipts())).sum()
        > Integer.bitCount(receiptsOf(images));
  }

  static <V> SortedMap<Integer, V> with(Map<Integer, V> map, int key, V value) {
    var changed = new TreeMap<>(map);
    changed.put(key, value);
    return changed;
  }

  static <V> List<V> concat(List<V> first, List<V> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  static List<Integer> without(Collection<Integer> all, Set<Integer> some) {
    return all.stream().filter(it -> !some.contains(it)).sorted().toList();
  }
}
