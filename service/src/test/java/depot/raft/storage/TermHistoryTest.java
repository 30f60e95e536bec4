package depot.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// A wrong history would have a sound replica set aside.
class TermHistoryTest {
  private static final UUID GROUP = new UUID(1, 2);

  @Test
  void noPartOfALogExcludesAnotherOfItsEntries() {
    var random = new Random(1);
    var log = new ArrayList<LogPosition>();
    var history = new TermHistory();
    for (long index = 1, term = 1; index <= 5000; index++, term += random.nextInt(2)) {
      log.add(new LogPosition(term, index));
      history.add(log.get(random.nextInt(log.size())));
      history.add(log.getLast());
    }
    TermHistory.Entries entries = history.entries();

    assertThat(entries.positions()).hasSize(1024).isSorted();
    assertThat(history.last()).isEqualTo(log.getLast());
    assertThat(log).allMatch(it -> entries.excluding(it).isEmpty());
    LogPosition first = entries.positions().get(7);
    assertThat(entries.excluding(new LogPosition(first.term() - 1, first.index()))).contains(first);
  }

  @Test
  void aStoredHistoryCountsOnlyIfIntactAndInItsPlace() {
    var checkpoint = new LogPosition(4, 9);
    var all = List.of(new LogPosition(2, 1), new LogPosition(4, 7), new LogPosition(5, 10));
    byte[] encoded = TermHistory.encode(new TermHistory.Entries(all), GROUP, checkpoint);

    assertThat(decoded(encoded, GROUP, checkpoint)).isEqualTo(all.subList(0, 2));
    assertThat(decoded(encoded, GROUP, new LogPosition(4, 10))).isEmpty();
    assertThat(decoded(encoded, GROUP, new LogPosition(5, 9))).isEmpty();
    assertThat(decoded(encoded, new UUID(1, 3), checkpoint)).isEmpty();
    for (int at = 0; at < encoded.length; at++) {
      byte[] flipped = encoded.clone();
      flipped[at] ^= 4;
      assertThat(decoded(flipped, GROUP, checkpoint)).isEmpty();
      assertThat(decoded(Arrays.copyOf(encoded, at), GROUP, checkpoint)).isEmpty();
    }
  }

  private static List<LogPosition> decoded(byte[] encoded, UUID group, LogPosition checkpoint) {
    var history = new TermHistory();
    history.addEncoded(encoded, group, checkpoint);
    return history.entries().positions();
  }
}
