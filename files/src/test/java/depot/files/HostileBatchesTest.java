package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.management.ThreadMXBean;
import depot.formats.ColumnMapping;
import depot.formats.DropCsv;
import depot.formats.RowText;
import depot.geometry.Space;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.junit.jupiter.api.Test;

/// Small bodies that once took a node's cores or its stack.
class HostileBatchesTest {
  @Test
  void aHeaderOfManyEqualNamesIsReadWithLinearWork() {
    String commas = ",".repeat(8_000);
    byte[] csv = ("lat,lon" + commas + "\n1,2" + commas + "\n").getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(DropCsv.read("batch", csv, Space.GEO, ColumnMapping.DEFAULT, _ -> {})).isEmpty();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
    assertThat(RowText.distinctNames(List.of("a", "a_2", "a", "a", "a_2")))
        .containsExactly("a", "a_2", "a_3", "a_4", "a_2_2");
  }

  /// It is only an objection, so that a saved batch keeps its answer.
  @Test
  void aNewBatchIsRefusedIfRowsWereLostToZeros() {
    byte[] csv = ("lat,lon\n41.5,-7" + "\0".repeat(512) + "\n").getBytes(UTF_8);

    assertThat(DropCsv.read("batch", csv, Space.GEO, ColumnMapping.DEFAULT, _ -> {}))
        .hasValueSatisfying(fault -> assertThat(fault).hasMessageContaining("zero bytes"));
  }

  @Test
  void aNoteOfManySeparatorsIsNotSplitOnTheHeap() {
    byte[] csv = ("lat,lon,note\n1,1,\"a\n" + "x,".repeat(1_000_000) + "\nb\"\n").getBytes(UTF_8);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(DropCsv.read("batch", csv, Space.GEO, ColumnMapping.DEFAULT, _ -> {})).isEmpty();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(25L * csv.length);
  }

  @Test
  void manyEmptyGzipMembersDoNotOverflowTheStack() throws IOException {
    assertThat(inflateAfterEmptyMembers(100)).isEqualTo("[[1,2]]");
    assertThatExceptionOfType(ZipException.class)
        .isThrownBy(() -> inflateAfterEmptyMembers(50_000));
  }

  private static String inflateAfterEmptyMembers(int members) throws IOException {
    var body = new ByteArrayOutputStream();
    byte[] empty = gzip("");
    for (int member = 0; member < members; member++) {
      body.writeBytes(empty);
    }
    body.writeBytes(gzip("[[1,2]]"));
    try (var in = StrictGzipInputStream.of(new ByteArrayInputStream(body.toByteArray()))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
