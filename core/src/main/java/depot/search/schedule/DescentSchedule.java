package depot.search.schedule;

/// Divides the span of a descent into cycles. Each lowers the radius on the working set, and ends
/// with constraint generation, which makes that radius true for all the drops.
///
/// Constraint generation gives some of the gain back, so each cycle is at least as long as all
/// those before it together.
public final class DescentSchedule {
  /// A cycle lowers the radius for at least this many times as long as constraint generation takes.
  private static final double MIN_LOWERING_RATIO = 6;

  /// A cycle is the last if less than this many would fit. It then takes all the time.
  private static final double LAST_CYCLE_STRETCH = 1.5;

  /// The last constraint generation gets this many times as long as the one before, if it can.
  private static final double LAST_GENERATION_RATIO = 1.5;

  /// It gets at most half of its cycle; or up to a larger share, to fit this many slow audits.
  private static final double MAX_GENERATION_SHARE = 0.85;

  private static final int MIN_LAST_AUDITS = 3;

  /// What a descent does next.
  public sealed interface DescentStep {}

  /// One attempt at a smaller radius, within this span.
  public record LowerRadius(Scheduler span) implements DescentStep {}

  /// @param last whether all the time that is left is for this
  public record GenerateConstraints(boolean last) implements DescentStep {}

  private final SiteSchedule sites;
  private final RepairSchedule repair;
  private final Scheduler span;
  private Scheduler cycle;
  private double generationSeconds;

  public DescentSchedule(SiteSchedule sites, RepairSchedule repair, Scheduler span) {
    this.sites = sites;
    this.repair = repair;
    this.span = span;
    this.cycle = span.share(1);
  }

  /// @param audited whether the sites are unchanged since constraint generation
  public DescentStep next(boolean audited) {
    double available = secondsBeforeLastGeneration();
    double wanted =
        Math.max(
            span.secondsElapsed() - cycle.secondsElapsed(),
            MIN_LOWERING_RATIO * Math.max(generationSeconds, repair.minSeconds()));
    boolean last = available < LAST_CYCLE_STRETCH * wanted;
    double lowering = (last ? available : wanted) - cycle.secondsElapsed();
    if (lowering > 0) {
      return new LowerRadius(span.forSeconds(lowering));
    }
    return audited || !sites.auditFitsIn(span)
        ? new LowerRadius(span.share(0.25))
        : new GenerateConstraints(last);
  }

  /// Runs constraint generation, times it, and begins the next cycle.
  public void endCycle(Runnable generation) {
    generationSeconds = span.time(generation);
    cycle = span.share(1);
  }

  /// On a finer net, constraint generation is quicker than its last timing says.
  public void netRefined() {
    generationSeconds = 0;
  }

  private double secondsBeforeLastGeneration() {
    double all = cycle.secondsElapsed() + cycle.secondsLeft();
    double wanted = Math.max(LAST_GENERATION_RATIO * generationSeconds, repair.usefulSeconds());
    double allowed =
        Math.clamp(MIN_LAST_AUDITS * sites.auditSeconds(), all / 2, all * MAX_GENERATION_SHARE);
    return all - Math.min(wanted, allowed);
  }
}
