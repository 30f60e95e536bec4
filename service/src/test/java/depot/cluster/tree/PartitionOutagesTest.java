package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class PartitionOutagesTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void anAbsenceAddsUpOverPinsUntilOneIsAnsweredOrAllIsForgotten() {
    var absences = new PartitionOutages();
    absences.note(Set.of(0, 1, 2), Set.of(0), 0, 2 * SECOND);
    assertThat(absences.lasting(5, 9 * SECOND)).isEmpty();
    absences.note(Set.of(0, 1, 2), Set.of(2), 9 * SECOND, 10 * SECOND);
    assertThat(absences.lasting(5, 10 * SECOND)).containsExactly(1);
    assertThat(absences.lasting(5, 41 * SECOND)).isEmpty();
  }
}
