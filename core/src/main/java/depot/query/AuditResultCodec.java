package depot.query;

import static depot.query.QueryFields.allocate;
import static depot.query.QueryFields.points;
import static depot.query.QueryFields.read;
import static depot.query.QueryFields.require;

import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;

/// The bytes of what a [PerSiteQuery] finds, little-endian.
///
/// ```
/// result = count:4 (sampledDistance:8)* (site:4 sector:1 partition:4 distance:8 drops:8
///          nearest:8? point)*, with nearest only if there are drops
/// ```
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class AuditResultCodec {
  private static final int FINDING_BYTES = 25;

  private AuditResultCodec() {}

  static byte[] encode(AuditResult result, Space space) {
    int counting = (int) result.findings().stream().filter(it -> it.drops() > 0).count();
    ByteBuffer bytes =
        allocate(
            Integer.BYTES
                + Double.BYTES * (result.sample().length + counting)
                + result.findings().size() * (FINDING_BYTES + space.axes() * Double.BYTES));
    bytes.putInt(result.sample().length);
    for (double distance : result.sample()) {
      bytes.putDouble(distance);
    }
    for (AuditResult.Finding finding : result.findings()) {
      bytes.putInt(finding.site()).put((byte) finding.sector()).putInt(finding.partition());
      bytes.putDouble(finding.distance()).putLong(finding.drops());
      if (finding.drops() > 0) {
        bytes.putDouble(finding.nearest());
      }
      for (double coordinate : finding.drop()) {
        bytes.putDouble(coordinate);
      }
    }
    return bytes.array();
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
            int sector = Byte.toUnsignedInt(bytes.get());
            int partition = bytes.getInt();
            double distance = bytes.getDouble();
            long drops = bytes.getLong();
            double nearest = drops > 0 ? bytes.getDouble() : 0;
            double[] drop =
                points(bytes, sites.space(), sites.space().axes() * Double.BYTES).coordinates();
            var finding =
                new AuditResult.Finding(site, sector, distance, drop, partition, drops, nearest);
            boolean inOrder = findings.isEmpty() || findings.getLast().slot() < finding.slot();
            require(
                inOrder
                    && site >= 0
                    && site < sites.size()
                    && distance >= 0
                    && drops >= 0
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
