package depot.roads;

import depot.geometry.RoadGraph;
import depot.geometry.Sphere;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// The stops of a map, in *pages* of consecutive ones under a packed Hilbert R-tree. Snapping reads
/// only pages within the longest leg of a place, so the others need not be at hand. The last pages
/// hold the ends of the pieces of its [Shores], in place of stops.
public final class StopPages {
  static final int STOPS_PER_PAGE = 1 << 14;

  /// In place of a vertex, for a stop that is cut off. It loses every tie.
  static final int CUT_OFF = Integer.MAX_VALUE;

  static final int STOPS_PER_LEAF = 16;
  private static final double RADIUS_CENTIMETRES = Sphere.RADIUS_METRES * 100;

  /// Some stops that are close together.
  public static final class Page {
    private final int[] vertices;
    final int[] positions;
    final BoxTree tree;

    /// @param positions the x, y and z of each
    Page(int[] vertices, int[] positions) {
      this.vertices = vertices;
      this.positions = positions;
      this.tree = new BoxTree(positions, STOPS_PER_LEAF);
    }

    /// The least x, y and z, and then the greatest.
    public int[] box() {
      return tree.rootBox();
    }

    /// `vertex:4* (x:4 y:4 z:4)*`, big-endian.
    public byte[] encode() {
      var bytes = new byte[Integer.BYTES * (vertices.length + positions.length)];
      ByteBuffer.wrap(bytes).asIntBuffer().put(vertices).put(positions);
      return bytes;
    }

    public static Page decode(byte[] bytes) {
      var vertices = new int[bytes.length / Integer.BYTES / 4];
      var positions = new int[3 * vertices.length];
      ByteBuffer.wrap(bytes).asIntBuffer().get(vertices).get(positions);
      return new Page(vertices, positions);
    }
  }

  private final BoxTree tree;
  private final @Nullable BoxTree shoreTree;
  private final int stopPages;
  private final long maxSquare;
  private final IntFunction<Page> pages;

  /// @param boxes the [box][Page#box] of each page
  /// @param pages what it throws reaches whoever snaps
  public StopPages(List<int[]> boxes, int shorePages, int maxLegMetres, IntFunction<Page> pages) {
    this.stopPages = boxes.size() - shorePages;
    this.tree = treeOf(boxes.subList(0, stopPages));
    this.shoreTree = shorePages == 0 ? null : treeOf(boxes.subList(stopPages, boxes.size()));
    this.maxSquare = Math.powExact(100L * maxLegMetres, 2);
    this.pages = pages;
  }

  private static BoxTree treeOf(List<int[]> boxes) {
    return new BoxTree(boxes.stream().flatMapToInt(Arrays::stream).toArray(), 2);
  }

  static void locate(double latitude, double longitude, int[] target, int at) {
    double north = latitude * (Math.PI / 180);
    double east = longitude * (Math.PI / 180);
    double fromAxis = RADIUS_CENTIMETRES * StrictMath.cos(north);
    target[at] = (int) Math.rint(fromAxis * StrictMath.cos(east));
    target[at + 1] = (int) Math.rint(fromAxis * StrictMath.sin(east));
    target[at + 2] = (int) Math.rint(RADIUS_CENTIMETRES * StrictMath.sin(north));
  }

  /// For one thread. It is quickest when each place is near the one before.
  public final class Snapper implements BoxTree.Search {
    private final int[] place = new int[3];
    private final PageSearch inPage = new PageSearch();
    private final @Nullable Shores shores =
        shoreTree == null ? null : new Shores(shoreTree, page -> pages.apply(stopPages + page));
    private final int[] nearestPosition = new int[3];

    /// Null in the first search for a place, whose result seldom lies across water.
    private @Nullable Shores avoided;

    private BoxTree.BoxTest hidden = (_, _) -> false;
    private int nearestPage;
    private int nearestLeaf;
    private int nearest;
    private long square;

    /// The stop of the place whose latitude is at this offset, or [StopIndex#OFF_MAP].
    public int snap(double[] coordinates, int offset) {
      locate(coordinates[offset], coordinates[offset + 1], place, 0);
      search(null);
      if (shores != null && shores.areCrossedBy(place, nearestPosition, square)) {
        search(shores);
      }
      return nearest == CUT_OFF ? StopIndex.OFF_MAP : nearest;
    }

    private void search(@Nullable Shores toAvoid) {
      avoided = toAvoid;
      hidden = toAvoid == null ? (_, _) -> false : toAvoid.hiddenFrom(place, maxSquare);
      nearest = CUT_OFF;
      square = maxSquare;
      System.arraycopy(place, 0, nearestPosition, 0, 3);
      tree.search(nearestPage, place, this);
    }

    /// The time of the last place's leg.
    public int legMillis() {
      return (int) Math.ceil(Math.sqrt((double) square) / 100) * RoadGraph.LEG_MILLIS_PER_METRE;
    }

    @Override
    public long square() {
      return square;
    }

    @Override
    public void visitLeaf(int leaf) {
      Page page = pages.apply(leaf);
      inPage.index = leaf;
      inPage.vertices = page.vertices;
      inPage.positions = page.positions;
      if (leaf == nearestPage) {
        page.tree.search(nearestLeaf, place, inPage);
      } else {
        page.tree.search(place, inPage);
      }
    }

    private final class PageSearch implements BoxTree.Search {
      int index;
      int[] vertices = {};
      int[] positions = {};

      @Override
      public long square() {
        return square;
      }

      @Override
      public boolean excludes(int[] boxes, int at) {
        return hidden.holds(boxes, at);
      }

      @Override
      public void visitLeaf(int leaf) {
        int end = Math.min(vertices.length, (leaf + 1) * STOPS_PER_LEAF);
        for (int i = leaf * STOPS_PER_LEAF; i < end; i++) {
          long x = (long) positions[3 * i] - place[0];
          long y = (long) positions[3 * i + 1] - place[1];
          long z = (long) positions[3 * i + 2] - place[2];
          long own = x * x + y * y + z * z;
          if ((own < square || (own == square && vertices[i] < nearest))
              && (avoided == null
                  || !avoided.areCrossedBy(
                      place, Arrays.copyOfRange(positions, 3 * i, 3 * i + 3), own))) {
            System.arraycopy(positions, 3 * i, nearestPosition, 0, 3);
            square = own;
            nearest = vertices[i];
            nearestPage = index;
            nearestLeaf = leaf;
          }
        }
      }
    }
  }
}
