package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.geometry.RoadGraph;
import depot.roads.IntMap;
import depot.roads.MinHeap;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/// The rows or the columns that a search has generated so far.
final class TripEnds {
  /// A ball is found this much too large, so that it lasts while the radius moves.
  private static final double BALL_SLACK = 1.05;

  private final RoadGraph.Arcs upward;
  private final int core;
  private final IntFunction<TripEnd> factory;
  private final IntMap indices = new IntMap();
  private List<TripEnd> all = new ArrayList<>();
  private boolean sorted = true;
  private final Deque<BallSearch> idleSearches = new ConcurrentLinkedDeque<>();

  TripEnds(RoadGraph.Arcs upward, int core, IntFunction<TripEnd> factory) {
    this.upward = upward;
    this.core = core;
    this.factory = factory;
  }

  List<TripEnd> all() {
    return all;
  }

  int size() {
    return all.size();
  }

  TripEnd get(int index) {
    return all.get(index);
  }

  /// -1 if there is none with this id.
  int indexOf(int id) {
    return indices.find(id);
  }

  /// The one with this id, which is added if it is new.
  TripEnd add(int id) {
    int index = indices.entry(id, 0);
    if (index == all.size()) {
      all.add(factory.apply(id));
      sorted = false;
    }
    return all.get(index);
  }

  /// Adds one of another search, with the spaces that were found for it.
  TripEnd adopt(TripEnd other) {
    TripEnd own = add(other.id);
    if (own.access.length == 0) {
      own.access = other.access;
    }
    if (own.ballMillis < other.ballMillis) {
      own.ball = other.ball;
      own.ballMillis = other.ballMillis;
    }
    return own;
  }

  void removeIf(Predicate<TripEnd> unwanted) {
    if (all.removeIf(unwanted)) {
      reindex();
    }
  }

  /// Orders them by id, so that neighbours on the ground are close in memory.
  void sort() {
    if (sorted) {
      return;
    }
    var keys = new long[size()];
    Arrays.setAll(keys, index -> MinHeap.entry(indices.key(index), index));
    Arrays.sort(keys);
    var ordered = new ArrayList<TripEnd>(keys.length);
    for (long key : keys) {
      ordered.add(all.get(MinHeap.item(key)));
    }
    all = ordered;
    sorted = true;
    reindex();
  }

  void findAccess(ParallelLoop loop) {
    ThreadStates.forEach(
        loop,
        size(),
        () -> new UpwardSearch(upward),
        (search, index) -> {
          TripEnd one = get(index);
          if (one.access.length == 0) {
            one.access = search.toCore(one.node, one.legMillis, core);
            loop.countWork(50L * one.access.length);
          }
        });
  }

  /// Extends the balls of some of them to at least this radius.
  void findBalls(List<TripEnd> some, int radius, ParallelLoop loop) {
    int reach = (int) Math.min(UNREACHABLE - 1, BALL_SLACK * radius);
    loop.forEach(
        some.size(),
        index -> {
          TripEnd one = some.get(index);
          if (one.ballMillis < radius) {
            BallSearch search =
                Objects.requireNonNullElseGet(
                    idleSearches.pollLast(), () -> new BallSearch(upward, core));
            one.ball = search.run(one.node, one.legMillis, reach);
            idleSearches.addLast(search);
            one.ballMillis = reach;
            loop.countWork(80L * one.ball.length);
          }
        });
  }

  private void reindex() {
    indices.clear();
    all.forEach(one -> indices.entry(one.id, 0));
  }
}
