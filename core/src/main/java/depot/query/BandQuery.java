package depot.query;

import depot.audit.BandAudit;
import depot.audit.DistanceBins;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/// Asks for a [BandAudit].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record BandQuery(BandAudit audit) implements PartitionQuery<DistanceBins> {
  private static final int BIN_BYTES = Integer.BYTES + 2 * Long.BYTES + 2 * Double.BYTES;

  @Override
  public DistanceBins answer(PartitionSnapshot snapshot) {
    return audit.run(snapshot.segments());
  }

  @Override
  public DistanceBins emptyResult() {
    return DistanceBins.NONE;
  }

  @Override
  public DistanceBins combine(DistanceBins left, DistanceBins right) {
    return left.merge(right);
  }

  @Override
  public long maxResultBytes() {
    return 3L * BIN_BYTES * keys();
  }

  @Override
  public QueryType type() {
    return QueryType.BAND;
  }

  /// `low:8 high:8 points`
  @Override
  public byte[] encode() {
    Points sites = audit.sites();
    ByteBuffer bytes = type().header(sites.space(), 2 * Double.BYTES + QueryFields.size(sites));
    return QueryFields.endWith(bytes.putDouble(audit.low()).putDouble(audit.high()), sites);
  }

  static BandQuery decode(ByteBuffer bytes, Space space) {
    double low = bytes.getDouble();
    double high = bytes.getDouble();
    return new BandQuery(
        new BandAudit(QueryFields.points(bytes, space, bytes.remaining()), low, high));
  }

  /// `(key:4 drops:8 weight:8 least:8 greatest:8)*`
  @Override
  public byte[] encodeResult(DistanceBins result) {
    ByteBuffer bytes = QueryFields.allocate(result.bins().size() * BIN_BYTES);
    for (DistanceBins.Bin bin : result.bins()) {
      bytes.putInt(bin.key()).putLong(bin.drops()).putLong(bin.weight());
      bytes.putDouble(bin.least()).putDouble(bin.greatest());
    }
    return bytes.array();
  }

  @Override
  public DistanceBins decodeResult(ByteBuffer source) {
    return QueryFields.read(source, this::bins);
  }

  private DistanceBins bins(ByteBuffer bytes) {
    var bins = new ArrayList<DistanceBins.Bin>();
    for (int last = -1; bytes.hasRemaining(); last = bins.getLast().key()) {
      var bin =
          new DistanceBins.Bin(
              bytes.getInt(),
              bytes.getLong(),
              bytes.getLong(),
              bytes.getDouble(),
              bytes.getDouble());
      boolean inBand =
          audit.low() <= bin.least()
              && bin.least() <= bin.greatest()
              && bin.greatest() <= audit.high();
      QueryFields.require(
          bin.key() > last
              && bin.key() < keys()
              && bin.drops() > 0
              && bin.weight() > 0
              && (inBand || bin.isBeyond()),
          "bin %s after bin %s",
          bin.key(),
          last);
      bins.add(bin);
    }
    return new DistanceBins(bins);
  }

  private int keys() {
    return BandAudit.BINS + audit.sites().size();
  }
}
