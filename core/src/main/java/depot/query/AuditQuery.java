package depot.query;

import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;

/// Asks for the drops that some sites serve worst.
public record AuditQuery(AuditRequest audit) implements PerSiteQuery {
  @Override
  public Points sites() {
    return audit.sites();
  }

  @Override
  public AuditResult answer(PartitionSnapshot snapshot) {
    return audit.run(snapshot.shard(), snapshot.segments());
  }

  @Override
  public long maxResultBytes() {
    return (long) FINDING_BYTES * audit.maxFindings();
  }

  /// A counting audit is repeated when it has taken so long that its cut is too old to publish.
  @Override
  public boolean mayRepeat() {
    return audit.counts();
  }

  @Override
  public QueryType type() {
    return QueryType.AUDIT;
  }

  /// `beyond:8 stride:8 points`
  @Override
  public byte[] encode() {
    ByteBuffer bytes =
        type().header(sites().space(), Double.BYTES + Long.BYTES + QueryFields.size(sites()));
    return QueryFields.endWith(
        bytes.putDouble(audit.beyond()).putLong(audit.sampleStride()), sites());
  }

  static AuditQuery decode(ByteBuffer bytes, Space space) {
    double beyond = bytes.getDouble();
    long stride = bytes.getLong();
    return new AuditQuery(
        new AuditRequest(QueryFields.points(bytes, space, bytes.remaining()), beyond, stride));
  }
}
