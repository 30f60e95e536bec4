package depot.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.ChangingDrops;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Plans that start from the draft of a background search. Every one is verified.
class PreparedDraftTest {
  private static final Question BRIEF = Question.of(12, 0.01).withThreads(1);

  private final ChangingDrops drops = new ChangingDrops(1_500);
  private Optional<SearchDraft> latest = Optional.empty();

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01})
  void aBriefPlanIsAsGoodAsTheSearchAndCountsMovesFromThePublishedPlan(double seconds) {
    Plan published = plan(BRIEF.withSeconds(0), null, Optional.empty());
    Plan searched = plan(BRIEF.withSeconds(0.3), published, Optional.empty());

    Plan brief = plan(BRIEF.withSeconds(seconds), published, latest);

    assertThat(brief.factor())
        .isLessThanOrEqualTo(searched.factor())
        .isLessThan(plan(BRIEF.withSeconds(seconds), published, Optional.empty()).factor());
    Plan.Movement movement = requireNonNull(brief.movement());
    assertThat(movement.fromPlan()).isEqualTo(published.id());
    assertThat(movement.moved()).isPositive();
  }

  @Test
  void aLimitOnMovesCountsFromThePublishedPlanOverAllRounds() {
    Question limited = BRIEF.withSeconds(0.05).withMaxMoved(2);
    Plan published = plan(BRIEF.withSeconds(0), null, Optional.empty());
    for (int round = 0; round < 4; round++) {
      assertThat(requireNonNull(plan(limited, published, latest).movement()).moved())
          .isLessThanOrEqualTo(2);
    }
  }

  @Test
  void itsBoundDoesNotOutliveARemoval() {
    Plan searched = plan(BRIEF.withSeconds(0.3), null, Optional.empty());
    drops.partitions().forEach(partition -> drops.remove(partition, drop -> drop[1] > 0.4));

    assertThat(plan(BRIEF, null, latest).lowerBound()).isLessThan(0.8 * searched.lowerBound());
  }

  @Test
  void aPlaceThatIsNewSinceGetsASite() {
    Plan searched = plan(BRIEF.withSeconds(0.3), null, Optional.empty());
    drops.save(0, Points.of(ChangingDrops.PLANE, 9, 9));

    assertThat(plan(BRIEF, null, latest).radius()).isLessThan(1.6 * searched.radius());
  }

  private Plan plan(Question question, @Nullable Plan earlier, Optional<SearchDraft> prepared) {
    var drafts =
        new DraftHandover() {
          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.empty();
          }

          @Override
          public void offer(SearchDraft draft) {
            latest = Optional.of(draft);
          }
        };
    return drops.verified(
        Plans.issued(
            new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
                .answer(
                    question,
                    Deadline.after(question.seconds(), drops.clock),
                    earlier,
                    _ -> {},
                    drafts.withPrepared(prepared))));
  }
}
