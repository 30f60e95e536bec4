package depot.roads;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.geometry.RoadGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/// Builds a [Hierarchy]. Each pass contracts the vertices whose priority is under a rising limit.
/// Short edges go first, so that the core spreads by area and not by the density of streets.
///
/// A thread takes a range of vertices, and neither reads nor changes any other. So the result does
/// not depend on the number of threads. The ranges shift between passes.
public final class Contraction {
  /// The core is a hundredth of a large graph, and up to a twelfth of a small one.
  private static final int SMALL_CORE_NODES = 4_000;

  private static final int MAX_PRIORITY = 80;
  private static final int MAX_DEGREE = 40;
  private static final int MAX_WITNESS_VERTICES = 120;

  /// An edge is three numbers: the neighbour, the cost of going there, and that of coming back.
  private static final int EDGE = 3;

  private static final int OUT = 1;
  private static final int IN = 2;

  private final int[][] edges;
  private final short[] levels;
  private final boolean[] contracted;

  /// No more than each vertex's priority. It is reset when a neighbour is contracted.
  private final float[] priorities;

  private Contraction(RoadGraph.Arcs arcs) {
    edges = new int[arcs.vertices()][];
    levels = new short[edges.length];
    contracted = new boolean[edges.length];
    priorities = new float[edges.length];
    Arrays.fill(edges, new int[0]);
    for (int vertex = 0; vertex < edges.length; vertex++) {
      for (int arc = arcs.first()[vertex]; arc < arcs.first()[vertex + 1]; arc++) {
        join(vertex, arcs.heads()[arc], arcs.millis()[arc]);
      }
    }
  }

  /// @param arcs of a graph without loops
  /// @param progress gets the share of the vertices that are done
  public static Hierarchy of(RoadGraph.Arcs arcs, DoubleConsumer progress) {
    return new Contraction(arcs).run(progress);
  }

  private Hierarchy run(DoubleConsumer progress) {
    int vertices = edges.length;
    int wanted = Math.max(vertices / 100, Math.min(vertices / 12, SMALL_CORE_NODES));
    int[] left = IntStream.range(0, vertices).toArray();
    var random = new SplittableRandom(1);
    for (double limit = 0;
        left.length > wanted && limit < MAX_PRIORITY;
        limit += left.length > 2 * wanted ? 1 : 0.25) {
      left = pass(left, limit, random);
      progress.accept(Math.min(1, (double) (vertices - left.length) / (vertices - wanted)));
    }
    int[] byNode =
        IntStream.concat(
                Arrays.stream(left), IntStream.range(0, vertices).filter(it -> contracted[it]))
            .toArray();
    var nodes = new int[vertices];
    for (int node = 0; node < vertices; node++) {
      nodes[byNode[node]] = node;
    }
    return new Hierarchy(left.length, nodes, arcs(byNode, nodes, OUT), arcs(byNode, nodes, IN));
  }

  /// Returns the vertices that are left.
  private int[] pass(int[] left, double limit, SplittableRandom random) {
    int size = Math.clamp(left.length / 128, 8_000, 100_000);
    int shift = left.length <= size ? 0 : random.nextInt(size);
    IntStream.range(0, Math.ceilDiv(left.length + shift, size))
        .parallel()
        .forEach(task -> {
          int from = Math.max(0, task * size - shift);
          int to = Math.min(left.length, (task + 1) * size - shift);
          var range = new Range(left[from], left[to - 1]);
          for (int i = from; i < to; i++) {
            if (priorities[left[i]] <= limit) {
              range.contractIfUnder(left[i], limit);
            }
          }
        });
    return Arrays.stream(left).parallel().filter(vertex -> !contracted[vertex]).toArray();
  }

  private RoadGraph.Arcs arcs(int[] byNode, int[] nodes, int way) {
    var first = new int[nodes.length + 1];
    IntStream.range(0, nodes.length)
        .parallel()
        .forEach(node -> {
          int[] own = edges[byNode[node]];
          for (int at = 0; at < own.length; at += EDGE) {
            first[node + 1] += own[at + way] < UNREACHABLE ? 1 : 0;
          }
        });
    Arrays.parallelPrefix(first, Math::addExact);
    var heads = new int[first[nodes.length]];
    var millis = new int[heads.length];
    IntStream.range(0, nodes.length)
        .parallel()
        .forEach(node -> {
          int[] own = edges[byNode[node]];
          for (int at = 0, arc = first[node]; at < own.length; at += EDGE) {
            if (own[at + way] < UNREACHABLE) {
              heads[arc] = nodes[own[at]];
              millis[arc++] = own[at + way];
            }
          }
        });
    return new RoadGraph.Arcs(first, heads, millis);
  }

  private void join(int from, int to, int millis) {
    lower(from, to, OUT, millis);
    lower(to, from, IN, millis);
  }

