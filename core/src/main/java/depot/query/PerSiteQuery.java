package depot.query;

import depot.audit.AuditResult;
import depot.geometry.Points;
import java.nio.ByteBuffer;

/// A query that finds drops around each of some sites.
public sealed interface PerSiteQuery extends PartitionQuery<AuditResult>
    permits AuditQuery, NearestDropsQuery, OutermostDropsQuery {
  /// A finding in a message, and as an object with its drop.
  int FINDING_BYTES = 170;

  Points sites();

  @Override
  default long maxResultBytes() {
    return (long) FINDING_BYTES * sites().size();
  }

  @Override
  default AuditResult emptyResult() {
    return AuditResult.NONE;
  }

  @Override
  default AuditResult combine(AuditResult left, AuditResult right) {
    return left.merge(right);
  }

  @Override
  default byte[] encodeResult(AuditResult result) {
    return AuditResultCodec.encode(result, sites().space());
  }

  @Override
  default AuditResult decodeResult(ByteBuffer bytes) {
    return AuditResultCodec.decode(bytes, sites());
  }
}
