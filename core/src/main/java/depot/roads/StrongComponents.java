package depot.roads;

import depot.geometry.RoadGraph;
import java.util.Arrays;

/// Tarjan's strongly connected components, without recursion.
final class StrongComponents {
  private StrongComponents() {}

  /// For each vertex, how many vertices its component has.
  static int[] sizes(RoadGraph.Arcs arcs) {
    int vertices = arcs.vertices();
    var sizes = new int[vertices];
    var order = new int[vertices];
    var low = new int[vertices];
    var path = new int[vertices];
    var open = new int[vertices];
    int[] nextArc = Arrays.copyOf(arcs.first(), vertices);
    int visited = 0;
    int openCount = 0;
    for (int root = 0; root < vertices; root++) {
      path[0] = root;
      for (int depth = order[root] == 0 ? 0 : -1; depth >= 0; ) {
        int vertex = path[depth];
        if (order[vertex] == 0) {
          order[vertex] = ++visited;
          low[vertex] = visited;
          open[openCount++] = vertex;
        }
        if (nextArc[vertex] < arcs.first()[vertex + 1]) {
          int head = arcs.heads()[nextArc[vertex]];
          if (order[head] == 0) {
            path[++depth] = head;
          } else {
            low[vertex] = sizes[head] == 0 ? Math.min(low[vertex], low[head]) : low[vertex];
            nextArc[vertex]++;
          }
          continue;
        }
        if (low[vertex] == order[vertex]) {
          int end = openCount;
          do {
            openCount--;
          } while (open[openCount] != vertex);
          for (int member = openCount; member < end; member++) {
            sizes[open[member]] = end - openCount;
          }
        }
        depth--;
      }
    }
    return sizes;
  }
}
