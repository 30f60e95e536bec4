package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
  @Test
  void hedgesAddAboutATenthHoweverManyCallsAreSlow() {
    var budget = new HedgeBudget();
    int hedged = 0;
    for (int operation = 0; operation < 1_000; operation++) {
      budget.earn(100);
      hedged += budget.trySpend(100) ? 1 : 0;
    }

    assertThat(hedged).isBetween(99, 102);
  }
}
