package depot.query;

import static depot.coreset.OccupancyBitmap.BLOCK_CELLS;
import static depot.coreset.OccupancyBitmap.PAGE_BLOCKS;
import static depot.query.QueryFields.require;

import depot.coreset.OccupancyBitmap;
import depot.coreset.OccupancyBitmap.Page;
import depot.coreset.OccupancyExtractor;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Asks for some pages of the [OccupancyBitmap] at a level.
///
/// ```
/// result = (key:8 nonEmptyBlocks:8 block*)*
/// block  = count:1 cell:2*     if it has 1 to 255 cells; a cell is its row × 64 + its column
///        | 0:1 word:8 × 64
/// ```
///
/// A block with few cells is a list, so that a partition whose drops are spread thinly over the
/// whole map sends two bytes for each at most.
///
/// @param known versions whose bits in these pages the asker has. Partitions skip the segments that
///   hold no newer drops.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record OccupancyQuery(Space space, int level, List<Long> pageKeys, Coverage known)
    implements PartitionQuery<OccupancyBitmap> {
  /// This keeps a result to about 4 MB, like a slice of a net.
  public static final int MAX_PAGES = 128;

  private static final int MAX_LISTED_CELLS = 255;

  public OccupancyQuery {
    pageKeys = List.copyOf(pageKeys);
    if (space.axes() != 2
        || level < 0
        || level > NestedGrid.FINEST
        || pageKeys.size() > MAX_PAGES) {
      throw new IllegalArgumentException(
          "a bitmap of %s pages at level %s in %s".formatted(pageKeys.size(), level, space));
    }
  }

  @Override
  public OccupancyBitmap answer(PartitionSnapshot snapshot) {
    long knownVersion = known.entryOf(snapshot.shard()).map(Coverage.Entry::version).orElse(-1L);
    List<Segment> newer =
        snapshot.layers().stream()
            .filter(layer -> layer.version() > knownVersion)
            .map(PartitionSnapshot.Layer::segment)
            .toList();
    return OccupancyExtractor.of(newer, level, pageKeys);
  }

  @Override
  public OccupancyQuery restrictedTo(Set<ShardId> shards) {
    return new OccupancyQuery(space, level, pageKeys, known.restrictedToShards(shards));
  }

  @Override
  public long maxResultBytes() {
    return (8L << 20) * pageKeys.size() / MAX_PAGES;
  }

  @Override
  public boolean isBulk() {
    return known.entries().isEmpty();
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public OccupancyBitmap emptyResult() {
    return new OccupancyBitmap(level, Map.of());
  }

  @Override
  public OccupancyBitmap combine(OccupancyBitmap left, OccupancyBitmap right) {
    return left.union(right);
  }

  @Override
  public QueryType type() {
    return QueryType.OCCUPANCY;
  }

  /// `level:4 count:4 (pageKey:8)* entry*`
  @Override
  public byte[] encode() {
    byte[] entries = QueryFields.encodeCoverage(known);
    int length = 2 * Integer.BYTES + Long.BYTES * pageKeys.size() + entries.length;
    ByteBuffer bytes = type().header(space, length).putInt(level).putInt(pageKeys.size());
    pageKeys.forEach(bytes::putLong);
    return bytes.put(entries).array();
  }

  static OccupancyQuery decode(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    var pageKeys = new ArrayList<Long>();
    for (int pages = bytes.getInt(); pageKeys.size() < pages; ) {
      pageKeys.add(bytes.getLong());
    }
    return new OccupancyQuery(space, level, pageKeys, QueryFields.coverage(bytes));
  }

  @Override
  public byte[] encodeResult(OccupancyBitmap result) {
    int maxPageBytes = 2 * Long.BYTES + PAGE_BLOCKS + OccupancyBitmap.PAGE_BYTES;
    ByteBuffer bytes = QueryFields.allocate(result.pages().size() * maxPageBytes);
    new TreeMap<>(result.pages())
        .forEach((key, page) -> encodePage(page.expanded(), bytes.putLong(key)));
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  private static void encodePage(Page page, ByteBuffer bytes) {
    int start = bytes.position();
    long nonEmpty = 0;
    bytes.putLong(0);
    for (int index = 0; index < PAGE_BLOCKS; index++) {
      long[] block = page.block(index);
      if (block != null && encodeBlock(block, bytes)) {
        nonEmpty |= 1L << index;
      }
    }
    bytes.putLong(start, nonEmpty);
  }

  /// Returns false, and writes nothing, for a block with no cells.
  private static boolean encodeBlock(long[] block, ByteBuffer bytes) {
    int cells = 0;
    for (long word : block) {
      cells += Long.bitCount(word);
    }
    if (cells > MAX_LISTED_CELLS) {
      bytes.put((byte) 0);
      for (long word : block) {
        bytes.putLong(word);
      }
    } else if (cells > 0) {
      bytes.put((byte) cells);
      for (int row = 0; row < BLOCK_CELLS; row++) {
        for (long word = block[row]; word != 0; word &= word - 1) {
          bytes.putChar((char) (row * BLOCK_CELLS + Long.numberOfTrailingZeros(word)));
        }
      }
    }
    return cells > 0;
  }

  @Override
  public OccupancyBitmap decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          var pages = new HashMap<Long, Page>();
          while (bytes.hasRemaining()) {
            long key = bytes.getLong();
            require(
                pageKeys.contains(key) && !pages.containsKey(key),
                "page %s at level %s is repeated or was not asked for",
                key,
                level);
            var page = new Page();
            for (long nonEmpty = bytes.getLong(); nonEmpty != 0; nonEmpty &= nonEmpty - 1) {
              decodeBlock(bytes, page.blockToFill(Long.numberOfTrailingZeros(nonEmpty)));
            }
            pages.put(key, page);
          }
          return new OccupancyBitmap(level, pages);
        });
  }

  private static void decodeBlock(ByteBuffer bytes, long[] block) {
    int listed = Byte.toUnsignedInt(bytes.get());
    if (listed == 0) {
      Arrays.setAll(block, _ -> bytes.getLong());
    }
    for (int n = 0; n < listed; n++) {
      int cell = bytes.getChar();
      if (cell >= BLOCK_CELLS * BLOCK_CELLS) {
        throw new IllegalArgumentException("a block of a bitmap has no cell " + cell);
      }
      block[cell / BLOCK_CELLS] |= 1L << (cell % BLOCK_CELLS);
    }
  }
}
