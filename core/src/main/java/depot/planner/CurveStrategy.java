package depot.planner;

import depot.cut.Cut;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/// Solves a question for several values of k, one after another, and evaluates all on one cut.
///
/// Sites also serve every greater k, and a certificate holds for every smaller k. Each plan takes
/// the best of those, so neither the radius nor the bound rises with k.
final class CurveStrategy implements PlanStrategy {
  private final List<Question> questions;
  private final Deadline deadline;
  private final BiFunction<Question, Deadline, PlanStrategy> strategyFor;
  private final List<PlanStrategy> begun = new ArrayList<>();

  CurveStrategy(
      Question question,
      Deadline deadline,
      BiFunction<Question, Deadline, PlanStrategy> strategyFor) {
    this.questions = question.forEachK();
    this.deadline = deadline;
    this.strategyFor = strategyFor;
  }

  /// Each search ends early by the time of its final audit, so the shares are equal and fixed.
  @Override
  public void search(Cut cut, double pinSeconds) {
    double share = deadline.secondsLeft() / Math.max(1, questions.size() - begun.size());
    while (begun.size() < questions.size()) {
      begin(share).search(cut, pinSeconds);
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    while (begun.size() < questions.size()) {
      begin(0);
    }
    var curve = new ArrayList<SiteEvaluation>();
    for (PlanStrategy strategy : begun) {
      SiteEvaluation own = strategy.evaluate(cut);
      boolean beaten = !curve.isEmpty() && curve.getLast().radius() < own.radius();
      curve.add(beaten ? curve.getLast().withCertificate(own.certificate()) : own);
    }
    for (int point = curve.size() - 2; point >= 0; point--) {
      Certificate ofGreaterK = curve.get(point + 1).certificate();
      if (ofGreaterK.lowerBound() > curve.get(point).certificate().lowerBound()) {
        curve.set(point, curve.get(point).withCertificate(ofGreaterK));
      }
    }
    SiteEvaluation greatest = curve.removeLast();
    return greatest.withSmaller(curve);
  }

  private PlanStrategy begin(double seconds) {
    Question next = questions.get(begun.size()).withSeconds(seconds);
    begun.add(strategyFor.apply(next, deadline.fromNow(seconds)));
    return begun.getLast();
  }
}
