package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentRoundsTest {
  /// A round that is evicted is cancelled, and begins anew at its next poll.
  @Test
  void fivePurgesAtOnceKeepTheirRounds() {
    var cancelled = new ArrayList<String>();
    var rounds = new RecentRounds<String>(cancelled::add);

    for (int poll = 0; poll < 2; poll++) {
      for (String purge : List.of("a", "b", "c", "d", "e")) {
        var _ = rounds.get(purge, () -> purge);
      }
    }

    KnownBug.expectFailure(
        "SR4", "but was: \"abcdea\"", () -> assertThat(String.join("", cancelled)).isEmpty());
  }
}
