package depot.plan;

import static depot.plan.Question.MAX_SITES;

import depot.geometry.Points;
import org.jspecify.annotations.Nullable;

/// Where a question's sites may stand, and which stand already.
///
/// @param siting where a new site may stand
/// @param fixed depots that exist already and stay, or null
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record SiteConstraints(Siting siting, @Nullable Points fixed) {
  /// Sites may stand anywhere, and none stands yet.
  public static final SiteConstraints NONE = new SiteConstraints(Siting.ANYWHERE, null);

  /// Checks the fixed depots.
  public SiteConstraints {
    if (fixed != null) {
      Arguments.require(
          !fixed.isEmpty() && fixed.size() <= MAX_SITES,
          "the given depots",
          fixed.size(),
          "1 to " + MAX_SITES);
      fixed.requireValid("the given depots");
      Arguments.refuse(
          siting instanceof Siting.Among among && among.candidates().space() != fixed.space(),
          "the fixed depots and the candidate sites are of different spaces");
    }
  }

  /// Counts the depots, and does not list them: one may stand on a drop, and a log that names it is
  /// beyond the reach of a purge.
  @Override
  public String toString() {
    return "SiteConstraints[siting=%s, fixed=%s sites]"
        .formatted(siting, fixed == null ? 0 : fixed.size());
  }
}
