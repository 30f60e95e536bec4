package depot.roadsearch;

import depot.geometry.RoadGraph;
import depot.roads.IntMap;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntUnaryOperator;

/// Some target vertices, cut into tiles that one thread can sweep alone and in its cache, as in
/// restricted PHAST (Delling et al., 2011). A tile has a *position* for each of its targets and for
/// every node above them, up to the core.
final class TargetTiles {
  private static final int POSITION_BITS = 17;
  private static final int POSITION_MASK = (1 << POSITION_BITS) - 1;

  /// Tiles begin at multiples of this among all positions, so that a short table finds the tile.
  private static final int ALIGNMENT = 32;

  /// Where targets are sparse, a tile ends early, at this many positions.
  private static final int FULL_POSITIONS = 2_048;

  /// @param size how many positions it has
  /// @param positions of its targets, which are consecutive from `firstTarget`
  /// @param entrances pairs of a node of the core and its position
  /// @param arcs downward, each after all that enter its tail
  record Tile(int size, int firstTarget, int[] positions, int[] entrances, long[] arcs) {}

  private final List<Tile> tiles = new ArrayList<>();
  private final int[] starts;
  private final int[] tileAt;
  private final int maxSize;

  /// The *occurrences* of a node, its positions in all the tiles, form a list that ends at 0.
  private final AtomicIntegerArray firstOccurrence;

  private final int[] nextOccurrence;

  /// Those of the core are not in the lists, since each has many, which a list would scatter over
  /// memory. Node v has the pairs of a tile and a position from `firstEntrance[v]` in `entrances`.
  private final int[] firstEntrance;

  private final int[] entrances;

  interface Visitor {
    void accept(int tile, int position, int millis);
  }

  /// @param upward for each node, the higher ones from which a sweep reaches it
  /// @param nodeOf the node of each target. Consecutive ones should be close together
  TargetTiles(
      RoadGraph.Arcs upward,
      int core,
      int targets,
      IntUnaryOperator nodeOf,
      int perTile,
      ParallelLoop loop) {
    var blocks = new Built[Math.ceilDiv(targets, perTile)][];
    ThreadStates.forEach(
        loop,
        blocks.length,
        () -> new Builder(upward, core, nodeOf),
        (builder, block) ->
            blocks[block] =
                builder.build(block * perTile, Math.min(targets, (block + 1) * perTile)));
    List<Built> built = Arrays.stream(blocks).flatMap(Arrays::stream).toList();
    starts = new int[built.size() + 1];
    starts[0] = ALIGNMENT;
    for (int tile = 0; tile < built.size(); tile++) {
      tiles.add(built.get(tile).tile);
      starts[tile + 1] =
          Math.addExact(starts[tile], ALIGNMENT * Math.ceilDiv(get(tile).size, ALIGNMENT));
    }
    maxSize = tiles.stream().mapToInt(Tile::size).max().orElse(0);
    firstOccurrence = new AtomicIntegerArray(upward.vertices());
    nextOccurrence = new int[starts[size()]];
    tileAt = new int[nextOccurrence.length / ALIGNMENT];
    loop.forEach(
        size(),
        tile -> {
          Arrays.fill(tileAt, starts[tile] / ALIGNMENT, starts[tile + 1] / ALIGNMENT, tile);
          int occurrence = starts[tile];
          for (int node : built.get(tile).nodes) {
            if (node >= core) {
              nextOccurrence[occurrence] = firstOccurrence.getAndSet(node, occurrence);
            }
            occurrence++;
          }
        });
    firstEntrance = new int[core + 1];
    entrances = entrancesByNode();
    loop.countWork(60 * positions());
  }

