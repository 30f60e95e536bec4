package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.ChangingDrops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.query.FilteredQuery;
import depot.query.QueryType;
import depot.search.Deadline;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/// What a final cut asks of the shards that have not changed during the search.
class ChangedShardsTest {
  private final ChangingDrops drops = new ChangingDrops(500);

  @Test
  void theyAreOnlyAuditedAndTheCountsInAnAreaAreStillExact() {
    var askedOfAll = new CopyOnWriteArrayList<QueryType>();
    var publisher =
        new PlanPublisher() {
          @Override
          public Optional<Instant> beginCut(InstantSource clock, Deadline timeout) {
            drops.save(1, Points.of(ChangingDrops.PLANE, 0.3, 0.3, 0.3, 0.9));
            drops.onQuery =
                (query, cut) -> {
                  if (cut.entryOf(0).isPresent() && query instanceof FilteredQuery<?> filtered) {
                    askedOfAll.add(filtered.inner().type());
                  }
                };
            return Optional.of(clock.instant());
          }

          @Override
          public Optional<Plan> publish(Plan plan) {
            return ALONE.publish(plan);
          }
        };
    var half = new Scope(List.of(), List.of(Polygon.rectangle(0, 0, 0.5, 0.5)), List.of());
    Question question = Question.of(10, 0.1).withThreads(1).withScope(half);

    Plan plan =
        Plans.issued(
            new Planner(drops, publisher, InstantSource.system(), 1)
                .answer(question, Deadline.after(0.1, drops.clock), null, _ -> {}));

    assertThat(drops.verified(plan).coverage().versionOf(1)).isEqualTo(2);
    assertThat(askedOfAll).containsOnly(QueryType.AUDIT);
  }
}
