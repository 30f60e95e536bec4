package depot.roadsearch;

/// A row or a column, with its [search spaces][UpwardSearch] and what one search knows of it.
final class TripEnd {
  /// A row's client, or a column's vertex.
  final int id;

  final int node;
  final int legMillis;

  /// Its space up to the core; empty until it is needed.
  int[] access = {};

  /// Its space through the core, as far as [#ballMillis].
  int[] ball = {};

  int ballMillis = -1;

  /// Its variable in a linear programme. In a local search, a row's weight or a column's merit.
  float value;

  /// The sum of the variables that it meets in a linear programme.
  float sum;

  /// For how many rounds it has been of no use.
  int idleRounds;

  TripEnd(int id, int node, int legMillis) {
    this.id = id;
    this.node = node;
    this.legMillis = legMillis;
  }
}
