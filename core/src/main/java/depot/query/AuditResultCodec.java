package depot.query;

import static depot.query.QueryFields.allocate;
import static depot.query.QueryFields.points;
import static depot.query.QueryFields.read;
import static depot.query.QueryFields.require;

import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/// The bytes of what a [PerSiteQuery] finds, little-endian.
///
/// ```
/// result = count:4 (sampledDistance:8)* (site:4 sector:1 partition:4 distance:8 drops:8
///          weight:8? nearest:8? point)*, with nearest only if there are drops
/// ```
///
/// The weight is there, and the sector's highest bit is set, only if it differs from the count of
/// drops. That cannot be below format level 5.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class AuditResultCodec {
  private static final int FINDING_BYTES = 25;
  private static final int HAS_WEIGHT = 0x80;

  private AuditResultCodec() {}

  static byte[] encode(AuditResult result, Space space) {
    int counting = (int) result.findings().stream().filter(it -> it.drops() > 0).count();
    int weighted = (int) result.findings().stream().filter(AuditResultCodec::hasWeight).count();
    ByteBuffer bytes =
        allocate(
            Integer.BYTES
                + Double.BYTES * (result.sample().length + counting)
                + Long.BYTES * weighted
                + result.findings().size() * (FINDING_BYTES + space.axes() * Double.BYTES));
    bytes.putInt(result.sample().length);
    for (double distance : result.sample()) {
      bytes.putDouble(distance);
    }
    for (AuditResult.Finding finding : result.findings()) {
      int flags = hasWeight(finding) ? HAS_WEIGHT : 0;
      bytes
          .putInt(finding.site())
          .put((byte) (finding.sector() | flags))
          .putInt(finding.partition());
      bytes.putDouble(finding.distance()).putLong(finding.drops());
      if (hasWeight(finding)) {
        bytes.putLong(finding.weight());
      }
      if (finding.drops() > 0) {
        bytes.putDouble(finding.nearest());
      }
      for (double coordinate : finding.drop()) {
        bytes.putDouble(coordinate);
      }
    }
    return bytes.array();
  }

  private static boolean hasWeight(AuditResult.Finding finding) {
    return finding.weight() != finding.drops() * Weights.UNIT;
  }

  static AuditResult decode(ByteBuffer source, Points sites) {
    return read(
        source,
        bytes -> {
          int sampled = bytes.getInt();
          require(
              sampled >= 0 && sampled <= bytes.remaining() / Double.BYTES,
              "%s distances in %s bytes",
              sampled,
              bytes.remaining());
          var sample = new double[sampled];
          for (int i = 0; i < sampled; i++) {
            sample[i] = bytes.getDouble();
            if (!(sample[i] >= (i == 0 ? 0 : sample[i - 1]))) {
              throw new IllegalArgumentException("a sampled distance of " + sample[i]);
            }
          }
          var findings = new ArrayList<AuditResult.Finding>();
          while (bytes.hasRemaining()) {
            int site = bytes.getInt();
            int flagged = Byte.toUnsignedInt(bytes.get());
            int sector = flagged & ~HAS_WEIGHT;
            int partition = bytes.getInt();
            double distance = bytes.getDouble();
            long drops = bytes.getLong();
            long weight = flagged == sector ? drops * Weights.UNIT : bytes.getLong();
            double nearest = drops > 0 ? bytes.getDouble() : 0;
            double[] drop =
                points(bytes, sites.space(), sites.space().axes() * Double.BYTES).coordinates();
            var finding =
                new AuditResult.Finding(
                    site, sector, distance, drop, partition, drops, weight, nearest);
            boolean inOrder = findings.isEmpty() || findings.getLast().slot() < finding.slot();
            require(
                inOrder
                    && site >= 0
                    && site < sites.size()
                    && distance >= 0
                    && drops >= 0
                    && (flagged == sector
                        || (hasWeight(finding) && Segment.canWeigh(drops, weight)))
                    && nearest >= 0,
                "a finding of site %s at distance %s",
                site,
                distance);
            findings.add(finding);
          }
          return new AuditResult(findings, sample);
        });
  }
}
