package depot.planner;

import depot.cut.Cut;
import depot.cut.VacatedSites;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// What a question starts from: a lost planner's draft, or else an earlier plan, or else the sites
/// that it gives.
///
/// @param earlier the plan to start from, if there is one
/// @param given the question's own sites to start from, or none
/// @param inherited the last draft of a planner that was lost while it worked on this question
/// @param prepared see [DraftHandover#prepared]
record Origin(
    @Nullable Plan earlier,
    Points given,
    Optional<SearchDraft> inherited,
    Optional<SearchDraft> prepared) {
  static Origin of(Question question, Space space, @Nullable Plan earlier, DraftHandover handover) {
    return new Origin(
        earlier,
        Objects.requireNonNullElse(question.from(), Points.of(space)),
        handover.inherited(),
        handover.prepared());
  }

  long earlierId() {
    return earlier == null ? 0 : earlier.id();
  }

  /// The sites that users have seen, from which moves are counted.
  Points seen() {
    return earlier == null ? given : earlier.newSites();
  }

  /// The sites to start from, which may be of other drops.
  Points sites() {
    return inherited.map(SearchDraft::sites).orElseGet(this::seen);
  }

  /// The radius that those had on their own drops, or 0 if that is not known.
  double radius() {
    return inherited.map(SearchDraft::radius).orElse(earlier == null ? 0 : earlier.radius());
  }

  /// The certificate that came with them.
  Certificate certificate() {
    return inherited
        .map(SearchDraft::certificate)
        .orElse(earlier == null ? Certificate.none(given.space()) : earlier.certificate());
  }

  /// The [#sites], less those that show a removed drop.
  Points sitesOn(Cut cut) {
    return inherited
        .map(lost -> surviving(lost.sites(), lost.cut(), cut))
        .orElseGet(() -> seenOn(cut));
  }

  /// The [#seen] sites, less those of an earlier plan that show a removed drop. No purge could tell
  /// that from a plan that kept one.
  Points seenOn(Cut cut) {
    return earlier == null || cut.descendsFrom(earlier.coverage())
        ? seen()
        : without(
            seen(),
            VacatedSites.of(earlier, cut).get(earlier.fixedSites(), earlier.sites().size()));
  }

  /// Those of some sites for an earlier cut that show no drop which has been removed since. None,
  /// if nothing tells any more which of them stood on drops.
  static Points surviving(Points sites, Coverage source, Cut cut) {
    return sites.isEmpty() || cut.descendsFrom(source)
        ? sites
        : VacatedSites.since(source, sites, cut)
            .map(vacated -> without(sites, vacated))
            .orElse(Points.of(sites.space()));
  }

  private static Points without(Points sites, BitSet gone) {
    return sites.select(IntStream.range(0, sites.size()).filter(site -> !gone.get(site)).toArray());
  }
}
