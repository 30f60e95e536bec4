package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OffsetSpanTest {
  private static final Points ROW = Points.of(Space.EUCLIDEAN_2, 1, 2);

  /// A backup, and every disk of format level 8, has such ids.
  @Test
  void aReceiptsIdHasItsOffsets() {
    var hash = new Digest(7, 0x123456789ABCDEF0L);
    var span = new OffsetSpan(1002, 1499);

    assertThat(span.receiptId(hash)).isEqualTo(new Digest(7, 0x123456789AB807F4L));
    assertThat(new OffsetSpan(1000, 1000).ofReceipt(span.receiptId(hash))).isEqualTo(span);
    assertThatThrownBy(() -> new OffsetSpan(499, 500)).hasMessageContaining("one range");
    assertThatThrownBy(() -> new OffsetSpan(3, 2)).hasMessageContaining("must rise");
  }

  @Test
  void aBatchIsRefusedWithTheLowestSpanThatItOverlapsWhereverThatIsStored() throws IOException {
    var random = new SplittableRandom(1);
    List<OffsetSpan> saved = new ArrayList<>();
    try (var fixture = new StoreFixture(Space.EUCLIDEAN_2, StoreFixture.TINY)) {
      for (int step = 1; step <= 600; step++) {
        long first = random.nextInt(1000);
        var span =
            new OffsetSpan(first, Math.min(first + random.nextInt(12), first / 500 * 500 + 499));
        Optional<OffsetSpan> lowest =
            saved.stream()
                .filter(it -> it.first() <= span.last() && span.first() <= it.last())
                .min(Comparator.comparingLong(OffsetSpan::first));
        if (lowest.isEmpty()) {
          saved.add(span);
        }
        long version = 1L + saved.indexOf(lowest.orElse(span));

        assertThat(offer(fixture, idOf(span)))
            .isEqualTo(
                lowest.orElse(span).equals(span)
                    ? new SaveResult.Saved(version, 1)
                    : new SaveResult.Overlap(idOf(lowest.orElseThrow()), version, 1));
        if (step % 100 == 0) {
          fixture.compactFully();
          fixture.restore(fixture.checkpoint());
        }
      }
      assertThat(fixture.store.version()).isEqualTo(saved.size()).isGreaterThan(100);
    }
  }

  @Test
  void anIdHasEitherOneBatchWithoutOffsetsOrOnlyBatchesWithThem() throws IOException {
    var span = new OffsetSpan(3, 4);
    try (var fixture = new StoreFixture(Space.EUCLIDEAN_2, StoreFixture.TINY)) {
      for (int id = 0; id < 50; id++) {
        Digest whole = hashOf("whole " + id);
        Digest parts = hashOf("parts " + id);
        var _ = offer(fixture, whole);
        var _ = offer(fixture, span.receiptId(parts));

        assertThat(offer(fixture, span.receiptId(whole)))
            .isEqualTo(new SaveResult.Overlap(whole, 2L * id + 1, 1));
        assertThat(offer(fixture, parts))
            .isEqualTo(new SaveResult.Overlap(span.receiptId(parts), 2L * id + 2, 1));
      }
    }
  }

  /// That record has its batch's id plus 1, which reads as a span of one offset more.
  @Test
  void theRestoredTimeOfABatchIsNoSpan() throws IOException {
    Digest saved = idOf(new OffsetSpan(0, 4));
    try (var fixture = new StoreFixture(Space.EUCLIDEAN_2, StoreFixture.TINY)) {
      var restore = new LoadManifest("restore", 0, 1, "ab".repeat(32), true);
      fixture.store.openLoad(restore);
      var time = new BatchKey(saved.next(), new Digest(0, 1));
      List<BackupReceipt> page =
          List.of(
              new BackupReceipt(new BatchKey(saved, hashOf("rows")), 5),
              new BackupReceipt(time, ErasureHistory.RECORD_DROPS));
      fixture.store.restores().restore(restore.id(), page, List.of());
      fixture.store.restores().finishRestore(restore.id(), fixture.store.version());

      assertThat(offer(fixture, idOf(new OffsetSpan(0, 5))))
          .isEqualTo(new SaveResult.Overlap(saved, 1, 5));
      assertThat(offer(fixture, idOf(new OffsetSpan(5, 9)))).isInstanceOf(SaveResult.Saved.class);
    }
  }

  private static Digest idOf(OffsetSpan span) {
    return span.receiptId(hashOf("range " + span.first() / 500));
  }

  private static Digest hashOf(String id) {
    return StoreFixture.key(id, ROW).id();
  }

  private static SaveResult offer(StoreFixture fixture, Digest id) throws IOException {
    var key = new BatchKey(id, StoreFixture.key("", ROW).content());
    return fixture.store.save(new BatchPart(key, 0, 1), ROW);
  }
}
