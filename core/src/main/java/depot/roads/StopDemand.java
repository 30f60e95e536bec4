package depot.roads;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
/// @param byLeg whether a stop has a client for each leg of its drops, the shortest first. The time
///   of every drop then follows
public record StopDemand(
    int[] stops,
    long[] drops,
    long[] weights,
    int[] legMillis,
    Points farthest,
    int[] partitions,
    long[] sample,
    SortedMap<Integer, OffMap> offMap,
    boolean byLeg) {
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
    return ofSize(size, sampled, false);
  }

  /// The same, by leg or not.
  public static StopDemand ofSize(int size, int sampled, boolean byLeg) {
    return new StopDemand(
        new int[size],
        new long[size],
        new long[size],
        new int[size],
        new Points(Space.GEO, new double[2 * size]),
        new int[size],
        new long[sampled],
        new TreeMap<>(),
        byLeg);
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
    int first = firstAtOrAfter(fromStop);
    int end = firstAtOrAfter(toStop);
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
        fromStop == 0 ? offMap : new TreeMap<>(),
        byLeg);
  }

  private int firstAtOrAfter(int stop) {
    int found = Arrays.binarySearch(stops, stop);
    int first = found < 0 ? -found - 1 : found;
    while (first > 0 && stops[first - 1] == stop) {
      first--;
    }
    return first;
  }

  /// Joins [slices][#slice] that are in order.
  public static StopDemand concat(List<StopDemand> slices) {
    if (slices.size() == 1) {
      return slices.getFirst();
    }
    StopDemand all =
        ofSize(
            slices.stream().mapToInt(StopDemand::size).sum(),
            0,
            slices.stream().anyMatch(StopDemand::byLeg));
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
    return new StopDemand(
        stops, drops, weights, legMillis, farthest, partitions, other, offMap, byLeg);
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
      long key = Math.min(keyAt(own), other.keyAt(theirs));
      own += keyAt(own) == key ? 1 : 0;
      theirs += other.keyAt(theirs) == key ? 1 : 0;
    }
    StopDemand merged = ofSize(distinct, sample.length + other.sample.length, byLeg || other.byLeg);
    System.arraycopy(sample, 0, merged.sample, 0, sample.length);
    System.arraycopy(other.sample, 0, merged.sample, sample.length, other.sample.length);
    Arrays.sort(merged.sample);
    for (int client = 0, own = 0, theirs = 0; client < distinct; client++) {
      long key = Math.min(keyAt(own), other.keyAt(theirs));
      if (keyAt(own) == key) {
        merged.add(client, this, own++);
      }
      if (other.keyAt(theirs) == key) {
        merged.add(client, other, theirs++);
      }
    }
    merged.offMap.putAll(offMap);
    other.offMap.forEach((shard, more) -> merged.offMap.merge(shard, more, OffMap::plus));
    return merged;
  }

  /// Clients ascend by this.
  public long keyAt(int client) {
    return client < stops.length
        ? MinHeap.entry(stops[client], byLeg ? legMillis[client] : 0)
        : Long.MAX_VALUE;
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

    /// For each entry, the one before it at the same stop, or -1. There is one only by leg.
    private int[] earlier = new int[16];

    private final boolean byLeg;
    private int size;

    public Builder(StopPages index, int partition, int shardCode) {
      this(index, partition, shardCode, false);
    }

    public Builder(StopPages index, int partition, int shardCode, boolean byLeg) {
      this.byLeg = byLeg;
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
      int last = entries.entry(stop, -1);
      int entry = entries.value(last);
      while (byLeg && entry >= 0 && unsorted.legMillis[entry] != place.legMillis[0]) {
        entry = earlier[entry];
      }
      if (entry < 0) {
        entry = size++;
        makeRoom();
        earlier[entry] = entries.value(last);
        entries.setValue(last, entry);
      }
      unsorted.add(entry, place, 0);
    }

    private void makeRoom() {
      if (size > unsorted.size()) {
        StopDemand full = unsorted;
        unsorted = ofSize(2 * full.size(), 0);
        earlier = Arrays.copyOf(earlier, unsorted.size());
        for (int i = 0; i < full.size(); i++) {
          unsorted.add(i, full, i);
        }
      }
    }

    /// Samples a drop of the place that was added last, if that is on the map.
    public void sampleLast() {
      if (place.stops[0] != StopIndex.OFF_MAP) {
        sample.add(MinHeap.entry(place.stops[0], place.legMillis[0]));
      }
    }

    public StopDemand build() {
      long[] sampled = sample.build().sorted().toArray();
      StopDemand sorted = ofSize(size, sampled.length, byLeg);
      System.arraycopy(sampled, 0, sorted.sample, 0, sampled.length);
      var legs = new long[size];
      int client = 0;
      for (int stop : IntStream.range(0, entries.size()).map(entries::key).sorted().toArray()) {
        int end = client;
        for (int entry = entries.get(stop, -1); entry >= 0; entry = earlier[entry]) {
          legs[end++] = MinHeap.entry(unsorted.legMillis[entry], entry);
        }
        Arrays.sort(legs, client, end);
        for (; client < end; client++) {
          sorted.add(client, unsorted, MinHeap.item(legs[client]));
        }
      }
      sorted.offMap.putAll(place.offMap);
      return sorted;
    }
  }
}
