package depot.cluster.archive;

import static java.util.Comparator.comparingLong;

import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/// The latest plan of all the drops, for a reader that sees only some names.
///
/// A name's own latest may leave drops out, so its plans are searched. What is found is recorded in
/// the chain before it is served, so that its deletion never makes an older plan the answer.
record LatestAmongNames(PlanChainClient chain) {
  /// Follows a name in the key of that record. No real name has a space.
  private static final String SERVED = " of all drops";

  private static final int PLANS_PER_PAGE = 100;

  /// @param names at least one
  PlanChainReply find(SortedSet<String> names) throws ArchiveUnavailableException {
    var served = new ArrayList<PlanChainReply>();
    for (String name : names) {
      served.add(latest(name + SERVED));
    }
    PlanChainReply newest = Collections.max(served, comparingLong(PlanChainReply::latestId));
    long ofAnyName = latest(null).latestId();
    for (String name : names) {
      long id = newestBetween(name, newest.latestId(), ofAnyName);
      if (id > newest.latestId()) {
        var _ =
            chain.submit(new PlanChainCommand.RestoreLatest(name + SERVED, id), Timing.CLIENT_READ);
        newest = latest(name + SERVED);
      }
    }
    return newest;
  }

  /// At most `floor` if there is none above that. A name's deleted latest may have had all the
  /// drops.
  private long newestBetween(String name, long floor, long ceiling)
      throws ArchiveUnavailableException {
    if (floor >= ceiling) {
      return floor;
    }
    PlanChainReply own = latest(name);
    if (own.first().isEmpty() && own.latestId() <= ceiling) {
      return own.latestId();
    }
    for (long before = Math.min(own.latestId(), ceiling) + 1; before > floor + 1; ) {
      List<PlanListing> page =
          chain
              .read(new PlanChainCommand.Before(before, name, PLANS_PER_PAGE), Timing.CLIENT_READ)
              .listings();
      for (PlanListing plan : page) {
        if (isOfAllDrops(plan.header())) {
          return plan.id();
        }
      }
      before = page.size() < PLANS_PER_PAGE ? 0 : page.getLast().id();
    }
    return floor;
  }

  private static boolean isOfAllDrops(PlanHeader header) {
    return header.isWholePlan()
        && (header.leftOut() == 0 || header.request().startsWith(Requester.SCHEDULED_ID_PREFIX));
  }

  private PlanChainReply latest(@Nullable String name) throws ArchiveUnavailableException {
    return chain.read(new PlanChainCommand.Latest(name), Timing.CLIENT_READ);
  }
}
