package depot.query;

import depot.audit.DistanceSums;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.Arrays;

/// Asks for some sites' [DistanceSums]. The order of merging changes them only by rounding.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record DistanceSumsQuery(Points sites, double beyond, double within)
    implements PartitionQuery<double[]> {
  private static final int SUM_BYTES = Integer.BYTES + Double.BYTES;

  public DistanceSumsQuery {
    QueryFields.require(
        !sites.isEmpty() && beyond <= within, "%s sites beyond %s", sites.size(), beyond);
  }

  @Override
  public double[] answer(PartitionSnapshot snapshot) {
    return DistanceSums.of(sites, snapshot.segments(), beyond, within);
  }

  @Override
  public double[] emptyResult() {
    return new double[sites.size() + 1];
  }

  @Override
  public double[] combine(double[] left, double[] right) {
    var both = new double[left.length];
    Arrays.setAll(both, site -> left[site] + right[site]);
    return both;
  }

  @Override
  public long maxResultBytes() {
    return 2L * SUM_BYTES * sites.size();
  }

  /// On a later cut, the nodes then read only the segments that are new.
  @Override
  public boolean mayRepeat() {
    return true;
  }

  @Override
  public QueryType type() {
    return QueryType.DISTANCE_SUMS;
  }

  /// `beyond:8 within:8 points`
  @Override
  public byte[] encode() {
    ByteBuffer bytes = type().header(sites.space(), 2 * Double.BYTES + QueryFields.size(sites));
    return QueryFields.endWith(bytes.putDouble(beyond).putDouble(within), sites);
  }

  static DistanceSumsQuery decode(ByteBuffer bytes, Space space) {
    double beyond = bytes.getDouble();
    double within = bytes.getDouble();
    return new DistanceSumsQuery(
        QueryFields.points(bytes, space, bytes.remaining()), beyond, within);
  }

  /// `(site:4 sum:8)*`, for the sums above zero
  @Override
  public byte[] encodeResult(double[] sums) {
    ByteBuffer bytes =
        QueryFields.allocate(SUM_BYTES * (int) Arrays.stream(sums).filter(it -> it > 0).count());
    for (int site = 0; site < sums.length; site++) {
      if (sums[site] > 0) {
        bytes.putInt(site).putDouble(sums[site]);
      }
    }
    return bytes.array();
  }

  @Override
  public double[] decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          double[] sums = emptyResult();
          for (int last = -1; bytes.hasRemaining(); ) {
            int site = bytes.getInt();
            double sum = bytes.getDouble();
            QueryFields.require(
                site > last && site < sums.length && sum > 0 && Double.isFinite(sum),
                "a sum of %s for site %s",
                sum,
                site);
            sums[site] = sum;
            last = site;
          }
          return sums;
        });
  }
}
