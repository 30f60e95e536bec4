package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoreDamageTest {
  private static final int PINNED = 2;
  private static final int BATCHES = 4;

  @Test
  void everyFlippedByteIsNoticedAndNoneChangesAnAnswer() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      Path checkpoint = fill(rig);
      for (Path file : StoreFixture.filesIn(checkpoint)) {
        for (long offset = 0; offset < Files.size(file); offset++) {
          flip(file, offset);
          assertThatThrownBy(
                  () -> {
                    rig.restore(checkpoint);
                    requireRightOrRefused(rig);
                    rig.store.scrub(_ -> {});
                  },
                  "byte %s of %s",
                  offset,
                  file)
              .isInstanceOf(DamagedSegmentException.class);
          assertThatThrownBy(() -> PartitionStore.verify(file), "byte %s of %s", offset, file)
              .isInstanceOf(DamagedSegmentException.class);
          flip(file, offset);
        }
      }
      rig.restore(checkpoint);
      rig.store.scrub(_ -> {});
    }
  }

  @Test
  void aCheckpointThatLacksAFileOrPartOfOneIsRefused() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      Path checkpoint = fill(rig);
      Path run = checkpoint.resolve("0-4.flushed");
      byte[] whole = Files.readAllBytes(run);
      for (int length : new int[] {0, 10, whole.length - 1}) {
        Files.delete(run);
        Files.write(run, Arrays.copyOf(whole, length));
        assertThatThrownBy(() -> rig.restore(checkpoint))
            .isInstanceOf(DamagedSegmentException.class);
      }
      Files.write(run, whole);
      Files.delete(checkpoint.resolve(StoreManifest.FILE_NAME));
      assertThatThrownBy(() -> rig.restore(checkpoint)).isInstanceOf(IOException.class);
      assertThat(StoreFixture.filesIn(rig.scratch)).isEmpty();
    }
  }

  /// One run with all three sections, as a version inside it is pinned.
  private static Path fill(StoreFixture rig) throws IOException {
    var random = new SplittableRandom(1);
    for (int batch = 1; batch <= BATCHES; batch++) {
      rig.add(rig.draw(random, 3));
      if (batch == PINNED) {
        rig.store.pin();
      }
    }
    return rig.checkpoint();
  }

  private static void requireRightOrRefused(StoreFixture rig) throws IOException {
    for (int version = 1; version <= BATCHES; version++) {
      Points batch = rig.batches.get(version - 1);
      assertThat(rig.offer("" + version, batch))
          .isEqualTo(new SaveResult.Saved(version, batch.size()));
    }
    assertThat(rig.read(BATCHES)).contains(rig.expected(BATCHES));
    assertThat(rig.read(PINNED)).contains(rig.expected(PINNED));
  }

  private static void flip(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int old = file.read();
      file.seek(offset);
      file.write(old ^ 1 << offset % 8);
    }
  }
}
