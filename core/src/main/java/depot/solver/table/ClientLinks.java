package depot.solver.table;

import java.util.Arrays;

/// For each client, the open columns that reach it, the nearest first.
final class ClientLinks {
  static final int NO_TRIP = Integer.MAX_VALUE;

  private static final int STRIDE = 3;

  /// The length, the column, and the client's rank among that column's trips.
  private final int[][] links;

  private final int[] counts;

  /// Copies of the first two links, which is all that most steps read.
  final int[] nearest;

  final int[] nearestColumn;
  final int[] second;

  ClientLinks(int clients) {
    links = new int[clients][2 * STRIDE];
    counts = new int[clients];
    nearest = new int[clients];
    nearestColumn = new int[clients];
    second = new int[clients];
    Arrays.fill(nearest, NO_TRIP);
    Arrays.fill(nearestColumn, -1);
    Arrays.fill(second, NO_TRIP);
  }

  int count(int client) {
    return counts[client];
  }

  int length(int client, int link) {
    return links[client][STRIDE * link];
  }

  int column(int client, int link) {
    return links[client][STRIDE * link + 1];
  }

  int rank(int client, int link) {
    return links[client][STRIDE * link + 2];
  }

  void add(int client, int length, int column, int rank) {
    int at = STRIDE * counts[client]++;
    if (at == links[client].length) {
      links[client] = Arrays.copyOf(links[client], 2 * at);
    }
    int[] own = links[client];
    for (; at > 0 && own[at - STRIDE] > length; at -= STRIDE) {
      own[at] = own[at - STRIDE];
      own[at + 1] = own[at - STRIDE + 1];
      own[at + 2] = own[at - STRIDE + 2];
    }
    own[at] = length;
    own[at + 1] = column;
    own[at + 2] = rank;
    copyFirstTwo(client);
  }

  void remove(int client, int column) {
    int[] own = links[client];
    int at = 0;
    while (own[at + 1] != column) {
      at += STRIDE;
    }
    System.arraycopy(own, at + STRIDE, own, at, STRIDE * --counts[client] - at);
    copyFirstTwo(client);
  }

  private void copyFirstTwo(int client) {
    nearest[client] = counts[client] > 0 ? length(client, 0) : NO_TRIP;
    nearestColumn[client] = counts[client] > 0 ? column(client, 0) : -1;
    second[client] = counts[client] > 1 ? length(client, 1) : NO_TRIP;
  }
}
