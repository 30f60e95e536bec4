package depot.query;

import depot.audit.AuditResult;
import depot.audit.OutermostDrops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.FormatLevel;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Asks for the [OutermostDrops] of some cells.
///
/// @param sites the middles of the cells, in Z-order
/// @param directions for each cell and axis, the sign of the outward direction
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record OutermostDropsQuery(Points sites, int level, byte[] directions)
    implements PerSiteQuery {
  /// Keeps the query and its result to a few megabytes.
  private static final int MAX_CELLS = 100_000;

  public OutermostDropsQuery {
    if (level < 0 || level > NestedGrid.FINEST || directions.length != sites.coordinates().length) {
      throw new IllegalArgumentException(
          "%s directions for %s cells of %s at level %s"
              .formatted(directions.length, sites.size(), sites.space(), level));
    }
  }

  /// For the cells of a net that have an empty neighbour on one side of some axis. If they are too
  /// many, it takes an even sample.
  ///
  /// @param net in Z-order, one drop from each occupied cell of the level
  public static OutermostDropsQuery ofBorder(Points net, int level) {
    Points middles = NestedGrid.middles(net, level);
    int axes = net.space().axes();
    var outward = new byte[middles.coordinates().length];
    for (int at = 0; at < outward.length; at++) {
      double side = NestedGrid.side(level, at % axes, axes);
      outward[at] = (byte) (occupancy(middles, at, -side) - occupancy(middles, at, side));
    }
    int[] border =
        IntStream.range(0, net.size())
            .filter(
                cell -> IntStream.range(0, axes).anyMatch(axis -> outward[cell * axes + axis] != 0))
            .toArray();
    var cells = new int[Math.min(border.length, MAX_CELLS)];
    var directions = new byte[cells.length * axes];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = border[(int) ((long) i * border.length / cells.length)];
      System.arraycopy(outward, cells[i] * axes, directions, i * axes, axes);
    }
    return new OutermostDropsQuery(middles.select(cells), level, directions);
  }

  /// 1 if moving one coordinate of a middle by a step gives another middle, else 0.
  private static int occupancy(Points middles, int coordinate, double step) {
    int axes = middles.space().axes();
    double[] neighbour = middles.at(coordinate / axes);
    neighbour[coordinate % axes] += step;
    int low = 0;
    int high = middles.size();
    // Most neighbours are near in Z-order, so the first probes gallop away from the cell.
    int probe = coordinate / axes;
    for (int stride = 2; low < high; stride = Math.min(4 * stride, middles.size())) {
      int order = NestedGrid.compare(neighbour, 0, middles.coordinates(), probe * axes, axes);
      if (order == 0) {
        return 1;
      }
      low = order > 0 ? probe + 1 : low;
      high = order > 0 ? high : probe;
      int middle = (low + high) >>> 1;
      probe = order > 0 ? Math.min(middle, probe + stride) : Math.max(middle, probe - stride);
    }
    return 0;
  }

  @Override
  public AuditResult answer(PartitionSnapshot snapshot) {
    return OutermostDrops.of(sites, level, directions, snapshot.partition(), snapshot.segments());
  }

  @Override
  public QueryType type() {
    return QueryType.OUTERMOST_DROPS;
  }

  @Override
  public int formatLevel() {
    return sites.space() == Space.GEO ? FormatLevel.RELEASE_0_5 : type().formatLevel();
  }

  /// `level:4 points direction:1*`
  @Override
  public byte[] encode() {
    int length = Integer.BYTES + QueryFields.size(sites) + directions.length;
    ByteBuffer bytes = type().header(sites.space(), length).putInt(level);
    Arrays.stream(sites.coordinates()).forEach(bytes::putDouble);
    return bytes.put(directions).array();
  }

  static OutermostDropsQuery decode(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    var directions = new byte[bytes.remaining() / (Double.BYTES + 1)];
    Points middles = QueryFields.points(bytes, space, directions.length * Double.BYTES);
    bytes.get(directions);
    return new OutermostDropsQuery(middles, level, directions);
  }
}
