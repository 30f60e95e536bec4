package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.plan.Goal;
import depot.plan.Question;
import depot.plan.ShorterTrips;
import depot.plan.Siting;
import depot.planner.Swappable.Trial;
import depot.search.Deadline;
import depot.spatial.Rounding;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Follows an engine's search with what a question asks beyond its goal, whatever its rules: a
/// limit on moves, steady sites and shorter trips. These only narrow the choice, so the engine's
/// bound stays true. See journal/decisions/mixed-rules.md.
final class SiteSwaps {
  /// The shares of the search's time that this takes for what was asked, and for fewer sites alone.
  private static final double ASKED_TIME_SHARE = 0.55;

  private static final double UNASKED_TIME_SHARE = 0.35;

  /// Of that, where the goal and the trips both need some.
  private static final double GOAL_TIME_SHARE = 0.5;

  private static final double NUDGING_TIME_SHARE = 0.6;
  private static final double REPAIR_SECONDS = 0.7;

  /// Swaps among so few places find fewer sites than an engine does.
  private static final int MAX_LISTED_PLACES = 20_000;

  /// Sites that users have seen stay unless the radius falls to this share.
  private static final double WARM_GAIN = 0.99;

  /// Leaves room for rounding the radius up.
  private static final double ROUNDING = 1 - 1e-6;

  private final SearchContext context;
  private final Model model;
  private final Swappable engine;
  private final BestSoFar best;

  /// What it last gave the engine, and for which cut.
  private @Nullable Points kept;

  private Coverage keptOn = Coverage.NONE;

  SiteSwaps(SearchContext context, Swappable engine) {
    this.context = context;
    this.model = context.model();
    this.engine = engine;
    this.best = context.best();
  }

  /// How much of the search's time [#run] should get.
  double timeShare(Cut cut) {
    if (context.question().limitsMoves() || model.trips().isPresent() || keepsSteady()) {
      return ASKED_TIME_SHARE;
    }
    return lowersCount(cut) ? UNASKED_TIME_SHARE : 0;
  }

  private boolean keepsSteady() {
    return model.goal() instanceof Goal.MinSites && !context.origin().seen().isEmpty();
  }

  private boolean lowersCount(Cut cut) {
    return model.goal() instanceof Goal.MinSites
        && model.roads().isEmpty()
        && context.space().axes() == 2
        && switch (model.siting()) {
          case Siting.Anywhere _ -> false;
          case Siting.AtDrops _ -> cut.inArea().drops() <= MAX_LISTED_PLACES;
          case Siting.Among among -> among.candidates().size() <= MAX_LISTED_PLACES;
        };
  }

  /// Works on the engine's best sites, until a deadline at most.
  void run(Cut cut, Deadline end) {
    boolean spendsLeftOver =
        model.cover().isPresent()
            && model.capacity().isEmpty()
            && model.goal() instanceof Goal.MinRadius
            && context.origin().seen().isEmpty()
            && model.factor() == 1
            && best.isGoodEnough();
    boolean hasWork =
        context.question().limitsMoves()
            || model.trips().isPresent()
            || keepsSteady()
            || (lowersCount(cut) && !best.isGoodEnough());
    if ((!hasWork && !spendsLeftOver) || end.passed()) {
      return;
    }
    Deadline own =
        hasWork
            ? end
            : end.fromNow(Math.min(end.secondsLeft(), TripShortening.MAX_LEFT_OVER_SECONDS));
    new Attempt(cut, own).run(own, model.trips().isPresent() || spendsLeftOver);
    context.timer().charge("search");
  }

  /// Says whether it has given the engine other sites for a final cut, since those that were
  /// audited there break the limit on moves, or have had no search that kept them steady.
  boolean repairs(SiteEvaluation audited, Cut cut) {
    if (!context.question().limitsMoves() && !keepsSteady()) {
      return false;
    }
    if (kept != null && cut.descendsFrom(keptOn) && keepsLimit(audited, cut)) {
      return false;
    }
    Points before = best.sites();
    Deadline end = context.deadline().fromNow(REPAIR_SECONDS);
    new Attempt(cut, end).run(end, false);
    return !best.sites().equals(before);
  }

  private boolean keepsLimit(SiteEvaluation audited, Cut cut) {
    if (!context.question().limitsMoves()) {
      return true;
    }
    SeenSites seen = SeenSites.of(context, engine, cut, audited.radius());
    int closedBefore = kept == null ? 0 : seen.closed(kept, audited.radius());
    return seen.moved(audited.sites(), audited.radius()) <= seen.maxMoved()
        && seen.closed(best.sites(), audited.radius()) <= Math.max(seen.maxMoved(), closedBefore);
  }

  /// @throws UnanswerableException unless a final audit keeps the limit on moves and the guarantee
  void requireKept(SiteEvaluation audited, Cut cut) {
    if (!context.question().limitsMoves()) {
      return;
    }
    int limit = context.question().maxMoved();
    if (!keepsLimit(audited, cut)) {
      throw new UnanswerableException(
          "no plan was found that moves at most %s sites and serves enough%s; allow more moves"
              .formatted(limit, model.goal() instanceof Goal.MinSites ? " within the radius" : ""));
    }
    if (model.goal() instanceof Goal.MinRadius
        && model.isGuaranteed()
        && Rounding.factorUp(audited.radius(), audited.certificate().lowerBound())
            > model.guaranteedFactor()) {
      throw new UnanswerableException(MoveLimit.breaksGuarantee(limit, model.guaranteedFactor()));
    }
  }

  /// The work on one cut.
  private final class Attempt {
    private final Cut cut;
    private final SeenSites seen;

    /// The homes, as the engine has nudged them.
    private final Points first;

