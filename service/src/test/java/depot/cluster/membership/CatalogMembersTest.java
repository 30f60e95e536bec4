package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogMembersTest {
  private static final List<String> FIVE = nodes("01234");

  @Test
  void aSilentMemberIsDroppedOnlyWhileFourRemain() {
    assertThat(catalog("aaaaa", FIVE, "01234").withoutOneOf(nodes("43"))).contains(nodes("0123"));
    assertThat(catalog("aaaaa", FIVE, "0123").withoutOneOf(nodes("3"))).isEmpty();
    assertThat(catalog("aaaaa", nodes("0123"), "0123").withoutOneOf(nodes("3"))).isEmpty();
    assertThat(catalog("aaaaa", FIVE, "012").withoutOneOf(nodes("2"))).isEmpty();
    assertThat(catalog("aaaaa", FIVE, "0123").withoutOneOf(nodes("23"))).isEmpty();
  }

  @Test
  void noMemberIsDroppedIfHalfAreSilentOrThreeRemain() {
    assertThat(catalog("aaaaa", FIVE, "01234").withoutOneOf(nodes("234"))).isEmpty();
    assertThat(catalog("aaaaa", nodes("012"), "0123").withoutOneOf(nodes("23"))).isEmpty();
    assertThat(catalog("aaaaa", nodes("012"), "012").withoutOneOf(nodes("2"))).isEmpty();
  }

  @Test
  void noDropLeavesAMajorityInOneZone() {
    assertThat(catalog("aabbc", FIVE, "01234").withoutOneOf(nodes("01"))).contains(nodes("1234"));
    assertThat(catalog("aabbc", FIVE, "1234").withoutOneOf(nodes("1"))).isEmpty();
    assertThat(catalog("aabbc", FIVE, "1234").withoutOneOf(nodes("2"))).isEmpty();
    assertThat(catalog("aabbc", nodes("134"), "0134").withoutOneOf(nodes("4"))).isEmpty();
    assertThat(catalog("aabbc", nodes("134"), "1234").withoutOneOf(nodes("2")))
        .contains(nodes("134"));
  }

  @Test
  void aDroppedMemberIsWantedAgainOnceItAnswers() {
    assertThat(catalog("aaaaa", FIVE, "012").wanted("n4"::equals)).isEqualTo(nodes("0124"));
  }

  @Test
  void aLeavingMemberStaysWhileTooFewWouldRemain() {
    CatalogMembers draining = catalog("aaaaa", nodes("1234"), "012");

    assertThat(draining.wanted(_ -> false)).containsExactlyInAnyOrderElementsOf(nodes("012"));
    assertThat(draining.wanted("n3"::equals)).containsExactlyInAnyOrderElementsOf(nodes("0123"));
    assertThat(draining.wanted(_ -> true)).isEqualTo(nodes("1234"));
  }

  /// @param zones a letter for each of five nodes
  private static CatalogMembers catalog(String zones, List<String> target, String members) {
    List<Member> nodes = IntStream.range(0, 5).mapToObj(i -> node(i, zones.charAt(i))).toList();
    CatalogMap map = TestClusterMaps.formed(nodes, 1);
    var assignment = new GroupAssignment(GroupId.CATALOG, FIVE, target, true, 1);
    return new CatalogMembers(map, assignment, nodes(members));
  }

  private static Member node(int number, char zone) {
    Member plain = TestClusterMaps.node(number, number);
    return new Member(
        plain.id(),
        plain.host(),
        plain.port(),
        plain.replicationPort(),
        plain.machine(),
        String.valueOf(zone),
        List.of(NodeRole.DATA),
        List.of(),
        plain.formatLevels());
  }

  private static List<String> nodes(String digits) {
    return digits.chars().mapToObj(digit -> "n" + (char) digit).toList();
  }
}
