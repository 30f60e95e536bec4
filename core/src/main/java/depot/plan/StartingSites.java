package depot.plan;

import static depot.plan.Arguments.require;
import static depot.plan.Question.MAX_SITES;

import depot.geometry.Points;
import org.jspecify.annotations.Nullable;

/// The sites from which a question's search starts, and how many of them may move.
///
/// @param fresh whether to start from no earlier plan's sites or certificate
/// @param from the sites to start from in place of an earlier plan's, or null
/// @param maxMoved the most sites that may end over a tenth of the radius from every starting site;
///   [Question#MAX_SITES] for no limit
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record StartingSites(boolean fresh, @Nullable Points from, int maxMoved) {
  // fresh gained 0.3 to 0.6% of the radius, with ten seconds against a warm one. Off, because sites
  // then move. Turn it on to compare runs, or if the last plan is unreadable. See
  // journal/decisions/warm-plans.md.
  /// Those of the last plan for the same question, if there is one. All may move.
  public static final StartingSites DEFAULT = new StartingSites(false, null, MAX_SITES);

  /// Checks every field.
  public StartingSites {
    require(maxMoved >= 0 && maxMoved <= MAX_SITES, "maxMoved", maxMoved, "from 0 to " + MAX_SITES);
    if (from != null) {
      require(
          !from.isEmpty() && from.size() <= MAX_SITES,
          "the sites to start from",
          from.size(),
          "1 to " + MAX_SITES);
      from.requireValid("the sites to start from");
    }
  }

  /// Whether the question gives its starting sites, or limits their moves.
  boolean constrains() {
    return from != null || maxMoved < MAX_SITES;
  }

  StartingSites withFresh(boolean ignoreEarlier) {
    return new StartingSites(ignoreEarlier, from, maxMoved);
  }

  StartingSites withFrom(@Nullable Points sites) {
    return new StartingSites(fresh, sites, maxMoved);
  }

  StartingSites withMaxMoved(int sites) {
    return new StartingSites(fresh, from, sites);
  }

  /// Counts the sites and does not list them, as [SiteConstraints#toString] does.
  @Override
  public String toString() {
    return "StartingSites[fresh=%s, from=%s sites, maxMoved=%s]"
        .formatted(fresh, from == null ? 0 : from.size(), maxMoved);
  }
}
