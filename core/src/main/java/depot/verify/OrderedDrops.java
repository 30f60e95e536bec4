package depot.verify;

import static depot.verify.ReferenceGeometry.STRIDE;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;

/// Some drops in spatial order, so that a check can settle a whole [Block] of them at once. It
/// holds all the work that depends on no plan: give one to the [Verifier]s of several plans.
public final class OrderedDrops {
  final Points places;

  /// Of the places, as [ReferenceGeometry#vectors] gives them.
  final double[] vectors;

  /// Of the places, as [ClaimedDrops#hash] gives them.
  final long[] hashes;

  /// For each row, how many drops it has, their weight in thousandths, and their day.
  final long[] counts;

  final long[] weights;
  final int[] days;

  /// All the rows.
  final Block root;

  /// Of the vectors. Those of several sets of drops add up, in any order.
  final long checksum;

  private final int[] keys;

  /// For each row, the sum over those before it.
  private final long[] countsBefore;

  private final long[] weightsBefore;

  private OrderedDrops(
      Points places, double[] vectors, int[] keys, long[] counts, long[] weights, int[] days) {
    this.places = places;
    this.vectors = vectors;
    this.keys = keys;
    this.counts = counts;
    this.weights = weights;
    this.days = days;
    hashes = new long[keys.length];
    countsBefore = new long[keys.length + 1];
    weightsBefore = new long[keys.length + 1];
    for (int row = 0; row < keys.length; row++) {
      hashes[row] = ClaimedDrops.hash(places, row);
      countsBefore[row + 1] = countsBefore[row] + counts[row];
      weightsBefore[row + 1] = weightsBefore[row] + weights[row];
    }
    root = new Block(places, vectors, keys, 0, keys.length);
    checksum = checksumOf(vectors);
  }

  /// Orders a copy of some drops.
  public static OrderedDrops of(Drops drops) {
    MortonOrder order = MortonOrder.of(drops.places());
    int[] rows = order.points();
    var counts = new long[rows.length];
    var weights = new long[rows.length];
    var days = new int[rows.length];
    for (int rank = 0; rank < rows.length; rank++) {
      counts[rank] = drops.count(rows[rank]);
      weights[rank] = drops.weight(rows[rank]);
      days[rank] = drops.day(rows[rank]);
    }
    Points places = gather(drops.places(), rows);
    double[] vectors = new ReferenceGeometry(places.space()).vectors(places);
    return new OrderedDrops(places, vectors, order.keys(), counts, weights, days);
  }

  /// For drops of which only the vectors are known.
  static OrderedDrops ofVectors(double[] vectors) {
    return of(Drops.of(new Points(Space.EUCLIDEAN_4, vectors)));
  }

  /// The number of rows.
  int size() {
    return keys.length;
  }

  /// The number of drops in the rows `[from, to)`.
  long count(int from, int to) {
    return countsBefore[to] - countsBefore[from];
  }

  long weight(int from, int to) {
    return weightsBefore[to] - weightsBefore[from];
  }

  long count() {
    return count(0, size());
  }

  long weight() {
    return weight(0, size());
  }

  /// @param rows ascending
  OrderedDrops select(int[] rows) {
    if (rows.length == size()) {
      return this;
    }
    return new OrderedDrops(
        gather(places, rows),
        gather(vectors, STRIDE, rows),
        Arrays.stream(rows).map(row -> keys[row]).toArray(),
        Arrays.stream(rows).mapToLong(row -> counts[row]).toArray(),
        Arrays.stream(rows).mapToLong(row -> weights[row]).toArray(),
        Arrays.stream(rows).map(row -> days[row]).toArray());
  }

  private static Points gather(Points places, int[] rows) {
    return new Points(places.space(), gather(places.coordinates(), places.space().axes(), rows));
  }

  private static double[] gather(double[] values, int stride, int[] rows) {
    var gathered = new double[rows.length * stride];
    for (int rank = 0; rank < rows.length; rank++) {
      Points.copy(values, rows[rank] * stride, gathered, rank * stride, stride);
    }
    return gathered;
  }

  private static long checksumOf(double[] vectors) {
    long sum = 0;
    for (int at = 0; at < vectors.length; at += STRIDE) {
      long hash = 1;
      for (int component = 0; component < STRIDE; component++) {
        hash = (hash + Double.doubleToLongBits(vectors[at + component])) * 0x9E3779B97F4A7C15L;
        hash ^= hash >>> 32;
      }
      sum += hash;
    }
    return sum;
  }
}
