package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// What the [PlanChain] keeps from format level 5 to name series of plans and to number sites.
///
/// @param seriesKey random, and the same for the cluster's life: see [PlanSeries]
/// @param nextSiteId the cluster's one counter of site ids. Only a restore can lower it
/// @param restored true once a restore has [moved the ids][PlanChainCommand.ResumeIds]. From format
///   level 7
public record Numbering(
    String seriesKey,
    long nextSiteId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean restored) {
  /// Earlier levels numbered each series by itself, from 0 or from above a user's ids, and kept the
  /// numbers only in bodies, which may be gone. So a chain with such plans counts from here. The
  /// number fits 32 bits, and is not round, as users' ids often are.
  static final long FIRST_ID_AFTER_LEVEL_4 = 1L << 30;

  /// How far such a series may have counted on from a user's id that is beyond even that.
  static final long MAX_LEVEL_4_SERIES_IDS = 1L << 24;

  public Numbering {
    Objects.requireNonNull(seriesKey, "seriesKey");
  }

  static String randomKey() {
    return UUID.randomUUID().toString();
  }

  static Numbering first(String seriesKey, boolean hasOlderPlans) {
    return new Numbering(seriesKey, hasOlderPlans ? FIRST_ID_AFTER_LEVEL_4 : 0, null);
  }

  /// With the counter past `count` more ids, all of them greater than `above`.
  Numbering afterTaking(int count, long above) {
    boolean far = above >= FIRST_ID_AFTER_LEVEL_4 && above - nextSiteId > MAX_LEVEL_4_SERIES_IDS;
    long first = Math.max(nextSiteId, above + (far ? MAX_LEVEL_4_SERIES_IDS : 1));
    return new Numbering(seriesKey, first + count, restored);
  }

  Numbering skippedTo(long siteId) {
    return new Numbering(seriesKey, Math.max(nextSiteId, siteId), restored);
  }

  /// Not the greater of the two: every restore of one backup would then go on from the same id.
  Numbering resumedAt(long siteId) {
    return new Numbering(seriesKey, siteId, true);
  }

  boolean followsARestore() {
    return Objects.equals(restored, true);
  }
}
