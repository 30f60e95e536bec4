package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WitnessRecordTest {
  private static final ProcessStart FIRST_START = new ProcessStart(1, 7, List.of());
  private static final FenceRecord ADOPTED = mark(2, 10, 1, "").applyTo(FenceRecord.FIRST);

  private static FenceCommand mark(long term, long index, long serial, String omitted) {
    return new FenceCommand.Mark(
        term,
        index,
        new TreeMap<>(Map.of("b", FIRST_START)),
        serial,
        Optional.of(omitted).filter(it -> !it.isEmpty()),
        true);
  }

  @Test
  void aMarkIsVoidedByAHoldersRestartOrALaterTerm() {
    FenceRecord restarted =
        new FenceCommand.StartAs("b", new ProcessStart(2, 8, List.of())).applyTo(ADOPTED);
    FenceRecord voted = new FenceCommand.Vote(3, 2, 10).applyTo(ADOPTED);

    assertThat(mark(2, 11, 2, "").applyTo(ADOPTED).vouchesFor("a", 2, 10)).isFalse();
    assertThat(mark(2, 11, 2, "").applyTo(restarted)).isEqualTo(restarted);
    assertThat(mark(2, 11, 2, "").applyTo(voted)).isEqualTo(voted);
  }

  @Test
  void neitherALateMarkNorAFollowersEndsAnOmission() {
    FenceRecord omitting = mark(2, 11, 3, "c").applyTo(ADOPTED);

    assertThat(mark(2, 10, 2, "").applyTo(omitting)).isEqualTo(omitting);
    assertThat(mark(2, 12, 0, "").applyTo(omitting).vouchesFor("c", 2, 12)).isFalse();
    assertThat(mark(3, 12, 1, "").applyTo(omitting).vouchesFor("c", 3, 12)).isTrue();
  }

  @Test
  void aCandidateMustReachTheMark() {
    assertThat(new FenceCommand.Vote(3, 2, 9).applyTo(ADOPTED)).isEqualTo(ADOPTED);
  }

  @Test
  void whateverTheOthersDoMeanwhileVoidsASeal() {
    var seal =
        new FenceCommand.Seal(ADOPTED.epoch(), "c", new FenceRecord.Rebuild(2, 10, 3, List.of()));

    assertThat(seal.applyTo(ADOPTED).rebuild()).isPresent();
    assertThat(
            List.of(
                mark(2, 11, 2, ""),
                mark(2, 10, 2, "c"),
                new FenceCommand.Vote(3, 2, 10),
                new FenceCommand.Start()))
        .allMatch(first -> seal.applyTo(first.applyTo(ADOPTED)).rebuild().isEmpty());
  }

  @Test
  void adoptionEndsFences() {
    var fence = new FenceRecord.Fence("c", List.of("a", "b"));
    FenceRecord fenced =
        new FenceCommand.SetFence(0, fence, Optional.empty()).applyTo(FenceRecord.FIRST);

    assertThat(mark(2, 10, 1, "").applyTo(fenced).fence()).isEmpty();
    assertThat(new FenceCommand.SetFence(ADOPTED.epoch(), fence, Optional.empty()).applyTo(ADOPTED))
        .isEqualTo(ADOPTED);
  }
}
