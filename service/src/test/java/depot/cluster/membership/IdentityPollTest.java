package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.RpcEndpoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each letter is one seed, which is also a member of the catalog; the first is the node that
/// decides. `x` holds an earlier cluster and `y` a later one; a capital leads that catalog; `-` is
/// empty, `?` is silent and `!` is silent and declared lost.
class IdentityPollTest {
  private static final Map<Character, UUID> CLUSTERS =
      Map.of(
          'x', IdentityPoll.newIdentity(Instant.parse("2026-01-01T00:00:00Z")),
          'y', IdentityPoll.newIdentity(Instant.parse("2026-01-01T00:00:01Z")));

  @ParameterizedTest
  @CsvSource({
    // Founding, and ordinary starts.
    "---, draw",
    "--?, wait",
    "y, y",
    "yy?, y",
    "y-?, y",
    "yy???, y",
    "y??, wait",
    // One foreign disk, with the cluster running or not.
    "xYy, y",
    "yXx, x",
    "xyy, y",
    "yyx, y",
    "xxy, x",
    "xYyy?, y",
    // A single peer's claim does not cause a disk to be set aside.
    "yx?, wait",
    "xy?, wait",
    "xY?, wait",
    "yx-, wait",
    "xy-, wait",
    // Two foreign disks displace nothing.
    "yxx, wait",
    "yxxyy, y",
    "yxxy?, wait",
    "xxYyy, y",
    // An empty disk takes no identity that a silent node could contradict.
    "-yy, y",
    "-Yyyx, y",
    "-x?, wait",
    "-xy, wait",
    "-xx, x",
    "-xxy?, wait",
    "-xx??, wait",
    // A last surviving disk is followed once nobody is left to object.
    "--y, y",
    "-y!, y",
    "-yx!!, wait"
  })
  void decides(String disks, String expected) {
    assertThat(decide(disks)).isEqualTo(expected);
  }

  @Test
  void whoeverIsSilentOrEmptyAMinorityOfForeignDisksIsNeverFollowed() {
    for (int size : List.of(3, 5)) {
      for (String disks : words("xy-?", size)) {
        boolean minority = 2 * count(disks, 'x') < size;
        boolean survives = count(disks, 'y') + count(disks, '?') > 0;
        if (minority && survives && "y-".contains(disks.substring(0, 1))) {
          assertThat(decide(disks)).as(disks).isIn("y", "wait");
          String later = disks.replace('x', 'z').replace('y', 'x').replace('z', 'y');
          assertThat(decide(later)).as(later).isIn("x", "wait");
        }
      }
    }
  }

  /// One disk is from cluster `y`, which still runs on other machines under the same name and
  /// secret. Its map has led the node that decides to those machines.
  @ParameterizedTest
  @CsvSource({
    "xy?, wait",
    "xyx, x",
    "xyX, x",
    "yxx, wait",
    "yx?, wait",
    "yXx, x",
    "-yx, wait",
    "yy?, y",
    "y??, wait",
    "y-?, wait"
  })
  void aForeignDiskDoesNotLeadNodesIntoAClusterThatRunsElsewhere(String disks, String expected) {
    assertThat(decide(disks, "Yyy")).isEqualTo(expected);
  }

  /// The true cluster is `y`. One of its seeds is gone for good, and its catalog has moved on.
  @ParameterizedTest
  @CsvSource({"xy?, yyy, y", "xy?, Yyy, y", "x??, Yyy, wait", "xy?, y??, wait"})
  void aForeignDiskIsSetAsideAfterASeedWasReplaced(String seeds, String others, String expected) {
    assertThat(decide(seeds, others, true)).isEqualTo(expected);
  }

  /// The machines once belonged to the cluster that runs elsewhere, and its map still lists them.
  @ParameterizedTest
  @CsvSource({"yxy, Xxx, y", "yx?, Xxx, wait", "-xy, Xxx, wait", "xyx, Yyy, x", "xyx??, Yyy, wait"})
  void aFormerClusterThatStillListsANodeDoesNotTakeIt(
      String seeds, String others, String expected) {
    assertThat(decide(seeds, others, true)).isEqualTo(expected);
  }

  @Test
  void aMemberStartsWhileAllItsSeedsAreSilent() {
    assertThat(decide("y??", "Yyy", true)).isEqualTo("y");
  }

  /// The seeds were emptied together and founded `y`, and the first cluster has never had a leader
  /// since, or still has one.
  @ParameterizedTest
  @CsvSource({"x, Yyy", "x, yyy", "xxx, Yyy", "xXx, Yyy"})
  void aDiskIsNotSetAsideForAClusterThatHasNeverHeardOfItsNode(String members, String seeds) {
    IdentityPoll all = poll(members, seeds, false);
    List<BootstrapMessage> others = all.others();
    List<BootstrapMessage> newSeeds = others.subList(others.size() - 3, others.size());

    assertThat(new IdentityPoll(all.own(), others, newSeeds, List.of()).decide())
        .isInstanceOf(IdentityPoll.Wait.class);
  }

