package depot.verify;

import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.NearestSite;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.ServiceRule;
import depot.plan.ShorterTrips;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/// Checks what a plan says under one of its question's [ServiceRule]s, with none of the planner's
/// code.
interface RuleCheck {
  String NO_SHARES =
      "a plan under these rules cannot be verified in shares; give one verifier all the drops";

  /// Some of the drops in a plan's scope, all of one partition.
  record DropsInScope(int partition, OrderedDrops ordered) {
    Points places() {
      return ordered.places;
    }

    /// Of the places, as [ReferenceGeometry#vectors] gives them.
    double[] vectors() {
      return ordered.vectors;
    }

    /// How many drops are at each place.
    long[] counts() {
      return ordered.counts;
    }

    /// What they weigh there, in thousandths.
    long[] weights() {
      return ordered.weights;
    }
  }

  /// For a rule that only steers the search, and adds no statement to a plan.
  record NoClaim() implements RuleCheck {
    @Override
    public void accept(DropsInScope drops) {}

    @Override
    public void writeShare(DataOutput out) {}

    @Override
    public void readShare(DataInput in) {}

    @Override
    public void report(VerificationErrors errors) {}
  }

  static RuleCheck of(ServiceRule rule, Plan plan) {
    return switch (rule) {
      case ByRoad roads -> new RoadCheck(roads, plan);
      case Capacity capacity -> new CapacityCheck(capacity, plan);
      case NearestSite _ -> new NearestSiteCheck(plan);
      // The check of a capacity includes the cover.
      case PartialCover _ when plan.question().rules().find(Capacity.class).isPresent() ->
          new NoClaim();
      case PartialCover cover -> new PartialCoverCheck(cover, plan);
      case ShorterTrips _ -> new NoClaim();
    };
  }

  /// Those of some drops in scope that the rule does not leave out. It is given each drop once.
  default OrderedDrops withoutLeftOut(OrderedDrops drops) {
    return drops;
  }

  /// Gets every drop once, in any order and from several threads at once.
  void accept(DropsInScope drops);

  /// Writes all that it has learnt from the drops. A check that cannot do so refuses, since the
  /// joined shares would pass without it having seen their drops.
  default void writeShare(DataOutput out) throws IOException {
    throw new IllegalArgumentException(NO_SHARES);
  }

  /// Adds what the same check of other drops has written.
  default void readShare(DataInput in) throws IOException {
    throw new IllegalArgumentException(NO_SHARES);
  }

  /// Called after the last drop. Details that the plan should have, and lacks, are an error too.
  void report(VerificationErrors errors);

  /// The figures that the drops do not bear out, though they may be true of an earlier cut.
  default void reportUnconfirmed(VerificationErrors errors) {}

  /// Whether it checks the plan's certificate, in place of [CertificateCheck].
  default boolean ownsCertificate() {
    return false;
  }

  /// The radius that it measured, if its rule defines one; otherwise 0.
  default double radius() {
    return 0;
  }
}
