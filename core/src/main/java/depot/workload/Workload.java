package depot.workload;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Synthetic drops, in partitions that are made a chunk at a time.
///
/// A chunk depends on nothing but the workload's parameters and its own address, and is computed
/// with strictly specified arithmetic. So any machine can make any chunk again, alone and bit for
/// bit. Safe to share between threads.
public final class Workload {
  /// The drops in every chunk but a partition's last.
  public static final int CHUNK_DROPS = 65_536;

  public static final int MAX_PARTITIONS = 1_000_000;
  public static final long MAX_DROPS = 10_000_000_000_000L;
  public static final List<String> NAMES =
      List.of(
          "courier",
          "courier-dense",
          "courier-junk",
          "courier-mixed",
          "courier-repeat",
          "uniform-2d",
          "uniform-3d",
          "uniform-4d",
          "planted-2d",
          "planted-3d",
          "planted-4d",
          "drift");

  private static final int DEFAULT_K = 2_000;

  private final DropDistribution distribution;
  private final int partitions;
  private final long seed;
  private final String label;
  private final int k;

  private Workload(String name, DropDistribution distribution, int partitions, long seed, int k) {
    this.k = k;
    this.distribution = distribution;
    this.partitions = partitions;
    this.seed = seed;
    label = "%s-n%s-p%s-k%s-s%x".formatted(name, drops(), partitions, k, seed);
  }

  /// One of [#NAMES]; `planted` is made for k = 2,000 and `drift` for k = 11.
  public static Workload named(String name, long drops, int partitions, long seed) {
    return named(
        name, drops, partitions, seed, name.equals("drift") ? DriftDistribution.MIN_K : DEFAULT_K);
  }

  /// One of [#NAMES].
  ///
  /// @param drops the total over all partitions; `drift` has a size of its own, and ignores it
  /// @param k the number of sites for which `planted` and `drift` know their [#optimum]
  public static Workload named(String name, long drops, int partitions, long seed, int k) {
    requireFromOne("points", drops, MAX_DROPS);
    requireFromOne("partitions", partitions, MAX_PARTITIONS);
    var split = new RoundRobinSplit(drops, partitions);
    DropDistribution distribution =
        switch (name) {
          case "courier" ->
              CourierDistribution.regional(CourierDistribution.USUAL, drops, partitions);
          case "courier-dense" ->
              CourierDistribution.regional(CourierDistribution.DENSE, drops, partitions);
          case "courier-junk" ->
              new BadGeocodes(
                  CourierDistribution.regional(CourierDistribution.USUAL, drops, partitions));
          case "courier-mixed" -> CourierDistribution.mixed(split);
          case "courier-repeat" ->
              new AddressPool(
                  CourierDistribution.regional(CourierDistribution.USUAL, drops, partitions), seed);
          case "uniform-2d", "uniform-3d", "uniform-4d" ->
              new UniformDistribution(spaceOf(name), split);
          case "planted-2d", "planted-3d", "planted-4d" ->
              new PlantedDistribution(spaceOf(name), split, k, seed);
          case "drift" -> new DriftDistribution(partitions, k);
          default ->
              throw new IllegalArgumentException(
                  "unknown workload '%s'; expected one of %s".formatted(name, NAMES));
        };
    return new Workload(name, distribution, partitions, seed, k);
  }

  public Space space() {
    return distribution.space();
  }

  /// Partitions are numbered from 0.
  public int partitions() {
    return partitions;
  }

  public long drops() {
    return IntStream.range(0, partitions).mapToLong(this::drops).sum();
  }

  public long drops(int partition) {
    return distribution.drops(Objects.checkIndex(partition, partitions));
  }

  public int k() {
    return k;
  }

  /// The best radius for [#k] sites anywhere, if construction fixes it.
  public OptionalDouble optimum() {
    return distribution.optimum();
  }

  /// The number of chunks in a partition; none if it is empty.
  public int chunkCount(int partition) {
    return Math.toIntExact(Math.ceilDiv(drops(partition), CHUNK_DROPS));
  }

  public Points chunk(int partition, int chunk) {
    long first = (long) Objects.checkIndex(chunk, chunkCount(partition)) * CHUNK_DROPS;
    int count = (int) Math.min(CHUNK_DROPS, drops(partition) - first);
    return draw(partition, first, count, RandomStreams.random(seed, partition, chunk));
  }

  /// A partition's chunks in order, each made when it is reached.
  public Stream<Points> chunks(int partition) {
    return IntStream.range(0, chunkCount(partition)).mapToObj(chunk -> chunk(partition, chunk));
  }

  /// A whole partition at once, for those that fit in memory.
  public Points partition(int partition) {
    var all = new Points.Builder(space(), Math.toIntExact(drops(partition)));
    chunks(partition).forEach(all::addAll);
    return all.build();
  }

  /// About this many points, distributed as the drops are. They are not among the drops.
  public Points sample(int count) {
    var sample = new Points.Builder(space(), count);
    double share = (double) count / drops();
    for (int partition = 0; partition < partitions; partition++) {
      int own = (int) Math.ceil(share * drops(partition));
      sample.addAll(extraDrops(partition, own, RandomStreams.random(seed, -4, partition)));
    }
    return sample.build();
  }

  /// All that decides the drops, in letters, digits and dashes.
  @Override
  public String toString() {
    return label;
  }

  /// Further drops, distributed as the partition's own are.
  Points extraDrops(int partition, int count, SplittableRandom random) {
    return draw(partition, drops(partition), count, random);
  }

  private Points draw(int partition, long first, int count, SplittableRandom random) {
    int axes = space().axes();
    var coordinates = new double[count * axes];
    for (int i = 0; i < count; i++) {
      distribution.draw(partition, first + i, random, coordinates, i * axes);
    }
    return new Points(space(), coordinates);
  }

  private static Space spaceOf(String name) {
    return Space.euclidean(name.charAt(name.length() - 2) - '0');
  }

  private static void requireFromOne(String field, long value, long max) {
    if (value < 1 || value > max) {
      throw new IllegalArgumentException(
          "%s must be from 1 to %s, not %s".formatted(field, max, value));
    }
  }
}
