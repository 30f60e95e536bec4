package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.catalog.FormatLevels;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.OffsetSpan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// TF2. A newer backup has the offsets 10 to 29, which a cluster that restored an older one reads
/// again in other portions.
class RereadStreamsTest {
  private static final Digest STREAM = new Digest(5, 7L << 32);

  private LocalPartitions cluster;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
    cluster.formatLevel = FormatLevels.RELEASE_0_5;
    save(0, 9, 10);
    long older = cluster.take(4).id();
    save(10, 19, 10);
    save(20, 29, 10);
    cluster.take(4);
    cluster.restore(older);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aPurgeEndsOnceEveryRowIsBack() throws IOException {
    save(10, 14, 5);
    save(15, 34, 20);

    cluster.purge();

    assertThat(cluster.listed()).hasSize(1);
  }

  /// An offset is missing; the source has been compacted; later rows may make up the count.
  @ParameterizedTest
  @CsvSource({"16, 40, 25", "15, 28, 14", "15, 29, 14", "15, 34, 19"})
  void itKeepsTheOnlyCopyOfARow(int first, int last, int rows) throws IOException {
    save(10, 14, 5);
    save(first, last, rows);

    assertThatThrownBy(cluster::purge).isInstanceOf(BackupRefusedException.class);
  }

  private void save(int first, int last, int rows) throws IOException {
    double[] places =
        IntStream.rangeClosed(last - rows + 1, last)
            .boxed()
            .flatMapToDouble(offset -> DoubleStream.of(offset, 1))
            .toArray();
    var key =
        new BatchKey(
            new OffsetSpan(first, last).receiptId(STREAM), new Digest(100L * first + last, last));
    var _ =
        cluster
            .partitions
            .getFirst()
            .save(
                new BatchPart(key, 0, 1),
                Optional.empty(),
                Drops.of(Points.of(Space.EUCLIDEAN_2, places)));
  }
}
