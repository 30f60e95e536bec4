package depot.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.AdaptiveTimeout;
import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.transport.ReplicationMethod.TakeoverAnswer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;

class TakeoverTest {
  private static final GroupMembers THREE = members("a", "b", "c");
  private static final Duration USUAL = Duration.ofSeconds(1);

  private long nowNanos;
  private final AdaptiveTimeout adaptiveTimeout = new AdaptiveTimeout(() -> nowNanos);
  private final LeaderContact contact = new LeaderContact(adaptiveTimeout, () -> nowNanos);

  @Test
  void onlyTheBestPlacedOfAMajorityStands() {
    assertThat(standing(THREE, Map.of("b", misses(5), "c", misses(5)))).containsExactly("b");
    assertThat(standing(THREE, Map.of("b", misses(5), "c", misses(6)))).containsExactly("c");
    assertThat(
            standing(
                members("a", "b", "c", "d", "e"),
                Map.of("b", misses(4), "c", misses(5), "e", misses(5))))
        .containsExactly("c");
  }

  @Test
  void aMinorityDisturbsNoLeader() {
    var hears = new TakeoverAnswer(2, false, new LogPosition(2, 4));
    var inLaterTerm = new TakeoverAnswer(3, false, new LogPosition(2, 4));
    assertThat(standing(THREE, Map.of("b", misses(5)))).isEmpty();
    assertThat(standing(THREE, Map.of("b", misses(5), "c", hears))).isEmpty();
    assertThat(standing(THREE, Map.of("b", misses(5), "c", inLaterTerm))).isEmpty();
    assertThat(standing(members("a", "b", "c", "d", "e"), Map.of("b", misses(5), "c", misses(5))))
        .isEmpty();
  }

  @Test
  void anOverloadedLeaderIsNotExpectedToSendTheFasterHeartbeats() {
    var sent = List.of(new GroupHeartbeat(RaftGroupId.emptyGroupId(), 1, 0));
    byte[] overloaded = GroupHeartbeat.encode(sent, true);
    assertThat(GroupHeartbeat.decode(overloaded)).isEqualTo(sent);

    contact.noteHeartbeat(1, GroupHeartbeat.isFromOverloadedNode(overloaded));
    contact.note(1, true);
    assertThat(contact.overdue(1)).contains(Duration.ofMillis(-400));
    contact.noteHeartbeat(
        1, GroupHeartbeat.isFromOverloadedNode(GroupHeartbeat.encode(sent, false)));
    assertThat(contact.overdue(1)).contains(Duration.ofMillis(-100));

    contact.noteHeartbeat(1, true);
    contact.note(2, true);
    assertThat(contact.overdue(2)).contains(Duration.ofMillis(-100));
  }

  @Test
  void heartbeatsAreExpectedOftenOnlyAfterEntries() {
    contact.note(1, false);
    assertThat(contact.overdue(1)).contains(Duration.ofMillis(-400));
    contact.note(1, true);
    assertThat(contact.overdue(1)).contains(Duration.ofMillis(-100));
    assertThat(contact.overdue(2)).isEmpty();

    nowNanos += Duration.ofMinutes(1).toNanos();
    contact.note(1, false);
    assertThat(contact.overdue(1)).contains(Duration.ofMillis(-400));
  }

  @Test
  void needlessTakeoversLengthenTheWaitForTheNext() {
    contact.note(1, true);
    for (long term = 2; term <= 4; term++) {
      nowNanos += Duration.ofMillis(450).toNanos();
      contact.note(term, true);
      nowNanos += Duration.ofMillis(100).toNanos();
      contact.note(term - 1, false);
      contact.note(term, true);
    }
    assertThat(adaptiveTimeout.stretchForFailover(USUAL)).isEqualTo(Duration.ofMillis(1_875));
  }

  private static List<String> standing(GroupMembers members, Map<String, TakeoverAnswer> answers) {
    return answers.keySet().stream().filter(id -> Takeover.isAgreed(id, members, answers)).toList();
  }

  private static TakeoverAnswer misses(long lastIndex) {
    return new TakeoverAnswer(2, true, new LogPosition(2, lastIndex));
  }

  private static GroupMembers members(String... ids) {
    return GroupMembers.of(Stream.of(ids).map(id -> new RaftMember(id, "nowhere:1")).toList());
  }
}
