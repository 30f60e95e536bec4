package depot.bound;

import depot.search.Deadline;

/// Raises the bound in stages, each several times as long as the last and ending in a proof.
///
/// A stage first lets the [Programme] *grow*, and steers the radius until the total weight exceeds
/// k by what it is expected to lose. Then the weights *settle*: the radius and the rows stay fixed
/// and the pace falls, so that the overloaded balls are found faster than new ones arise. Last,
/// whatever overload is left is *shaved* off. If more than k remains, that is a certificate.
final class Ascent {
  private static final double STAGE_RATIO = 6;

  /// A stage that grew for less than one part in so many of all the time is a scrap.
  private static final double SCRAP = 8;

  private static final double SHORTEST_STAGE_SECONDS = 0.35;

  /// The part of a stage for growing, and of the rest for settling before the first proof.
  private static final double GROWING = 0.62;

  private static final double SETTLING = 0.7;

  /// Small inputs are done long before their time is up, and go on to the next stage.
  private static final int MOST_GROWING_ROUNDS = 100;

  private static final int MOST_SETTLING_ROUNDS = 30;
  private static final int MOST_STAGES = 100;
  private static final int MOST_PROOFS = 8;

  /// Settling ends at this part of the growing pace.
  private static final double CALMEST = 0.03;

  /// A warm start begins at this part of the pace, and doubles it in each round.
  private static final double WARM_PACE = 1.0 / 16;

  /// The most that is held back for the last shave, as a part of k.
  private static final double MOST_RESERVE = 0.003;

  /// With this part of k at risk, the total weight says nothing about the radius. It is steered by
  /// all the same after a number of rounds.
  private static final double WILD = 0.08;

  private static final int WILD_ROUNDS = 8;

  /// Settling stops with time left for so many proofs.
  private static final double PROOFS_AFTER_SETTLING = 2.6;

  /// Growing may run over by a part while it waits for a surplus.
  private static final double OVERTIME = 1.15;

  /// A total this little above k may be no more than the programme's inaccuracy.
  private static final double NOISE = 0.003;

  private final int k;
  private final Programme programme;
  private final Tactics tactics;
  private final Steering steering;
  private final Ledger ledger;
  private final Overtime overtime;
  private final Deadline deadline;
  private double pace;
  private double reserve;

  /// Whether the latest stage had all its rounds. If time cut it short, a failed proof says nothing
  /// about the radius.
  private boolean grewFully;

  Ascent(
      int k,
      Programme programme,
      Tactics tactics,
      Steering steering,
      Ledger ledger,
      Overtime overtime) {
    this.k = k;
    this.programme = programme;
    this.tactics = tactics;
    this.steering = steering;
    this.ledger = ledger;
    this.overtime = overtime;
    this.deadline = overtime.due();
    this.pace = tactics.pace();
    this.reserve = MOST_RESERVE / 2 * k;
  }

  /// @param warm whether the programme holds weights that are worth keeping
  void run(boolean warm) {
    double shortest = SHORTEST_STAGE_SECONDS;
    if (warm) {
      shortest = Math.max(shortest, tactics.resume(steering.radius()));
      pace *= WARM_PACE;
    }
    for (int done = 0; done < MOST_STAGES && !ledger.closed() && !deadline.passed(); done++) {
      Deadline stage = nextStage(shortest);
      shortest = (STAGE_RATIO - 1) * stage.secondsLeft();
      int rows = programme.rows().size();
      tactics.beginStage(stage.secondsLeft(), steering.radius());
      if (programme.rows().size() > 1.2 * rows) {
        steering.loosen();
      }
      Inspection last = grow(stage);
      // The scrap of time after the last stage is not worth being late for.
      overtime.grant(stage.secondsElapsed() > deadline.secondsElapsed() / SCRAP);
      settle(stage.fromNow(stage.secondsLeft()), last.proofSeconds());
      boolean proved = prove(stage);
      overtime.grant(false);
      if (!proved && grewFully && stage.fraction() < GROWING) {
        steering.retreat(tactics.inflation());
      } else {
        steering.advance();
      }
    }
  }

  /// The first of as many stages as fit, the last of which ends at the deadline.
  private Deadline nextStage(double shortest) {
    double left = deadline.secondsLeft();
    double stages =
        1 + Math.floor(Math.max(0, StrictMath.log(left / shortest) / StrictMath.log(STAGE_RATIO)));
    return deadline.fromNow(left * (STAGE_RATIO - 1) / (StrictMath.pow(STAGE_RATIO, stages) - 1));
  }

  private Inspection grow(Deadline stage) {
    double risk = 0;
    for (int round = 0; ; round++) {
      double before = programme.rows().total();
      Inspection found = tactics.grow(steering.radius(), pace);
      pace = Math.min(tactics.pace(), 2 * pace);
      risk = round == 0 ? found.risk() : Math.min(1.5 * found.risk(), (risk + found.risk()) / 2);
      // A sudden gain is an illusion: balls have lost rows, and no inspection has seen it yet.
      double ratio =
          Math.min(before + found.risk() / 2, programme.rows().total())
              / (k + NOISE + reserve + Math.min(risk, WILD * k));
      if (round >= 3 && lateness(stage, round, found) > (ratio > 1 ? 1 : OVERTIME)) {
        grewFully = round >= MOST_GROWING_ROUNDS;
        return found;
      }
      if (found.risk() < WILD * k || round > WILD_ROUNDS) {
        steering.steer(ratio, tactics.inflation());
      }
    }
  }

  /// Reaches 1 when it is time to stop growing.
  private double lateness(Deadline stage, int round, Inspection found) {
    return Math.max(
        Math.max(stage.fraction() / GROWING, (double) round / MOST_GROWING_ROUNDS),
        tactics.proofsAfterGrowing() * found.proofSeconds() / stage.secondsLeft());
  }

  private void settle(Deadline span, double proofSeconds) {
    for (int round = 0; programme.rows().total() > k; round++) {
      double progress = Math.max(span.fraction() / SETTLING, (double) round / MOST_SETTLING_ROUNDS);
      if (progress >= 1 || span.secondsLeft() < PROOFS_AFTER_SETTLING * proofSeconds) {
        return;
      }
      Inspection found = tactics.inspect(steering.radius(), progress);
      programme.advance(found.balls(), steering.radius(), pace * StrictMath.pow(CALMEST, progress));
      proofSeconds = found.proofSeconds();
    }
  }

  /// A proof that falls short has found every overloaded ball, so the next one loses far less.
  private boolean prove(Deadline stage) {
    double radius = steering.radius();
    tactics.makeUpWeight();
    for (int proof = 0; proof < MOST_PROOFS && programme.rows().total() > k; proof++) {
      Shaved shaved = tactics.shave(radius);
      reserve = Math.min(MOST_RESERVE * k, programme.rows().total() - shaved.rows().total());
      if (shaved.rows().total() > k) {
        ledger.offer(programme.drops(), shaved.rows(), radius / tactics.inflation());
        return true;
      }
      if (stage.passed() && proof >= 2) {
        return false;
      }
      programme.advance(shaved.balls(), radius, pace * CALMEST);
    }
    return false;
  }
}
