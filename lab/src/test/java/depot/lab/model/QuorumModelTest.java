package depot.lab.model;

import static org.assertj.core.api.Assertions.assertThat;

import depot.lab.model.ModelStep.Action;
import depot.lab.model.Outages.Outage;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// `lab/run restart-model THREE_DISKS` is the long form. [GroupModelTest] replays the schedule of
/// each weakening.
class QuorumModelTest {
  private static final int RUNS = 2000;
  private static final int RUNS_TO_FIND_A_VIOLATION = 1000;

  @Test
  void noRandomScheduleBreaksTheProtocol() {
    GroupModelTest.assertNoViolation(Weakening.THREE_DISKS, RUNS);
  }

  @Test
  void twoFaultyDisksLoseNothingSilentlyWhileTheCatalogAndEveryMemberAnswer() {
    GroupModelTest.assertNoViolation(Weakening.TWO_FAULTY_DISKS, RUNS);
  }

  @Test
  void theSearchCanFindAViolation() {
    assertThat(LongStream.range(0, RUNS_TO_FIND_A_VIOLATION))
        .anyMatch(
            seed -> Counterexample.search(Weakening.START_IGNORES_THE_MARK, seed).isPresent());
  }

  /// The premise of `journal/decisions/two-machines-alone.md`. If the nodes that took part are then
  /// away or have forgotten, the rest cannot tell this run from one in which nothing was sent.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TWO_COMMIT_AND_NO_SURVIVOR_VOUCHES | WITNESSED_THREE     | WRITE A, APPEND A B, COMMIT A
          ANY_NODE_WITNESSES                 | WITNESSED_SPARES    | WRITE A, APPEND A B, COMMIT A D
          THREE_DISKS                        | CATALOG_OF_THREE    | WRITE A, APPEND A B, COMMIT A
          THREE_DISKS                        | WITNESSED_C_OMITTED | WRITE A, APPEND A B, COMMIT A
          THREE_DISKS                        | BEFORE_THE_SWITCH   | ASK_PEER D A, ASK_PEER D B, END_WAIT D, ADD_OR_REMOVE A D, WRITE A, APPEND A B, APPEND A D, COMMIT A
          """)
  void aCommitWithoutThemLeavesNoTraceOnTheThirdMemberOrTheWitness(
      Weakening protocol, ModelScenario scenario, String steps) {
    QuorumModel model = scenario.beginQuorumModel(protocol);
    ModelLog acknowledged = model.acknowledged();
    QuorumNode.Disk third = model.node(NodeName.C).disk();
    QuorumRecord witness = model.registry.record();

    assertThat(ModelStep.parse(steps)).allMatch(model::take);

    assertThat(model.acknowledged().commands).isGreaterThan(acknowledged.commands);
    assertThat(model.node(NodeName.C).disk()).isEqualTo(third);
    assertThat(model.registry.record()).isEqualTo(witness);
  }

  @Test
  void noLeaderOfThisReleaseCommitsSoBesideAWitness() {
    QuorumModel model =
        ModelScenario.WITNESSED_C_OMITTED.beginQuorumModel(Weakening.TWO_FAULTY_DISKS);
    ModelLog acknowledged = model.acknowledged();

    ModelStep.parse("WRITE A, APPEND A B, COMMIT A").forEach(model::take);
    assertThat(model.acknowledged()).isEqualTo(acknowledged);

    ModelStep.parse("ASK_WITNESS A").forEach(model::take);
    assertThat(model.acknowledged().commands).isGreaterThan(acknowledged.commands);
  }

  /// With no witness, A and B save a batch while C is down, and are both put back. The three disks
  /// are then those of a mere power cut, whether or not they were allowed to admit a newcomer.
  @ParameterizedTest
  @ValueSource(
      strings = {"", "ASK_CATALOG D, ASK_PEER D A, ASK_PEER D B, END_WAIT D, ADD_OR_REMOVE A D"})
  void toRefuseANewcomerPreventsNoSilentLoss(String admission) {
    QuorumModel model =
        ModelScenario.BEFORE_THE_SWITCH.beginQuorumModel(Weakening.TWO_FAULTY_DISKS);
    List<QuorumNode> members = model.nodes.subList(0, 3);
    List<QuorumNode.Disk> before = members.stream().map(QuorumNode::disk).toList();
    String steps =
        "BACK_UP A, BACK_UP B, %s, WRITE A, APPEND A B, %s, COMMIT A, CRASH_TO_OLD_DISK A, CRASH_TO_OLD_DISK B"
            .formatted(admission, admission.isEmpty() ? "" : "APPEND A D");

    assertThat(ModelStep.parse(steps)).allMatch(model::take);

    assertThat(members).map(QuorumNode::disk).isEqualTo(before);
    assertThat(members).noneMatch(it -> it.log.contains(model.acknowledged()));
  }

  /// The table of `journal/decisions/three-disks.md`, for every choice of victims and disks. To a
  /// partition the catalog is always up, so a cluster outlives only what both of them do.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITNESSED_SPARES | POWER_CUT_DURING_A_LONG_ABSENCE
          WITNESSED_THREE  | POWER_CUT_DURING_A_LONG_ABSENCE TWO_DEATHS_IN_TURN TWO_DEATHS_AT_ONCE ZONE_AND_THEN_A_RESTART
          CATALOG_OF_FIVE  | none
          CATALOG_OF_FOUR  | TWO_DEATHS_IN_TURN TWO_DEATHS_AT_ONCE ZONE_AND_THEN_A_RESTART
          CATALOG_OF_THREE | all but a return
          """)
  void aGroupWaitsAfterTheseOutagesAndOutlivesTheOthers(ModelScenario scenario, String waits) {
    Weakening protocol = Weakening.THREE_DISKS;
    Set<NodeName> members = scenario.beginQuorumModel(protocol).acknowledged().members;
    for (Outage outage : Outage.values()) {
      for (NodeName first : members) {
        for (NodeName second : members.stream().filter(it -> it != first).toList()) {
          for (Action restart :
              List.of(Action.CRASH, Action.CRASH_TO_OLD_DISK, Action.CRASH_TO_EMPTY_DISK)) {
            QuorumModel model = scenario.beginQuorumModel(protocol);
            assertThat(
                    new Outages(model)
                        .outlives(outage, model.node(first), model.node(second), restart))
                .as("%s of %s and %s, with %s", outage, first, second, restart)
                .isEqualTo(
                    waits.equals("all but a return")
                        ? outage == Outage.RETURN_AND_THEN_A_DEATH
                        : !List.of(waits.split(" ")).contains(outage.name()));
          }
        }
      }
    }
  }
}
