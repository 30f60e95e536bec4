package depot.roads;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;

/// Drops, summarised by the stop to which they snap. Sums and maxima merge in any order without
/// error, and the radius, the bound and each site's demand follow from them exactly.
///
/// Each array has an element for each stop that has drops. Its index is called a *client*.
///
/// @param stops ascending
/// @param drops how many snap to the stop
/// @param weights what they weigh, in thousandths
/// @param legMillis the time of their longest leg
/// @param farthest a drop with that leg: the least by latitude, longitude and partition
/// @param partitions the partition of that drop
/// @param sample the stop and then the leg of some random drops, as [MinHeap#entry] packs them,
///   ascending
/// @param offMap by the code of their shard, the drops that snap to no stop
public record StopDemand(
    int[] stops,
    long[] drops,
    long[] weights,
    int[] legMillis,
    Points farthest,
    int[] partitions,
    long[] sample,
    SortedMap<Integer, OffMap> offMap) {
  /// How many drops are off the map, and the least of them by latitude and longitude.
  public record OffMap(long drops, double latitude, double longitude) {
    OffMap plus(OffMap other) {
      OffMap least =
          compare(latitude, longitude, other.latitude, other.longitude) <= 0 ? this : other;
      return new OffMap(drops + other.drops, least.latitude, least.longitude);
    }
  }

  /// With room for some clients and sampled drops, which the caller fills in.
  public static StopDemand ofSize(int size, int sampled) {
    return new StopDemand(
        new int[size],
        new long[size],
        new long[size],
        new int[size],
        new Points(Space.GEO, new double[2 * size]),
        new int[size],
        new long[sampled],
        new TreeMap<>());
  }

  public int size() {
    return stops.length;
  }

  public long dropsOffMap() {
    return offMap.values().stream().mapToLong(OffMap::drops).sum();
  }

  /// How many drops snap to a stop.
  public long dropsOnMap() {
    return Arrays.stream(drops).sum();
  }

  /// The part at the stops in a range. The drops that are off the map go with the stop 0.
  public StopDemand slice(int fromStop, int toStop) {
    int first = rank(Arrays.binarySearch(stops, fromStop));
    int end = rank(Arrays.binarySearch(stops, toStop));
    return new StopDemand(
        Arrays.copyOfRange(stops, first, end),
        Arrays.copyOfRange(drops, first, end),
        Arrays.copyOfRange(weights, first, end),
        Arrays.copyOfRange(legMillis, first, end),
        new Points(Space.GEO, Arrays.copyOfRange(farthest.coordinates(), 2 * first, 2 * end)),
        Arrays.copyOfRange(partitions, first, end),
        Arrays.stream(sample)
            .filter(drop -> MinHeap.key(drop) >= fromStop && MinHeap.key(drop) < toStop)
            .toArray(),
        fromStop == 0 ? offMap : new TreeMap<>());
  }

  private static int rank(int found) {
    return found < 0 ? -found - 1 : found;
  }

  /// Joins [slices][#slice] that are in order.
  public static StopDemand concat(List<StopDemand> slices) {
    if (slices.size() == 1) {
      return slices.getFirst();
    }
    StopDemand all = ofSize(slices.stream().mapToInt(StopDemand::size).sum(), 0);
    int at = 0;
    for (StopDemand slice : slices) {
      System.arraycopy(slice.stops, 0, all.stops, at, slice.size());
      System.arraycopy(slice.drops, 0, all.drops, at, slice.size());
      System.arraycopy(slice.weights, 0, all.weights, at, slice.size());
      System.arraycopy(slice.legMillis, 0, all.legMillis, at, slice.size());
      System.arraycopy(
          slice.farthest.coordinates(), 0, all.farthest.coordinates(), 2 * at, 2 * slice.size());
      System.arraycopy(slice.partitions, 0, all.partitions, at, slice.size());
      all.offMap.putAll(slice.offMap);
      at += slice.size();
    }
    return all.withSample(
        slices.stream().flatMapToLong(slice -> Arrays.stream(slice.sample)).toArray());
  }

  /// The same with one sampled drop, at random, from each run of so many.
  public StopDemand thinned(long run, SplittableRandom random) {
    return withSample(
        LongStream.range(0, Math.ceilDiv(sample.length, run))
            .map(index -> index * run + random.nextLong(run))
            .filter(drop -> drop < sample.length)
            .map(drop -> sample[(int) drop])
            .toArray());
  }

  private StopDemand withSample(long[] other) {
    return new StopDemand(stops, drops, weights, legMillis, farthest, partitions, other, offMap);
  }

  /// The times of the sampled drops, ascending.
  ///
  /// @param driveMillis for each client, without a leg
  public double[] sampledSeconds(int[] driveMillis) {
    return Arrays.stream(sample)
        .mapToDouble(drop ->
            (driveMillis[Arrays.binarySearch(stops, MinHeap.key(drop))] + MinHeap.item(drop))
                / 1000.0)
        .sorted()
        .toArray();
  }

  public StopDemand merge(StopDemand other) {
    if (size() == 0 && offMap.isEmpty()) {
      return other;
    }
    int distinct = 0;
    for (int own = 0, theirs = 0; own < size() || theirs < other.size(); distinct++) {
      int stop = Math.min(stopAt(own), other.stopAt(theirs));
      own += stopAt(own) == stop ? 1 : 0;
      theirs += other.stopAt(theirs) == stop ? 1 : 0;
    }
    StopDemand merged = ofSize(distinct, sample.length + other.sample.length);
    System.arraycopy(sample, 0, merged.sample, 0, sample.length);
    System.arraycopy(other.sample, 0, merged.sample, sample.length, other.sample.length);
    Arrays.sort(merged.sample);
    for (int client = 0, own = 0, theirs = 0; client < distinct; client++) {
      int stop = Math.min(stopAt(own), other.stopAt(theirs));
      if (stopAt(own) == stop) {
        merged.add(client, this, own++);
      }
      if (other.stopAt(theirs) == stop) {
        merged.add(client, other, theirs++);
      }
    }
    merged.offMap.putAll(offMap);
    other.offMap.forEach((shard, more) -> merged.offMap.merge(shard, more, OffMap::plus));
    return merged;
  }

  private int stopAt(int client) {
    return client < stops.length ? stops[client] : Integer.MAX_VALUE;
  }

  private void add(int client, StopDemand source, int from) {
    double[] own = farthest.coordinates();
    double[] theirs = source.farthest.coordinates();
    int order = drops[client] == 0 ? -1 : legMillis[client] - source.legMillis[from];
    if (order == 0) {
      order = compare(theirs[2 * from], theirs[2 * from + 1], own[2 * client], own[2 * client + 1]);
    }
    if (order < 0 || (order == 0 && source.partitions[from] < partitions[client])) {
      legMillis[client] = source.legMillis[from];
      Points.copy(theirs, 2 * from, own, 2 * client, 2);
      partitions[client] = source.partitions[from];
    }
    stops[client] = source.stops[from];
    drops[client] += source.drops[from];
    weights[client] += source.weights[from];
  }

  private static int compare(double north, double east, double otherNorth, double otherEast) {
    int order = Double.compare(north, otherNorth);
    return order != 0 ? order : Double.compare(east, otherEast);
  }

  /// Snaps the drops of one shard, in any order.
  public static final class Builder {
    private final StopPages.Snapper snapper;
    private final IntMap entries = new IntMap();
    private final StopDemand place = ofSize(1, 0);
    private final LongStream.Builder sample = LongStream.builder();
    private StopDemand unsorted = ofSize(16, 0);

    private final int shardCode;

    public Builder(StopPages index, int partition, int shardCode) {
      this.shardCode = shardCode;
      snapper = index.new Snapper();
      place.partitions[0] = partition;
    }

    /// Adds the drops at one place, which weigh this many thousandths together.
    public void add(double[] coordinates, int offset, long drops, long weight) {
      int stop = snapper.snap(coordinates, offset);
      place.stops[0] = stop;
      if (stop == StopIndex.OFF_MAP) {
        var lost = new OffMap(drops, coordinates[offset], coordinates[offset + 1]);
        place.offMap.merge(shardCode, lost, OffMap::plus);
        return;
      }
      place.drops[0] = drops;
      place.weights[0] = weight;
      place.legMillis[0] = snapper.legMillis();
      Points.copy(coordinates, offset, place.farthest.coordinates(), 0, 2);
      int entry = entries.entry(stop, 0);
      if (entry == unsorted.size()) {
        StopDemand full = unsorted;
        unsorted = ofSize(2 * entry, 0);
        for (int i = 0; i < entry; i++) {
          unsorted.add(i, full, i);
        }
      }
      unsorted.add(entry, place, 0);
    }

    /// Samples a drop of the place that was added last, if that is on the map.
    public void sampleLast() {
      if (place.stops[0] != StopIndex.OFF_MAP) {
        sample.add(MinHeap.entry(place.stops[0], place.legMillis[0]));
      }
    }

    public StopDemand build() {
      int[] stops = Arrays.stream(unsorted.stops, 0, entries.size()).sorted().toArray();
      long[] sampled = sample.build().sorted().toArray();
      StopDemand sorted = ofSize(stops.length, sampled.length);
      System.arraycopy(sampled, 0, sorted.sample, 0, sampled.length);
      for (int client = 0; client < stops.length; client++) {
        sorted.add(client, unsorted, entries.find(stops[client]));
      }
      sorted.offMap.putAll(place.offMap);
      return sorted;
    }
  }
}
