package depot.lab.splits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// `lab/run split-model` is the long form.
class SplitModelTest {
  private static final int SEEDS = 5_000;

  @ParameterizedTest
  @EnumSource
  void noScheduleBreaksAPromise(SplitScenario scenario) {
    ScheduleSearch.Result result = SplitModelCommand.search(scenario, Optional.empty(), SEEDS);

    assertThat(result.violation()).isEmpty();
    assertThat(result.states()).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @EnumSource
  void everyHoleIsFound(Hole hole) {
    record Expected(SplitScenario scenario, String violation) {}
    Expected expected =
        switch (hole) {
          case SEAL_BEFORE_THE_CHILDREN_OPEN ->
              new Expected(SplitScenario.IDS, "a sealed shard is a leaf");
          case CUT_IGNORES_LINEAGES ->
              new Expected(SplitScenario.LOST_SEAL, "a batch counts twice");
          case ANY_REPLICA_SAYS_HERE ->
              new Expected(
                  SplitScenario.LOST_SEAL,
                  "a batch that was sent after every loss is acknowledged, and saved nowhere");
          case UNSEALED_REPLICA_SAYS_NOT_HERE ->
              new Expected(SplitScenario.IDS, "an id has two receipts");
          case CUT_BY_AN_OLD_MAP -> new Expected(SplitScenario.PLANS, "a batch is omitted");
          case FLOORS_OF_LISTED_SHARDS_ONLY ->
              new Expected(SplitScenario.TWO_PLANS, "a partition's version falls");
          case EVERY_SPLIT_FORCES_NEW_PINS ->
              new Expected(SplitScenario.PLANS, "a split makes a cut pin again");
          case REPEAT_FOLLOWS_A_LATER_SEAL, ERASURE_OVERTAKES_A_WALK, ERASURE_AT_ANY_REVISION ->
              new Expected(SplitScenario.ERASURES, "an erasure takes a later drop");
          case ERASURE_ONLY_IN_SHARD_0 ->
              new Expected(SplitScenario.ERASURES, "an erased drop stays");
          case ERASURE_TRUSTS_A_LOST_SEAL ->
              new Expected(SplitScenario.ERASURE_AND_A_LOST_SEAL, "an erased drop stays");
          case CUT_HAS_HALF_AN_ERASURE, RESTORE_LEAVES_AN_ERASURE_UNFINISHED ->
              new Expected(SplitScenario.ERASURE_AND_A_BACKUP, "an erasure takes a later drop");
          case FENCE_ONLY_IN_SHARD_0 ->
              new Expected(SplitScenario.RETRACTION, "a fenced batch is new");
          case LOOKUP_IGNORES_FENCES ->
              new Expected(SplitScenario.RETRACTION, "a fenced batch is new");
          case SEALED_SHARD_SAYS_NEVER_SAVED ->
              new Expected(SplitScenario.RETRACTION, "a retracted batch stays");
          case RESTORE_OPENS_ONLY_STORED_SHARDS ->
              new Expected(SplitScenario.BACKUP, "a sealed shard is a leaf");
          case REMOVAL_REPLACES_ONE_STORED_SHARD ->
              new Expected(SplitScenario.BACKUP, "a backup has a batch twice");
          case RESTORE_TRUSTS_A_COMPLETE_LOAD ->
              new Expected(SplitScenario.BACKUP, "an acknowledged batch is lost");
          case SERVED_DURING_A_RESTORE ->
              new Expected(SplitScenario.BACKUP, "an acknowledged batch is lost");
          case SHARDS_ARE_NAMED_BY_THEIR_GROUPS ->
              new Expected(SplitScenario.EVERYTHING, "the partition stays missing");
          case A_START_SEALS_IN_PLACE_OF_LINEAGES ->
              new Expected(SplitScenario.LOST_SEAL, "a batch counts twice");
          case WRITE_IGNORES_LINEAGES ->
              new Expected(SplitScenario.LOST_SEAL, "a batch counts twice");
          case ACCEPTANCE_AT_ANY_VERSION ->
              new Expected(SplitScenario.LOST_SEAL, "a batch counts twice");
          case CUT_OUTLIVES_AN_ACCEPTANCE ->
              new Expected(SplitScenario.TWO_LOSSES, "a batch is omitted");
          case ANCESTOR_REFUSES_A_FENCED_BATCH ->
              new Expected(SplitScenario.CLOSING, "a saved batch is refused");
          case CUT_TRUSTS_A_SEALED_LEAF ->
              new Expected(SplitScenario.LOST_SPLIT, "a batch is omitted");
          case SEAL_NAMES_NO_SPLIT -> new Expected(SplitScenario.LOST_SPLIT, "a batch is omitted");
        };

    assertThat(violation(expected.scenario(), hole)).contains(expected.violation());
  }

  @Test
  void lineagesAlsoKeepABackupFromPinningAParentBeforeItsSeal() {
    assertThat(violation(SplitScenario.BACKUP, Hole.CUT_IGNORES_LINEAGES))
        .contains("an id has two receipts");
  }

  @Test
  void anExpiryNeedsTheCatalogsTreeAndItsMonthMustTravelWithLookups() {
    assertThat(violation(SplitScenario.EXPIRY_AND_A_LOST_SEAL, Hole.ERASURE_TRUSTS_A_LOST_SEAL))
        .contains("an expired drop stays");
    assertThat(violation(SplitScenario.EXPIRY, Hole.LOOKUP_IGNORES_FENCES))
        .contains("an expired drop stays");
  }

  private static String violation(SplitScenario scenario, Hole hole) {
    return SplitModelCommand.search(scenario, Optional.of(hole), SEEDS).violation().orElse("holds");
  }
}
