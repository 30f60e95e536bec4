package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;

/// The best that a search for k sites has reached, from which another planner can finish its plan.
///
/// That planner audits the sites again, and checks that its own cut descends from this one. It does
/// not prove the certificate again, so a draft serves only the very question that it was made for.
///
/// @param cut the drops on which the radius and the certificate hold
/// @param sites the new sites that the search places
/// @param radius their radius, which a short search only estimates
/// @param spareSites where the sites that the search does without can stand until they are needed
public record SearchDraft(
    Coverage cut, Points sites, double radius, Points spareSites, Certificate certificate) {
  /// Whether a search can go on with its cut: no batch was lost since, and the same partitions
  /// answer.
  static boolean canResume(Coverage cut, Cut newest) {
    return cut.partitions().equals(newest.coverage().partitions()) && newest.descendsFrom(cut);
  }
}
