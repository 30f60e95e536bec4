package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LiveRunsTest {
  @Test
  void aCopyWithoutTheMergedRunsHasEveryDropAndNoOldVersion(@TempDir Path directory)
      throws IOException {
    Path copy = Files.createDirectory(directory.resolve("copy"));
    var random = new SplittableRandom(1);
    try (PartitionStore source = open(copy, directory)) {
      for (int batch = 0; batch < 30; batch++) {
        Points rows = Points.of(Space.EUCLIDEAN_2, random.doubles(200).toArray());
        source.save(new BatchPart(StoreFixture.key("batch " + batch, rows), 0, 1), rows);
        var _ = source.pin();
        source.compact(() -> Long.MAX_VALUE, () -> {});
      }
      source.checkpoint(copy);
      assertThat(source.hasMergedAway(1)).isFalse();
      Set<String> merged =
          LiveRuns.mergedAmong(DurableFiles.list(copy).stream().map(DurableFiles::name).toList());
      for (String run : merged) {
        Files.delete(copy.resolve(run));
      }

      assertThat(LiveRuns.forgetAbsent(copy)).isEqualTo(PartitionImage.MANIFEST);

      try (PartitionStore opened = open(copy, directory)) {
        assertThat(opened.latest()).isEqualTo(source.latest());
        assertThat(opened.statistics().drops()).isEqualTo(3_000);
        assertThat(opened.statistics().liveBytes()).isEqualTo(source.statistics().liveBytes());
        assertThat(opened.statistics().retainedBytes()).isZero();
        assertThat(opened.hasMergedAway(1)).isTrue();
        assertThat(opened.read(1)).isEmpty();
      }
    }
  }

  @Test
  void onlyARunInsideAnotherIsLeftOut() {
    assertThat(
            LiveRuns.mergedAmong(
                List.of(
                    "manifest",
                    "0-9.merged",
                    "0-3.merged",
                    "3-9.flushed",
                    "9-10.flushed",
                    "staged_0-1.merged")))
        .containsExactlyInAnyOrder("0-3.merged", "3-9.flushed");
  }

  private static PartitionStore open(Path checkpoint, Path directory) throws IOException {
    return new PartitionStore(
        0,
        Space.EUCLIDEAN_2,
        checkpoint,
        directory.resolve("scratch"),
        StoreFixture.TINY,
        InstantSource.system());
  }
}
