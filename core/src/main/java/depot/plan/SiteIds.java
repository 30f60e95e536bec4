package depot.plan;

import java.util.List;

/// Some sites of a plan.
///
/// @param ids ascending, and each once
public record SiteIds(List<Long> ids) {
  /// Sorts the ids, and checks them.
  public SiteIds {
    ids = ids.stream().distinct().sorted().toList();
    Arguments.require(
        !ids.isEmpty() && ids.size() <= Question.MAX_SITES,
        "the ids of sites",
        ids.size(),
        "1 to " + Question.MAX_SITES);
    Arguments.require(ids.getFirst() >= 0, "a site's id", ids.getFirst(), "at least 0");
  }
}
