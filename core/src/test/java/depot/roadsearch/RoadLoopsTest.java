package depot.roadsearch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.search.VectorSwitch;
import org.junit.jupiter.api.Test;

class RoadLoopsTest {
  @Test
  void theTwinsGiveTheSameBits() {
    assumeTrue(VectorSwitch.isAvailable());

    assertThat(RoadLoops.rehearsal().applyAsLong(VectorRoadLoops.create()))
        .isEqualTo(RoadLoops.rehearsal().applyAsLong(new RoadLoops()));
  }
}
