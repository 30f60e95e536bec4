package depot.cli.plans;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.SamplePlans;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanFreshnessCheckTest {
  private static final Plan PLAN = SamplePlans.at(null, 1);
  private static final Plan ARCHIVED = withOpenLoad("ab".repeat(16), 1);

  @Test
  void theAliasOfAnOpenLoadIsNoDifference() {
    assertThat(PlanFreshnessCheck.differences(withOpenLoad("~1f", 1), ARCHIVED)).isEmpty();
  }

  @Test
  void anotherIdOrOtherRowsAre() {
    assertThat(PlanFreshnessCheck.differences(withOpenLoad("monday", 1), ARCHIVED))
        .containsExactly("openLoads");
    assertThat(PlanFreshnessCheck.differences(withOpenLoad("~1f", 2), ARCHIVED))
        .containsExactly("openLoads");
  }

  private static Plan withOpenLoad(String id, long savedRows) {
    return PLAN.toBuilder()
        .coverage(PLAN.coverage().withOpenLoads(List.of(new OpenLoad(0, id, 3, savedRows))))
        .build();
  }
}
