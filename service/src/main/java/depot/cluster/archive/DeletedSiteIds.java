package depot.cluster.archive;

import depot.runtime.Timing;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// What outlives the deleted plans on one [Level4Subject] until the catalog has its [Numbering], so
/// that the ids of their sites are not given to others. The chain keeps it as a final note, under
/// an id that no request can have. Release 0.1.0 reads and writes the same notes.
///
/// @param newestPlan the greatest id of those plans
/// @param nextSiteId above the ids of all their sites
record DeletedSiteIds(long newestPlan, long nextSiteId) {
  /// The HTTP server refuses a path with a null character, so no client can name the note.
  static final String KEY_PREFIX = "\0site ids of ";

  static DeletedSiteIds read(PlanChainClient chain, String subject, Duration timeout)
      throws ArchiveUnavailableException {
    return parse(
        chain.submit(new PlanChainCommand.Trace(KEY_PREFIX + subject, null), timeout).note());
  }

  /// Raises the stored numbers to these. Several nodes may do so at once: a note is reopened only
  /// if it is still the one that was seen, and can be read until the first of them replaces it.
  void addTo(PlanChainClient chain, String subject) throws ArchiveUnavailableException {
    String key = KEY_PREFIX + subject;
    DeletedSiteIds stored = read(chain, subject, Timing.CLIENT_COMMIT);
    for (DeletedSiteIds wanted = max(stored); !wanted.equals(stored); wanted = wanted.max(stored)) {
      chain.submit(new PlanChainCommand.Reopen(key, stored.note()), Timing.CLIENT_COMMIT);
      var close = new PlanChainCommand.Close(key, wanted.note());
      stored = parse(chain.submit(close, Timing.CLIENT_COMMIT).note());
    }
  }

  private DeletedSiteIds max(DeletedSiteIds other) {
    return new DeletedSiteIds(
        Math.max(newestPlan, other.newestPlan), Math.max(nextSiteId, other.nextSiteId));
  }

  private String note() {
    return newestPlan + " " + nextSiteId;
  }

  private static DeletedSiteIds parse(@Nullable String note) {
    if (note == null) {
      return new DeletedSiteIds(0, 0);
    }
    String[] numbers = note.split(" ", 2);
    return new DeletedSiteIds(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
  }
}
