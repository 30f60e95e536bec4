package depot.index;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

/// An open bug. See "Known issues" in the README.
class ForgedSegmentTest {
  @Test
  void anAuditRefusesASegmentWhosePlacesAreOutOfOrder() {
    var bytes = new ByteArrayOutputStream();
    var writer =
        new SegmentWriter(Space.EUCLIDEAN_2, (chunk, length) -> bytes.write(chunk, 0, length));
    for (double x : new double[] {1, 3, 2, 4}) {
      writer.add(new double[] {x, 1}, 0, 1);
    }
    writer.finish();
    Segment forged = Segment.open(MemorySegment.ofArray(bytes.toByteArray()));
    var audit = AuditRequest.counting(Points.of(Space.EUCLIDEAN_2, 0, 0));

    Throwable refusal = catchThrowable(() -> audit.run(0, List.of(forged)));

    expectFailure(
        "KL9",
        "the refusal",
        () -> assertThat(refusal).as("the refusal").isInstanceOf(DamagedSegmentException.class));
  }
}
