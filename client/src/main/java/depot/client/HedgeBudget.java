package depot.client;

/// Limits hedged requests to a small share of the traffic, except while they help.
///
/// A hedge takes a token, and returns it if it is answered first. So the requests that wait for a
/// frozen node all move to others, a few at a time. In an overloaded cluster a hedge queues behind
/// the request that it repeats, and loses; the tokens then come back only as requests succeed.
///
/// Once such losers have used up half of the tokens, a hedge needs a longer wait. Otherwise a
/// cluster that is merely slow would leave none for the moment when a zone goes.
final class HedgeBudget {
  private static final int FIRST_HEDGES = 32;

  /// A busy sender saves up this many: a zone that goes silences hundreds of leaders at once.
  private static final int MAX_HEDGES_IN_A_BURST = 1_024;

  private static final int SUCCESSES_PER_HEDGE = 20;
  private static final int MAX_CREDIT = MAX_HEDGES_IN_A_BURST * SUCCESSES_PER_HEDGE;

  /// The wait for the last token, in usual delays. It is half of a small batch's timeout.
  private static final int MAX_DELAYS = 4;

  private int credit = FIRST_HEDGES * SUCCESSES_PER_HEDGE;

  /// What the credit would be if no hedge had lost.
  private int fullCredit = credit;

  private int underWay;
  private long refusals;

  /// If it succeeds, call [#noteEnd] later.
  ///
  /// @param delays how long the request has waited, in multiples of its usual delay
  synchronized boolean tryTake(double delays) {
    double left = (credit + underWay * SUCCESSES_PER_HEDGE) / (double) fullCredit;
    if (credit < SUCCESSES_PER_HEDGE
        || (left < 0.5 && delays < MAX_DELAYS - 2 * left * (MAX_DELAYS - 1))) {
      refusals++;
      return false;
    }
    credit -= SUCCESSES_PER_HEDGE;
    underWay++;
    return true;
  }

  synchronized void noteEnd() {
    underWay--;
  }

  synchronized long refusals() {
    return refusals;
  }

  synchronized void noteSuccess() {
    credit = Math.min(credit + 1, MAX_CREDIT);
    fullCredit = Math.min(fullCredit + 1, MAX_CREDIT);
  }

  /// For a hedge that has won, or was not sent after all.
  synchronized void refund() {
    credit = Math.min(credit + SUCCESSES_PER_HEDGE, MAX_CREDIT);
  }
}
