package depot.cluster.partition;

import static depot.cluster.partition.BatchAdmission.BATCHES_PER_INCREASE;
import static depot.cluster.partition.BatchAdmission.MAX_BATCHES;
import static depot.cluster.partition.BatchAdmission.MAX_BATCHES_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchAdmissionTest {
  private final BatchAdmission admission = new BatchAdmission();

  @Test
  void aFullPartitionLeavesRoomForTheOthers() {
    assertThat(fill(0)).isEqualTo(MAX_BATCHES_PER_PARTITION);
    assertThat(admission.hasRoom(0)).isFalse();
    assertThat(fill(1)).isEqualTo(MAX_BATCHES - MAX_BATCHES_PER_PARTITION);
    assertThat(admission.hasRoom(2)).isFalse();
  }

  @Test
  void inAFloodTheLeaderStaysFullAndSeesLittleOfTheExcess() {
    int leaderTakes = 25;
    int saved = 1_600;
    int inFlight = 0;
    int refusedByLeader = 0;
    for (int batch = 0; batch < saved; batch++) {
      for (int offered = 0; offered < 10 || inFlight < leaderTakes; offered++) {
        if (!admission.tryEnter(0)) {
          assertThat(inFlight).isEqualTo(leaderTakes);
        } else if (inFlight < leaderTakes) {
          inFlight++;
        } else {
          refusedByLeader++;
          admission.leave(0, true);
        }
      }
      inFlight--;
      admission.leave(0, false);
    }
    assertThat(refusedByLeader).isBetween(2, saved / BATCHES_PER_INCREASE + 1);
  }

  @Test
  void aPartitionWithNothingInFlightHasItsWholeWindowAgain() {
    assertThat(admission.tryEnter(0)).isTrue();
    assertThat(admission.tryEnter(0)).isTrue();
    admission.leave(0, true);
    assertThat(admission.hasRoom(0)).isFalse();
    admission.leave(0, true);
    assertThat(fill(0)).isEqualTo(MAX_BATCHES_PER_PARTITION);
  }

  private int fill(int partition) {
    int entered = 0;
    while (admission.tryEnter(partition)) {
      entered++;
    }
    return entered;
  }
}
