package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Each refused pair breaks exactly one condition, so none can be dropped unnoticed.
class LogReportTest {
  private static final List<String> THREE = List.of("a", "b", "c");
  private static final LogReport A = report("a", 9, 9);
  private static final LogReport B = report("b", 9, 9);

  @Test
  void aReplicaThatHasAppliedBothLogsIsCurrent() {
    assertThat(A.isConfirmedBy(B)).isTrue();
    assertThat(A.isConfirmedBy(report("b", 7, 5))).isTrue();
    assertThat(ignoring(A, "c").isConfirmedBy(ignoring(B, "c"))).isTrue();
  }

  @Test
  void anEntryThatIsHeldButNotAppliedMayHaveBeenAcknowledged() {
    assertThat(A.isConfirmedBy(report("b", 10, 9))).isFalse();
    assertThat(report("a", 10, 9).isConfirmedBy(B)).isFalse();
  }

  @Test
  void aReplicaConfirmsNeitherItselfNorOneThatItIgnores() {
    assertThat(A.isConfirmedBy(A)).isFalse();
    assertRefusedBothWays(ignoring(A, "b"), B);
  }

  @Test
  void aProcessThatHasBeenReplacedConfirmsNothing() {
    var first = new ProcessStart(1, 10, List.of());
    ProcessStart second = new ProcessStart(1, 20, List.of()).after(first);

    assertRefusedBothWays(knowing("a", first), knowing("b", second));
    assertThat(knowing("a", second).isConfirmedBy(knowing("b", second))).isTrue();
    assertThat(knowing("a", second).isConfirmedBy(knowing("b", first))).isTrue();
    assertThat(knowing("a", second).isConfirmedBy(B)).isTrue();
  }

  private static LogReport knowing(String replica, ProcessStart ofA) {
    return new LogReport(
        replica,
        9,
        9,
        THREE,
        1,
        false,
        List.of(),
        Optional.of(Map.of("a", ofA)),
        Optional.empty(),
        Optional.empty());
  }

  @Test
  void aLogOfAnEarlierFoundingConfirmsNothing() {
    assertRefusedBothWays(inTerm("a", 2), inTerm("b", 1_000_001));
    assertThat(inTerm("a", 2).isConfirmedBy(inTerm("b", 2))).isTrue();
    assertThat(inTerm("a", 2).isConfirmedBy(B)).isTrue();
  }

  private static LogReport inTerm(String replica, long term) {
    return new LogReport(
        replica,
        9,
        9,
        THREE,
        1,
        false,
        List.of(),
        Optional.empty(),
        Optional.of(term),
        Optional.empty());
  }

  @Test
  void bothBelongToOneSettledListOfThree() {
    List<String> four = List.of("a", "b", "c", "d");
    assertRefusedBothWays(listing("a", four, 1, false), listing("b", four, 1, false));
    assertRefusedBothWays(A, report("newcomer", 9, 9));
    assertRefusedBothWays(A, listing("b", THREE, 1, true));
    assertRefusedBothWays(A, listing("b", THREE, 8, false));
    assertRefusedBothWays(A, listing("b", List.of("a", "b", "d"), 1, false));
    assertRefusedBothWays(listing("a", THREE, 10, false), listing("b", THREE, 10, false));
  }

  @Test
  void noPairOfRealReplicasConfirmsAStaleState(@TempDir Path root) throws IOException {
    try (var group = new TestGroup(root, 3, 3)) {
      for (int written = 1; written <= 20; written++) {
        group.write(1);
        var readings = group.nodes().stream().flatMap(node -> read(node).stream()).toList();
        for (Replica.Reading<Integer> reading : readings) {
          if (readings.stream().anyMatch(it -> reading.report().isConfirmedBy(it.report()))) {
            assertThat(reading.value()).isGreaterThanOrEqualTo(written);
          }
        }
      }
      Node a = group.node("a");
      eventually(() ->
          read(a)
              .flatMap(own ->
                  read(group.node("b")).filter(it -> own.report().isConfirmedBy(it.report())))
              .isPresent());
    }
  }

  private static Optional<Replica.Reading<Integer>> read(Node node) {
    return node.replica().readLocally(() -> Optional.of(node.machine.lines().size()));
  }

  private static void assertRefusedBothWays(LogReport one, LogReport other) {
    assertThat(one.isConfirmedBy(other)).isFalse();
    assertThat(other.isConfirmedBy(one)).isFalse();
  }

  private static LogReport report(String replica, long last, long applied) {
    return new LogReport(replica, last, applied, THREE, 1, false, List.of());
  }

  private static LogReport listing(
      String replica, List<String> members, long index, boolean joint) {
    return new LogReport(replica, 9, 9, members, index, joint, List.of());
  }

  private static LogReport ignoring(LogReport report, String peer) {
    return new LogReport(report.replica(), 9, 9, THREE, 1, false, List.of(peer));
  }
}
