package depot.cluster.jobs;

import java.util.List;

/// The requests of one or more planners for which a plan may yet be published.
///
/// @param ended those that are no longer open, though a plan of theirs may be on its way to the
///   catalog, or another planner may be about to take them over
/// @param complete false if a planner has only just started, and so knows no such request of its
///   earlier process
public record RecentRequests(List<OpenRequest> open, List<OpenRequest> ended, boolean complete) {
  public static final RecentRequests NONE = new RecentRequests(List.of(), List.of(), true);

  public RecentRequests {
    open = List.copyOf(open);
    ended = List.copyOf(ended);
  }

  public static RecentRequests of(List<RecentRequests> planners) {
    return new RecentRequests(
        planners.stream().flatMap(it -> it.open.stream()).toList(),
        planners.stream().flatMap(it -> it.ended.stream()).toList(),
        planners.stream().allMatch(RecentRequests::complete));
  }
}
