package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class TieAssignmentTest {
  private static final int SITES = 60;

  private long reads;

  /// Each group holds a drop at every site, and the last drop finds no room.
  @Test
  void aSearchReadsEachGroupOnceHoweverManyOfItsSitesItReaches() {
    var capacities = new long[SITES];
    Arrays.fill(capacities, SITES);
    var assignment = new TieAssignment(capacities);
    for (int group = 0; group < SITES; group++) {
      assertThat(assignment.place(allSitesFrom(group), SITES)).isTrue();
    }
    reads = 0;

    assertThat(assignment.place(allSitesFrom(0), 1)).isFalse();

    assertThat(reads).isLessThan(5L * SITES * SITES);
  }

  @Test
  void dropsAreMovedAlongAChainOfTiesToMakeRoom() {
    var assignment = new TieAssignment(new long[] {1, 1, 1});

    assertThat(assignment.place(List.of(0, 1), 1)).isTrue();
    assertThat(assignment.place(List.of(1, 2), 1)).isTrue();
    assertThat(assignment.place(List.of(0), 1)).isTrue();
    assertThat(assignment.place(List.of(0, 1, 2), 1)).isFalse();
  }

  private List<Integer> allSitesFrom(int first) {
    return new AbstractList<>() {
      @Override
      public Integer get(int index) {
        reads++;
        return (first + index) % SITES;
      }

      @Override
      public int size() {
        return SITES;
      }
    };
  }
}