  /// The disk's cluster runs elsewhere, and still lists the node at this address.
  @ParameterizedTest
  @CsvSource({"y??, true", "y-?, true", "yy?, false", "y--, false", "y, false"})
  void aDiskThatHadOtherSeedsNeedsOneOfTheNewToConfirmIt(String seeds, boolean waits) {
    assertThat(poll(seeds, "Yyy", true).decideWithNewSeeds() instanceof IdentityPoll.Wait)
        .isEqualTo(waits);
  }

  /// The true cluster is `x`. The answers are those of one old disk beside two true ones.
  @Test
  void twoDisksOfALaterClusterDisplaceTheThird() {
    assertThat(decide("xyy")).isEqualTo("y");
  }

  /// The true cluster is `x`. The answers are those of one true disk beside two old ones.
  @Test
  void afterAPowerCutADiskOfALaterClusterWaitsForAnOperator() {
    assertThat(decide("yxx")).isEqualTo("wait");
  }

  /// A seed that is given by another name than it advertises is asked at both.
  @Test
  void aNodeThatAnswersTwiceIsOneHolder() {
    IdentityPoll once = poll("xy?", "Yyy", false);
    var others = new ArrayList<>(once.others());
    others.add(others.getFirst());

    var twice = new IdentityPoll(once.own(), others, once.seeds(), once.silentSeeds());

    assertThat(twice.decide()).isInstanceOf(IdentityPoll.Wait.class);
  }

  private static long count(String disks, char kind) {
    return disks.chars().filter(disk -> disk == kind).count();
  }

  private static List<String> words(String letters, int length) {
    return length == 0
        ? List.of("")
        : words(letters, length - 1).stream()
            .flatMap(word -> letters.chars().mapToObj(letter -> word + (char) letter))
            .toList();
  }

  private static String decide(String disks) {
    return decide(disks, "");
  }

  /// @param elsewhere nodes that are no seeds; if there are any, they are their cluster's catalog
  private static String decide(String seeds, String elsewhere) {
    return decide(seeds, elsewhere, false);
  }

  /// @param listedElsewhere whether that cluster's map has the node that decides, all the same
  private static String decide(String seeds, String elsewhere, boolean listedElsewhere) {
    return switch (poll(seeds, elsewhere, listedElsewhere).decide()) {
      case IdentityPoll.Join(UUID cluster) -> cluster.equals(CLUSTERS.get('x')) ? "x" : "y";
      case IdentityPoll.DrawIdentity() -> "draw";
      case IdentityPoll.Wait _ -> "wait";
    };
  }

  private static IdentityPoll poll(String seeds, String elsewhere, boolean listedElsewhere) {
    String disks = seeds + elsewhere;
    List<Member> nodes =
        IntStream.range(0, disks.length())
            .mapToObj(
                i -> new Member("n" + i, "h", 1 + i, 9, "m" + i, List.of(NodeRole.DATA), List.of()))
            .toList();
    List<RpcEndpoint> endpoints = nodes.stream().map(Member::endpoint).toList();
    List<String> lost =
        IntStream.range(0, disks.length())
            .filter(i -> disks.charAt(i) == '!')
            .mapToObj(i -> "n" + i)
            .toList();
    var answers = new ArrayList<BootstrapMessage>();
    var silent = new ArrayList<String>();
    for (int i = 0; i < disks.length(); i++) {
      char disk = disks.charAt(i);
      Optional<UUID> cluster = Optional.ofNullable(CLUSTERS.get(Character.toLowerCase(disk)));
      List<RpcEndpoint> catalog =
          !elsewhere.isEmpty()
                  && Character.toLowerCase(disk) == Character.toLowerCase(elsewhere.charAt(0))
              ? endpoints.subList(seeds.length(), disks.length())
              : endpoints.subList(0, seeds.length());
      if (disk == '?' || disk == '!') {
        silent.add(endpoints.get(i).address());
      } else {
        answers.add(
            new BootstrapMessage(
                nodes.get(i),
                Optional.empty(),
                cluster,
                cluster.map(_ ->
                    new BootstrapMessage.MapSummary(
                        1, 1, catalog, catalog.contains(endpoints.getFirst()) || listedElsewhere)),
                Character.isUpperCase(disk),
                cluster.isPresent() ? lost : List.of()));
      }
    }
    return new IdentityPoll(
        answers.getFirst(),
        answers.subList(1, answers.size()),
        answers.subList(0, answers.size() - elsewhere.length()),
        silent);
  }
}
