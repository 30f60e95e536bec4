package depot.query;

import depot.audit.AuditResult;
import depot.audit.NearestDrops;
import depot.geometry.Points;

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
  public byte[] encode() {
    return QueryCodec.encode(this);
  }
}
