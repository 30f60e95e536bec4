package depot.query;

import depot.audit.BandAudit;
import depot.audit.BandDrops;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/// Asks for the drops of a [BandAudit] one by one. Its band must be known to hold no more than
/// [#MAX_DROPS].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record BandDropsQuery(BandAudit audit) implements PartitionQuery<BandDrops> {
  public static final int MAX_DROPS = 50_000;

  private static final int GROUP_BYTES = Double.BYTES + Integer.BYTES + 2 * Long.BYTES;

  @Override
  public BandDrops answer(PartitionSnapshot snapshot) {
    return audit.list(snapshot.segments());
  }

  @Override
  public BandDrops emptyResult() {
    return BandDrops.NONE;
  }

  @Override
  public BandDrops combine(BandDrops left, BandDrops right) {
    return left.merge(right);
  }

  @Override
  public long maxResultBytes() {
    return 3L * GROUP_BYTES * (MAX_DROPS + audit.sites().size());
  }

  /// A few late drops seldom move the radius out of so narrow a band.
  @Override
  public boolean mayRepeat() {
    return true;
  }

  @Override
  public QueryType type() {
    return QueryType.BAND_DROPS;
  }

  /// The fields of a [BandQuery].
  @Override
  public byte[] encode() {
    return BandQuery.encode(type(), audit);
  }

  static BandDropsQuery decode(ByteBuffer bytes, Space space) {
    return new BandDropsQuery(BandQuery.decode(bytes, space).audit());
  }

  /// `(distance:8 site:4 drops:8 weight:8)*`
  @Override
  public byte[] encodeResult(BandDrops result) {
    ByteBuffer bytes = QueryFields.allocate(result.groups().size() * GROUP_BYTES);
    for (BandDrops.Group group : result.groups()) {
      bytes.putDouble(group.distance()).putInt(group.site());
      bytes.putLong(group.drops()).putLong(group.weight());
    }
    return bytes.array();
  }

  @Override
  public BandDrops decodeResult(ByteBuffer source) {
    return QueryFields.read(source, this::groups);
  }

  private BandDrops groups(ByteBuffer bytes) {
    var groups = new ArrayList<BandDrops.Group>();
    while (bytes.hasRemaining()) {
      var group =
          new BandDrops.Group(bytes.getDouble(), bytes.getInt(), bytes.getLong(), bytes.getLong());
      boolean inBand = audit.low() <= group.distance() && group.distance() <= audit.high();
      QueryFields.require(
          (inBand || group.distance() == Double.POSITIVE_INFINITY)
              && group.site() >= 0
              && group.site() < audit.sites().size()
              && group.drops() > 0
              && group.weight() > 0
              && (groups.isEmpty() || BandDrops.ORDER.compare(groups.getLast(), group) < 0),
          "%s after %s others",
          group,
          groups.size());
      groups.add(group);
    }
    return new BandDrops(groups);
  }
}
