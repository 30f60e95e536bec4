package depot.planner;

import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;

/// Puts the plans of one question into an order of all plans, along which no partition's version
/// falls. One thread at a time uses it.
///
/// An attempt calls [#beginCut], pins, may [#reserve], audits, [takes ids][#takeSiteIds], calls
/// [#publish], and ends with [#release]. Safety rests on [#publish] alone. A reservation only keeps
/// quicker planners from overtaking this one.
public interface PlanPublisher {
  /// For drops that never change, as in files. The cut is as current at the end as at its
  /// beginning, so the plan counts as published when it is issued.
  PlanPublisher ALONE = plan -> Optional.of(plan.published(1, plan.issuedAt()));

  /// Must be called before pinning a cut that may be published. Returns the `issuedAt` of a plan on
  /// that cut, or empty if the publisher's clock could not be read in time. Only the cut of the
  /// last call can be published.
  ///
  /// @param localClock serves a publisher that has no clock of its own
  default Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
    return Optional.of(localClock.instant());
  }

  /// Reserves a place in the order for the cut that was just pinned. Returns the cut to audit: the
  /// same partitions, each at the greatest version that any plan ahead has. Empty if there is no
  /// place for it, and the planner then pins again.
  default Optional<Coverage> reserve(Coverage pinned, Deadline timeout) {
    return Optional.of(pinned);
  }

  /// Says, after [#beginCut], which ids the plan is likely to need, so that they can be fetched
  /// while the cut is audited.
  default void expectSiteIds(SiteIdRequest request) {}

  /// The first of the consecutive ids for the new sites of a plan that is about to be published; or
  /// empty if they could not be had in time. None is taken, and a publisher of several plans gives
  /// none to any other.
  default OptionalLong takeSiteIds(SiteIdRequest request, Deadline timeout) {
    return OptionalLong.of(request.firstFree());
  }

  /// The plan with its id; or empty if it was not published, because its cut is too old, an earlier
  /// plan covers a newer version or the archive was out of reach. The planner then pins again.
  Optional<Plan> publish(Plan plan);

  /// What this planner has measured of its last steps. With no commit noted in it, searches take
  /// all of their time and the final cut follows them.
  default LastStepTimes lastStepTimes() {
    return new LastStepTimes();
  }

  /// Says which certificate the plan will probably have, so that it can be sent while the cut is
  /// pinned and audited. It may be called during any other method.
  default void expectCertificate(Question question, Certificate certificate) {}

  /// Gives up the reservation, if one is still held.
  default void release() {}

  /// Why the last call returned nothing, and what a user can do about it.
  default String lastFailure() {
    return "it was not accepted. Ask again";
  }
}
