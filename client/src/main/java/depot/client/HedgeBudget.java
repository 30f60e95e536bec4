package depot.client;

/// Limits hedged requests to a small share of the traffic, except while they help.
///
/// A hedge takes a token, and returns it if it is answered first. So the requests that wait for a
/// frozen node all move to others, a few at a time. In an overloaded cluster a hedge queues behind
/// the request that it repeats, and loses; the tokens then come back only as requests succeed.
final class HedgeBudget {
  private static final int FIRST_HEDGES = 32;

  /// A busy sender saves up this many: a zone that goes silences hundreds of leaders at once.
  private static final int MAX_HEDGES_IN_A_BURST = 1_024;

  private static final int SUCCESSES_PER_HEDGE = 20;
  private static final int MAX_CREDIT = MAX_HEDGES_IN_A_BURST * SUCCESSES_PER_HEDGE;

  private int credit = FIRST_HEDGES * SUCCESSES_PER_HEDGE;
  private long refusals;

  synchronized boolean tryTake() {
    if (credit < SUCCESSES_PER_HEDGE) {
      refusals++;
      return false;
    }
    credit -= SUCCESSES_PER_HEDGE;
    return true;
  }

  synchronized long refusals() {
    return refusals;
  }

  synchronized void noteSuccess() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  /// For a hedge that has won, or was not sent after all.
  synchronized void refund() {
    credit = Math.min(credit + SUCCESSES_PER_HEDGE, MAX_CREDIT);
  }
}