    private final Optional<SwapRounds> rounds;
    private @Nullable Trial chosen;

    Attempt(Cut cut, Deadline end) {
      this.cut = cut;
      SeenSites given = SeenSites.of(context, engine, cut, best.radius());
      if (model.goal() instanceof Goal.MinSites goal && !given.homes().isEmpty()) {
        Points nudged =
            engine.nudged(
                given.homes(),
                given.maxShift(goal.radius()),
                cut,
                context.scheduler(NUDGING_TIME_SHARE * end.secondsLeft()));
        this.seen = given.shiftedTo(DraftPlan.firstOf(nudged, given.homes().size()));
        this.first = nudged;
      } else {
        this.seen = given;
        this.first = given.homes();
      }
      this.rounds =
          engine.trips(cut).map(source -> new SwapRounds(context, engine, source, cut, seen));
    }

    void run(Deadline end, boolean shortens) {
      Trial free = engine.trial(best.sites(), cut, best.radius()).orElse(null);
      if (free == null) {
        return;
      }
      Optional<Trial> unchanged = unchanged();
      chosen = free;
      if (seen.areLimited() || model.goal() instanceof Goal.MinSites) {
        improveGoal(
            free, unchanged, shortens ? end.fromNow(GOAL_TIME_SHARE * end.secondsLeft()) : end);
      }
      Trial forGoal = chosen;
      if (forGoal != null && shortens) {
        shortenTrips(forGoal, unchanged, end);
      }
      if (chosen != null) {
        chosen.keep().run();
        kept = chosen.sites();
        keptOn = cut.coverage();
      }
    }

    /// The sites that users have seen, with as few others as it takes.
    private Optional<Trial> unchanged() {
      boolean fits =
          !(model.goal() instanceof Goal.MinRadius goal) || seen.homes().size() <= goal.k();
      return seen.homes().isEmpty() || !fits ? Optional.empty() : engine.trial(first, cut, 0);
    }

    private void improveGoal(Trial free, Optional<Trial> unchanged, Deadline end) {
      boolean isFreeAllowed =
          seen.allows(free) && seen.closed(free.sites(), free.radius()) <= seen.maxMoved();
      Optional<Trial> earlier =
          Optional.ofNullable(kept)
              .filter(_ -> cut.descendsFrom(keptOn))
              .flatMap(sites -> engine.trial(sites, cut, 0));
      Trial start =
          earlier.or(() -> unchanged).orElseGet(() -> isFreeAllowed ? free : firstHomes(free));
      chosen = seen.allows(start) && (!start.equals(free) || isFreeAllowed) ? start : null;
      if (!isFreeAllowed || model.goal() instanceof Goal.MinSites) {
        Consumer<Trial> keep = better -> chosen = better;
        rounds.ifPresent(it -> it.improveGoal(start, context.scheduler(end.secondsLeft()), keep));
      }
      if (isFreeAllowed && (chosen == null || seen.isBetter(free, chosen))) {
        chosen = free;
      }
      Trial found = chosen;
      if (found != null && model.goal() instanceof Goal.MinRadius goal) {
        unchanged
            .filter(it ->
                seen.allows(it)
                    && it.sites().size() == goal.k()
                    && WARM_GAIN * it.radius() <= found.radius())
            .ifPresent(it -> chosen = it);
      }
    }

    /// As many homes as k allows, and other sites if those cannot serve the drops.
    private Trial firstHomes(Trial free) {
      if (!(model.goal() instanceof Goal.MinRadius goal)) {
        return free;
      }
      Points homes = DraftPlan.firstOf(seen.homes(), goal.k());
      int others = Math.min(seen.maxMoved(), goal.k() - homes.size());
      return engine
          .trial(homes.concat(DraftPlan.firstOf(free.sites(), others)), cut, 0)
          .orElse(free);
    }

    private void shortenTrips(Trial forGoal, Optional<Trial> unchanged, Deadline end) {
      double share = model.trips().map(ShorterTrips::share).orElse(0.0);
      int count =
          model.goal() instanceof Goal.MinRadius goal
              ? goal.k()
              : Math.min(Question.MAX_SITES, (int) (forGoal.sites().size() * (1 + share) + 1e-9));
      double radius =
          model.goal() instanceof Goal.MinSites goal
              ? goal.radius()
              : longest(forGoal.radius(), share);
      if (radius == 0 || count == 0) {
        return;
      }
      Trial start =
          unchanged
              .filter(it -> seen.allows(it) && it.radius() <= radius && it.sites().size() <= count)
              .orElse(forGoal);
      Trial eased =
          model.capacity().isEmpty()
              ? start
              : engine
                  .trial(start.sites(), cut, radius)
                  .filter(it -> it.radius() <= radius && it.sites().size() <= count)
                  .orElse(start);
      chosen = eased;
      Consumer<Trial> keep = better -> chosen = better;
      if (!end.passed()) {
        rounds.ifPresent(it ->
            it.shortenTrips(eased, count, radius, context.scheduler(end.secondsLeft()), keep));
      }
    }

    /// The greatest radius that the share allows, and that keeps any guaranteed or wanted factor.
    private double longest(double radius, double share) {
      double bound = best.bound().radius();
      double longest = radius * (1 + share);
      if (model.isGuaranteed()) {
        longest = Math.min(longest, ROUNDING * model.guaranteedFactor() * bound);
      }
      if (model.factor() > 1) {
        longest = Math.min(longest, ROUNDING * model.factor() * bound);
      }
      // A warm search began from sites that have had their share. A second one would compound it.
      return Math.max(radius, Math.min(longest, context.origin().radiusAsBefore(bound)));
    }
  }
}
