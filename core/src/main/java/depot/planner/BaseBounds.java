package depot.planner;

import depot.bound.CarriedCertificate;
import depot.bound.Reproof;
import depot.cut.Cut;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.query.DropLookupQuery;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The bounds that a [WhatIf] gets from the certificates of its base plan and of its ladder.
record BaseBounds(WhatIf whatIf, Problem problem) {
  /// Those for the fewest sites have the highest bounds, and an area that is left out seldom needs
  /// more than the next few.
  private static final int MAX_PLANS = 4;

  /// The best that holds on a cut as it stands.
  Optional<Certificate> carried(Cut cut) {
    Question question = whatIf.question();
    List<Plan> plans =
        plans()
            .filter(plan -> plan.question().scope().window().equals(question.scope().window()))
            .filter(plan -> plan.k() + whatIf.maxLocalSites() >= question.k())
            .sorted(Comparator.comparingDouble(plan -> -plan.lowerBound()))
            .limit(MAX_PLANS)
            .toList();
    // One query answers for all.
    List<Coverage> intact = cut.ancestors(plans.stream().map(Plan::coverage).toList());
    return plans.stream()
        .filter(plan -> intact.contains(plan.coverage()))
        .flatMap(plan -> CarriedCertificate.of(plan, question).stream())
        .filter(left -> left.sites() > question.k())
        .map(CarriedCertificate::certificate)
        .findFirst();
  }

  /// A new proof with what is left of a plan's certificate, if that is nearly enough.
  Optional<Certificate> reproved(Plan plan, BaseSummaries summaries, Cut cut, Scheduler scheduler) {
    Predicate<CarriedCertificate> suits =
        left -> Reproof.suits(problem, left.certificate(), left.sites(), scheduler);
    return CarriedCertificate.of(plan, whatIf.question())
        .filter(suits)
        .map(left ->
            plan.question().scope().window().equals(whatIf.question().scope().window())
                    && cut.descendsFrom(plan.coverage())
                ? left
                : left.withRows(cut.ask(new DropLookupQuery(left.certificate().rows()))))
        .filter(suits)
        .flatMap(left ->
            Reproof.of(
                problem,
                left.certificate(),
                left.sites(),
                summaries.coarseNet(),
                summaries.holes(),
                scheduler));
  }

  private Stream<Plan> plans() {
    return Stream.concat(Stream.of(whatIf.base()), whatIf.basis().ladder().stream());
  }
}
