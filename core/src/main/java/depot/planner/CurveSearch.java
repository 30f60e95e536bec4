package depot.planner;

import depot.cut.Cut;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;

/// Solves a question for several values of k, one after another, and evaluates all on one cut.
///
/// Sites also serve every greater k, and a certificate holds for every smaller k. Each plan takes
/// the best of those, so neither the radius nor the bound rises with k.
final class CurveSearch implements PlanSearch {
  private final List<Question> questions;
  private final double equalShareSeconds;
  private final Deadline deadline;
  private final IntPredicate isInherited;
  private final BiFunction<Question, Deadline, SearchLoop> loopFor;
  private final List<SearchLoop> begun = new ArrayList<>();

  /// Once this is longer than a cut stays fresh, only audits that the nodes remember can be in
  /// time.
  private double secondsEvaluating;

  /// @param isInherited whether a lost planner has left a draft for a value of k
  CurveSearch(
      Question question,
      Deadline deadline,
      IntPredicate isInherited,
      BiFunction<Question, Deadline, SearchLoop> loopFor) {
    this.questions = question.forEachK();
    this.equalShareSeconds = question.seconds() / questions.size();
    this.deadline = deadline;
    this.isInherited = isInherited;
    this.loopFor = loopFor;
  }

  /// Each search ends early by the time of its final audit, so the shares are equal and fixed.
  ///
  /// After a takeover, the values of k that have no draft get their shares, the one that was being
  /// searched gets the rest, and those before it are done.
  @Override
  public void search(Cut cut, double pinSeconds, SearchListener listener) {
    List<Integer> left =
        questions.subList(begun.size(), questions.size()).stream().map(Question::k).toList();
    List<Integer> inherited = left.stream().filter(isInherited::test).toList();
    int afresh = left.size() - inherited.size();
    double seconds = deadline.secondsLeft();
    double share = seconds / Math.max(1, afresh);
    if (!inherited.isEmpty()) {
      share = Math.min(share, equalShareSeconds);
    }
    for (int k : left) {
      SearchListener own = k == left.getLast() ? listener : SearchListener.NONE;
      if (inherited.contains(k)) {
        double rest = k == inherited.getLast() ? Math.max(0, seconds - afresh * share) : 0;
        begin(equalShareSeconds, rest).search(cut, pinSeconds, own);
      } else {
        begin(share, share).search(cut, pinSeconds, own);
      }
    }
  }

  @Override
  public SiteEvaluation evaluate(Cut cut, boolean inHaste) {
    while (begun.size() < questions.size()) {
      begin(0, 0);
    }
    var curve = new ArrayList<SiteEvaluation>();
    for (SearchLoop loop : begun) {
      double start = deadline.secondsElapsed();
      SiteEvaluation own =
          loop.evaluate(cut, inHaste || secondsEvaluating > PlanExecution.MAX_CUT_AGE_SECONDS);
      secondsEvaluating += deadline.secondsElapsed() - start;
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

  /// @param seconds all of its time, of which a lost planner may have used some
  private SearchLoop begin(double seconds, double secondsLeft) {
    Question next = questions.get(begun.size()).withSeconds(seconds);
    begun.add(loopFor.apply(next, deadline.fromNow(secondsLeft)));
    return begun.getLast();
  }
}
