package depot.query;

import depot.audit.AuditResult;
import depot.audit.NearestDrops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;

/// Asks for the [NearestDrops] around the places where sites would like to stand, within a
/// distance.
public record NearestDropsQuery(Points sites, double within) implements PerSiteQuery {
  public NearestDropsQuery {
    if (!(within >= 0 && within < 1e100)) {
      throw new IllegalArgumentException("the drops within a distance of " + within);
    }
  }

  @Override
  public AuditResult answer(PartitionSnapshot snapshot) {
    return NearestDrops.of(sites, within, snapshot.partition(), snapshot.segments());
  }

  @Override
  public QueryType type() {
    return QueryType.NEAREST_DROPS;
  }

  /// `within:8 points`
  @Override
  public byte[] encode() {
    ByteBuffer bytes = type().header(sites.space(), Double.BYTES + QueryFields.size(sites));
    return QueryFields.endWith(bytes.putDouble(within), sites);
  }

  static NearestDropsQuery decode(ByteBuffer bytes, Space space) {
    double within = bytes.getDouble();
    return new NearestDropsQuery(QueryFields.points(bytes, space, bytes.remaining()), within);
  }
}