  /// A counting sort, which fills in [#firstEntrance].
  private int[] entrancesByNode() {
    for (Tile tile : tiles) {
      for (int at = 0; at < tile.entrances.length; at += 2) {
        firstEntrance[tile.entrances[at]] += 2;
      }
    }
    for (int node = 1; node < firstEntrance.length; node++) {
      firstEntrance[node] += firstEntrance[node - 1];
    }
    var pairs = new int[firstEntrance[firstEntrance.length - 1]];
    for (int tile = 0; tile < size(); tile++) {
      int[] own = get(tile).entrances;
      for (int at = 0; at < own.length; at += 2) {
        pairs[--firstEntrance[own[at]]] = own[at + 1];
        pairs[--firstEntrance[own[at]]] = tile;
      }
    }
    return pairs;
  }

  int size() {
    return tiles.size();
  }

  Tile get(int tile) {
    return tiles.get(tile);
  }

  int maxSize() {
    return maxSize;
  }

  long positions() {
    return nextOccurrence.length;
  }

  static long arc(int tail, int head, int millis) {
    return ((((long) millis << POSITION_BITS) | head) << POSITION_BITS) | tail;
  }

  static int tail(long arc) {
    return (int) arc & POSITION_MASK;
  }

  static int head(long arc) {
    return (int) (arc >>> POSITION_BITS) & POSITION_MASK;
  }

  static int millis(long arc) {
    return (int) (arc >>> (2 * POSITION_BITS));
  }

  /// Gives each position of each node of a search space, up to a time.
  void forEachOccurrence(int[] space, int maxMillis, boolean withCore, Visitor visitor) {
    for (int at = 0; at < space.length && space[at + 1] <= maxMillis; at += 2) {
      int node = space[at];
      if (node >= firstEntrance.length - 1) {
        for (int one = firstOccurrence.getPlain(node); one != 0; one = nextOccurrence[one]) {
          int tile = tileAt[one / ALIGNMENT];
          visitor.accept(tile, one - starts[tile], space[at + 1]);
        }
      } else if (withCore) {
        for (int pair = firstEntrance[node]; pair < firstEntrance[node + 1]; pair += 2) {
          visitor.accept(entrances[pair], entrances[pair + 1], space[at + 1]);
        }
      }
    }
  }

  /// @param nodes by position
  private record Built(Tile tile, int[] nodes) {}

  private static final class Builder {
    private final RoadGraph.Arcs upward;
    private final int core;
    private final IntUnaryOperator nodeOf;
    private final IntMap positions = new IntMap();
    private final IntList entrances = new IntList();
    private long[] arcs = new long[1024];
    private int arcCount;

    Builder(RoadGraph.Arcs upward, int core, IntUnaryOperator nodeOf) {
      this.upward = upward;
      this.core = core;
      this.nodeOf = nodeOf;
    }

    Built[] build(int from, int to) {
      var built = new ArrayList<Built>();
      for (int first = from; first < to; ) {
        positions.clear();
        entrances.clear();
        arcCount = 0;
        var own = new IntList();
        while (first + own.size() < to && positions.size() < FULL_POSITIONS) {
          own.add(visit(nodeOf.applyAsInt(first + own.size())));
        }
        var nodes = new int[positions.size()];
        if (nodes.length > POSITION_MASK) {
          throw new IllegalStateException("%s nodes are above one vertex".formatted(nodes.length));
        }
        Arrays.setAll(nodes, positions::key);
        long[] sweep = Arrays.copyOf(arcs, arcCount);
        built.add(
            new Built(
                new Tile(nodes.length, first, own.toArray(), entrances.toArray(), sweep), nodes));
        first += own.size();
      }
      return built.toArray(Built[]::new);
    }

    /// The recursion is as deep as the hierarchy is high, which its construction bounds.
    private int visit(int node) {
      int known = positions.size();
      int position = positions.entry(node, 0);
      if (position < known) {
        return position;
      }
      if (node < core) {
        entrances.add(node);
        entrances.add(position);
        return position;
      }
      for (int arc = upward.first()[node]; arc < upward.first()[node + 1]; arc++) {
        int above = visit(upward.heads()[arc]);
        if (arcCount == arcs.length) {
          arcs = Arrays.copyOf(arcs, 2 * arcCount);
        }
        arcs[arcCount++] = arc(above, position, upward.millis()[arc]);
      }
      return position;
    }
  }
}
