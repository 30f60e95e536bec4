package depot.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.FenceRecord;
import depot.raft.RaftMember;
import depot.raft.WitnessRecord;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/// What `a`, whose disk is empty, concludes from one round of answers. `c` is silent.
class RestartGateTest {
  private static final long TERM = 2;
  private static final LogPosition LAST = new LogPosition(TERM, 10);

  /// `c` is one of the members that the node was told of, and has since been replaced by `d`.
  @Test
  void aReplicaThatHadLeftWaitsForAFormerMemberOnlyIfTheLogMayBeAnOldDisks() {
    PeerState running = answer(list("abd"), true);
    PeerState stopped = answer(list("abd"), false);
    var fence = new FenceRecord.Fence("d", List.of("a", "b"));
    var fenced =
        Optional.of(new FenceRecord(1, Optional.of(fence), Optional.empty(), Optional.empty()));

    assertThat(gate(Map.of("b", running, "d", running), Optional.empty()).awaitedAfterLeaving())
        .isEmpty();
    assertThat(gate(Map.of("b", stopped), fenced).awaitedAfterLeaving()).isEmpty();
    assertThat(gate(Map.of("b", running, "d", stopped), Optional.empty()).awaitedAfterLeaving())
        .containsExactly("c");
  }

  /// Otherwise a dead node that has nothing to do with the group would stop its repair.
  @Test
  void anUnlistedNodeIsAwaitedOnlyIfTheLogMayBeAnOldDisks() {
    PeerState running = answer(list("bcd"), true);
    PeerState stopped = answer(list("abc"), false);
    var fence = new FenceRecord.Fence("c", List.of("a", "b"));
    var fenced =
        Optional.of(new FenceRecord(1, Optional.of(fence), Optional.empty(), Optional.empty()));
    List<RaftMember> unlisted = members("x");

    assertThat(gate(Map.of("b", running, "d", running), Optional.empty()).awaitedAmong(unlisted))
        .isEmpty();
    assertThat(gate(Map.of("b", stopped), fenced).awaitedAmong(unlisted)).isEmpty();
    assertThat(gate(Map.of(), Optional.empty()).awaitedAmong(unlisted)).isEmpty();
    assertThat(gate(Map.of("b", stopped), Optional.empty()).awaitedAmong(unlisted))
        .isEqualTo(unlisted);
    assertThat(gate(Map.of("b", running), Optional.empty()).awaitedAmong(unlisted))
        .isEqualTo(unlisted);
  }

  @Test
  void aStartMissesAMemberOnlyInItsFirstRunAndIfEveryOtherVouches() {
    PeerState sound = switched(LAST, List.of());
    PeerState damaged = switched(new LogPosition(TERM, LAST.index() + 1), List.of());
    PeerState shrinking =
        switched(LAST, List.of(new GroupMembers(9, members("abc"), members("abcd"))));

    assertThat(awaited(Map.of("b", sound, "d", sound), true)).isEmpty();
    assertThat(awaited(Map.of("b", sound, "d", sound), false)).containsExactly("c");
    assertThat(awaited(Map.of("b", sound), true)).containsExactly("c", "d");
    assertThat(awaited(Map.of("b", shrinking, "d", shrinking), true)).containsExactly("c");
    assertThat(List.of(damaged, sound.withStartsUnsynced(), answer(list("abcd"), true)))
        .allSatisfy(other ->
            assertThat(awaited(Map.of("b", sound, "d", other), true)).containsExactly("c"));
  }

  /// Two members commit with no mark, so the silent one may have the only copy.
  @Test
  void oneOfTwoMembersWaitsForTheOtherThoughItReachesTheMark() {
    PeerState own = answer(list("ab"), false);

    var gate = new RestartGate("a", members("ab"), own, Map.of(), _ -> false, witnessed());

    assertThat(gate.awaited()).containsExactly("b");
  }

  @Test
  void aLeaverDoesNotVouchForAListOfTwo() {
    var change = List.of(new GroupMembers(9, members("ab"), members("abc")));
    PeerState own = PeerState.holding(TERM, LAST, LAST, list("abc"), change, -1, false, true);

    var gate = new RestartGate("a", members("ab"), own, Map.of("c", own), _ -> false, witnessed());

    assertThat(gate.awaited()).containsExactly("b");
  }

  /// Every log here reaches its mark.
  private static Optional<FenceRecord> witnessed() {
    var witness = new WitnessRecord(true, TERM, 1, TERM, 1, Optional.empty());
    return Optional.of(
        new FenceRecord(
            1, Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(witness)));
  }

  private static List<String> awaited(Map<String, PeerState> answers, boolean firstRun) {
    List<RaftMember> known = members("abcd");
    PeerState own = PeerState.withNothing(PeerState.Kind.BLANK, known);
    return new RestartGate(
            "a", known, own, answers, _ -> false, Optional.empty(), Map.of(), firstRun)
        .awaited();
  }

  private static PeerState switched(LogPosition reached, List<GroupMembers> changes) {
    return PeerState.holding(TERM, LAST, reached, list("abcd"), changes, -1, false, true);
  }

  private static RestartGate gate(Map<String, PeerState> answers, Optional<FenceRecord> record) {
    PeerState own = PeerState.withNothing(PeerState.Kind.ELSEWHERE, members("bc"));
    return new RestartGate("a", members("bc"), own, answers, _ -> false, record);
  }

  private static PeerState answer(GroupMembers members, boolean running) {
    return PeerState.holding(TERM, LAST, LAST, members, List.of(), -1, running);
  }

  private static GroupMembers list(String ids) {
    return new GroupMembers(5, members(ids), List.of());
  }

  private static List<RaftMember> members(String ids) {
    return ids.chars().mapToObj(id -> new RaftMember(Character.toString(id), "none:1")).toList();
  }
}