  private void lower(int vertex, int neighbour, int way, int millis) {
    int at = edgeTo(vertex, neighbour);
    if (at == edges[vertex].length) {
      edges[vertex] = Arrays.copyOf(edges[vertex], at + EDGE);
      edges[vertex][at] = neighbour;
      Arrays.fill(edges[vertex], at + OUT, at + EDGE, UNREACHABLE);
    }
    edges[vertex][at + way] = Math.min(edges[vertex][at + way], millis);
  }

  private int edgeTo(int vertex, int neighbour) {
    int[] own = edges[vertex];
    int at = 0;
    while (at < own.length && own[at] != neighbour) {
      at += EDGE;
    }
    return at;
  }

  /// The vertices from `lowest` to `highest`, for one thread.
  private final class Range {
    private final int lowest;
    private final int highest;
    private final IntMap times = new IntMap();
    private final MinHeap heap = new MinHeap();

    /// Tail, head and cost of each.
    private final int[] shortcuts = new int[3 * MAX_DEGREE * MAX_DEGREE];

    private int shortcutCount;

    Range(int lowest, int highest) {
      this.lowest = lowest;
      this.highest = highest;
    }

    void contractIfUnder(int vertex, double limit) {
      int[] own = edges[vertex];
      int degree = own.length / EDGE;
      if (degree == 0 || degree > MAX_DEGREE) {
        return;
      }
      int arcs = 0;
      int longest = 1;
      for (int at = 0; at < own.length; at += EDGE) {
        if (!holds(own[at])) {
          return;
        }
        for (int way = OUT; way <= IN; way++) {
          if (own[at + way] < UNREACHABLE) {
            arcs++;
            longest = Math.max(longest, own[at + way]);
          }
        }
      }
      // Dead ends and the vertices along a road go early. The level's part bounds the height.
      double base =
          0.5 * levels[vertex]
              + StrictMath.log(longest) / StrictMath.log(2)
              - (degree == 1 ? 12 : degree == 2 ? 3 : 0);
      priorities[vertex] = (float) (base + 1);
      if (priorities[vertex] > limit) {
        return;
      }
      shortcutCount = 0;
      for (int at = 0; at < own.length; at += EDGE) {
        findShortcuts(own[at], vertex, own[at + IN]);
      }
      priorities[vertex] = (float) (base + 4.0 * shortcutCount / arcs);
      if (priorities[vertex] <= limit && shortcutCount <= 3 * arcs) {
        contract(vertex);
      }
    }

    private void contract(int vertex) {
      contracted[vertex] = true;
      for (int at = 0; at < edges[vertex].length; at += EDGE) {
        int next = edges[vertex][at];
        int[] theirs = edges[next];
        System.arraycopy(theirs, theirs.length - EDGE, theirs, edgeTo(next, vertex), EDGE);
        edges[next] = Arrays.copyOf(theirs, theirs.length - EDGE);
        levels[next] = (short) Math.max(levels[next], levels[vertex] + 1);
        priorities[next] = 0;
      }
      for (int at = 0; at < 3 * shortcutCount; at += 3) {
        join(shortcuts[at], shortcuts[at + 1], shortcuts[at + 2]);
      }
    }

    /// Lists the paths from `source` through `middle` for which no other path is as short.
    private void findShortcuts(int source, int middle, int toMiddle) {
      int[] onward = edges[middle];
      int farthest = 0;
      int targets = 0;
      for (int at = 0; at < onward.length; at += EDGE) {
        if (onward[at] != source && toMiddle + onward[at + OUT] < UNREACHABLE) {
          farthest = Math.max(farthest, toMiddle + onward[at + OUT]);
          targets++;
        }
      }
      searchAround(source, middle, farthest, Math.min(MAX_WITNESS_VERTICES, 4 * targets * targets));
      for (int at = 0; at < onward.length; at += EDGE) {
        if (toMiddle + onward[at + OUT] < times.get(onward[at], UNREACHABLE)) {
          shortcuts[3 * shortcutCount] = source;
          shortcuts[3 * shortcutCount + 1] = onward[at];
          shortcuts[3 * shortcutCount++ + 2] = toMiddle + onward[at + OUT];
        }
      }
    }

    private void searchAround(int source, int avoided, int maxMillis, int maxVertices) {
      times.clear();
      heap.clear();
      heap.add(0, times.entry(source, 0));
      for (int settled = 0; settled < maxVertices && !heap.isEmpty(); ) {
        long least = heap.poll();
        int time = MinHeap.key(least);
        if (time > times.value(MinHeap.item(least))) {
          continue;
        }
        settled++;
        int[] own = edges[times.key(MinHeap.item(least))];
        for (int at = 0; at < own.length; at += EDGE) {
          int arrival = time + own[at + OUT];
          if (arrival <= maxMillis && own[at] != avoided && holds(own[at])) {
            int entry = times.entry(own[at], UNREACHABLE);
            if (arrival < times.value(entry)) {
              times.setValue(entry, arrival);
              heap.add(arrival, entry);
            }
          }
        }
      }
    }

    private boolean holds(int vertex) {
      return vertex >= lowest && vertex <= highest;
    }
  }
}
