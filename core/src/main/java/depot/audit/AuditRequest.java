package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/// The sites of an audit, and whether it finds the drops beyond a distance or counts all drops.
public final class AuditRequest {
  /// Below any distance: every drop is of interest, and is counted.
  private static final double NO_THRESHOLD = -1;

  /// With fewer than twice as many drops, all are sampled.
  private static final int MIN_SAMPLE_SIZE = 8_192;

  /// So long that in practice nothing is sampled.
  private static final long MAX_STRIDE = 1L << 61;

  private static final double SQUARE_METRES_PER_SQUARE_DEGREE =
      Sphere.METRES_PER_DEGREE * Sphere.METRES_PER_DEGREE;

  private static final double SQUARE_METRES_PER_SQUARE_RADIAN =
      Math.pow(Math.toDegrees(Sphere.METRES_PER_DEGREE), 2);

  private final Points sites;
  private final Vectors vectors;
  private final double beyond;
  private final long sampleStride;

  /// On the sphere, the cosine of each site's latitude. Otherwise empty.
  private final double[] cosines;

  private volatile @Nullable SiteNeighbours neighbours;

  /// A negative `beyond` asks for a [#counting] audit.
  ///
  /// @param sampleStride a counting audit samples one drop in this many
  public AuditRequest(Points sites, double beyond, long sampleStride) {
    if (sites.isEmpty() || Double.isNaN(beyond) || sampleStride < 1 || sampleStride > MAX_STRIDE) {
      throw new IllegalArgumentException(
          "an audit of %s sites beyond %s, sampling one drop in %s"
              .formatted(sites.size(), beyond, sampleStride));
    }
    this.sampleStride = sampleStride;
    this.sites = sites;
    this.vectors = Vectors.of(sites);
    this.beyond = beyond;
    this.cosines = new double[sites.space() == Space.GEO ? sites.size() : 0];
    Arrays.setAll(cosines, site -> Sphere.cos(sites.coordinate(site, 0)));
  }

  /// Finds, for each site, its farthest drop and far ones in other directions, among the drops
  /// farther than `distance` from every site.
  public static AuditRequest beyond(Points sites, double distance) {
    return new AuditRequest(sites, Math.max(distance, 0), MAX_STRIDE);
  }

  /// A *counting audit* counts the drops that are nearest to each site, and finds the nearest and
  /// the farthest of them.
  public static AuditRequest counting(Points sites) {
    return new AuditRequest(sites, NO_THRESHOLD, MAX_STRIDE);
  }

  /// A counting audit that also samples distances. Its stride is a power of two, so that the
  /// partitions' remembered results stay valid while a few drops arrive.
  ///
  /// @param drops how many there are in all
  public static AuditRequest counting(Points sites, long drops) {
    return new AuditRequest(sites, NO_THRESHOLD, sampleStrideFor(drops));
  }

  public static long sampleStrideFor(long drops) {
    return Long.highestOneBit(Math.clamp(drops / MIN_SAMPLE_SIZE, 1, MAX_STRIDE));
  }

  public long sampleStride() {
    return sampleStride;
  }

  public Points sites() {
    return sites;
  }

  public double beyond() {
    return beyond;
  }

  /// The most that a result can have.
  public int maxFindings() {
    return sites.size() * FarthestDrops.sectors(this);
  }

  /// Each shard draws other ranks for its sample, even if several have equally many drops: the
  /// errors of the distances hold only for independent draws.
  public AuditResult run(ShardId shard, List<Segment> segments) {
    var farthest = new FarthestDrops(this);
    long drops = segments.stream().mapToLong(Segment::drops).sum();
    long seed = (drops << 20 | shard.partition()) ^ ((long) shard.number() << 50);
    DistanceSurvey survey = counts() ? new DistanceSurvey(this, seed) : null;
    var traversal = new AuditTraversal(this, farthest, survey);
    segments.forEach(traversal::visit);
    return farthest.result(shard.partition(), survey);
  }

  /// The site for which a counting audit counts a drop.
  public int siteOf(Points drops, int drop) {
    return siteOf(drops, drop, -1);
  }

  /// The same, but sooner if it is given a site nearby, in place of -1.
  public int siteOf(Points drops, int drop, int guess) {
    Space space = sites.space();
    var vector = new double[space.components()];
    space.embed(drops.coordinates(), drops.offset(drop), vector, 0);
    int nearest =
        guess < 0 ? neighbours().nearest(vector) : neighbours().nearEnough(vector, guess, -1);
    if (!space.isTooShortForChords(vectors.squaredChord(nearest, vector, 0))) {
      return nearest;
    }
    IntToDoubleFunction accurateSquare =
        site ->
            space.accurateSquaredChord(
                vectors.squaredChord(site, vector, 0),
                drops.coordinates(),
                drops.offset(drop),
                sites.coordinates(),
                sites.offset(site));
    return neighbours().least(vector, nearest, 4 * space.embeddingError(), accurateSquare);
  }

  /// No less than the squared chord from a site to a place, without the cost of its vector.
  ///
  /// On the sphere it measures the path that is straight in latitude and longitude, on which the
  /// cosine of the latitude grows by no more than the angle. The margins outweigh all rounding.
  double maxSquaredChord(int site, double[] places, int offset) {
    if (cosines.length == 0) {
      return vectors.squaredChord(site, places, offset);
    }
    double north = Math.abs(places[offset] - sites.coordinates()[2 * site]);
    double east =
        (places[offset + 1] - sites.coordinates()[2 * site + 1])
            * (cosines[site] + Math.toRadians(north));
    return (north * north + east * east) * SQUARE_METRES_PER_SQUARE_DEGREE * (1 + 1e-6) + 1;
  }

  /// No more than the squared chord from a site to a place. On the sphere it is the haversine
  /// formula, with each sine and the place's cosine bounded from below.
  double minSquaredChord(int site, double[] places, int offset) {
    if (cosines.length == 0) {
      return vectors.squaredChord(site, places, offset) * (1 - 1e-9);
    }
    double north = Math.toRadians(Math.abs(places[offset] - sites.coordinates()[2 * site]));
    double east = Math.toRadians(places[offset + 1] - sites.coordinates()[2 * site + 1]);
    double northChord = north * (1 - north * north * (1.0 / 24));
    double eastChord = east * Math.max(0, 1 - east * east * (1.0 / 24));
    double cosineProduct = cosines[site] * Math.max(0, cosines[site] - north);
    return (northChord * northChord + cosineProduct * eastChord * eastChord)
        * (SQUARE_METRES_PER_SQUARE_RADIAN * (1 - 1e-6));
  }

  /// Built on first use.
  SiteNeighbours neighbours() {
    SiteNeighbours built = neighbours;
    return built == null ? buildNeighbours() : built;
  }

  private synchronized SiteNeighbours buildNeighbours() {
    if (neighbours == null) {
      neighbours = new SiteNeighbours(vectors);
    }
    return neighbours;
  }

  Vectors vectors() {
    return vectors;
  }

  /// Whether this is a [#counting] audit.
  public boolean counts() {
    return beyond < 0;
  }
}
