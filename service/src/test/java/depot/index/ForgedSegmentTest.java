package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ShardId;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Segments whose checksums are right, and whose contents are not.
class ForgedSegmentTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void anAuditRefusesASegmentWhosePlacesAreOutOfOrder() {
    assertAuditRefuses(writtenInOrder(DoubleStream.of(1, 3, 2, 4)));
  }

  @Test
  void anAuditRefusesASegmentWhoseLeavesAreOutOfOrder() {
    assertAuditRefuses(
        writtenInOrder(IntStream.range(0, 256).mapToDouble(place -> 256 + (place ^ 128))));
  }

  @Test
  void anAuditRefusesASegmentWhoseBoxHidesSomeOfItsPlaces() {
    var drops = new Points(PLANE, new SplittableRandom(1).doubles(2_000, 1, 2).toArray());
    Segment sound = Segment.of(drops);
    byte[] bytes = sound.bytes().toArray(JAVA_BYTE);
    SegmentNode root = sound.reader().root().orElseThrow();
    root.box()[3] = 1.25;
    var record = new byte[new SegmentFormat.Layout(PLANE, false).recordBytes()];
    SegmentFormat.writeRecord(root, record);
    System.arraycopy(record, 0, bytes, (int) root.offset(), record.length);

    assertAuditRefuses(bytes);
  }

  private static byte[] writtenInOrder(DoubleStream xs) {
    var bytes = new ByteArrayOutputStream();
    var writer = new SegmentWriter(PLANE, false, (chunk, length) -> bytes.write(chunk, 0, length));
    xs.forEach(x -> writer.add(new double[] {x, 1}, 0, 1, Weights.UNIT));
    writer.finish();
    return bytes.toByteArray();
  }

  private static void assertAuditRefuses(byte[] bytes) {
    Segment forged = Segment.open(MemorySegment.ofArray(bytes));
    var audit = AuditRequest.counting(Points.of(PLANE, 0, 0));

    assertThatThrownBy(() -> audit.run(ShardId.root(0), List.of(forged)))
        .isInstanceOf(DamagedSegmentException.class);
  }
}
