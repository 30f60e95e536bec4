package depot.cluster.rpc;

import depot.search.Deadline;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Paces a node's rounds of attempts on groups that have no leader.
///
/// All the requests for one group share a [Backoff], and take turns: one makes a round after each
/// pause, and its success releases the rest at once. So the calls do not grow with the clients that
/// wait. All partitions share one turn while no leader at all answers, as after a power cut, and
/// while a starved node misses several.
public final class LeaderSearches {

  /// Longer than an election, and than the period in which each node reads the catalog's clock.
  private static final long LASTING_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  /// After this long with no failed round. So no group waits longer for the shared turn.
  private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int SEVERAL_GROUPS = 3;

  private final class Outage {
    private final Backoff backoff = backoffs.get();
    private final long firstFailureNanos = nanoClock.getAsLong();
    private long lastFailureNanos = firstFailureNanos;
    private long nextRoundNanos = firstFailureNanos + backoff.pause().toNanos();

    boolean isLasting() {
      return nanosUntilForgotten() > 0
          && lastFailureNanos - firstFailureNanos > LASTING_AFTER_NANOS;
    }

    long nanosUntilForgotten() {
      return lastFailureNanos + FORGET_AFTER_NANOS - nanoClock.getAsLong();
    }
  }

  private final Supplier<Backoff> backoffs;
  private final BooleanSupplier starved;
  private final Supplier<Crowd> crowd;
  private final Runnable refreshMap;
  private final LongSupplier nanoClock;
  private final Map<GroupId, Outage> byGroup = new HashMap<>();
  private @Nullable Outage ofAllGroups;
  private @Nullable Outage ofSeveralGroups;

  LeaderSearches(
      Supplier<Backoff> backoffs,
      BooleanSupplier starved,
      Supplier<Crowd> crowd,
      Runnable refreshMap,
      LongSupplier nanoClock) {
    this.backoffs = backoffs;
    this.starved = starved;
    this.crowd = crowd;
    this.refreshMap = refreshMap;
    this.nanoClock = nanoClock;
  }

  /// Waits until a round may begin, which is at once unless the group's last has failed.
  ///
  /// @param knowsLeader whether this node's own replica does. The group then has its own turns
  /// @return false if the deadline passed first
  public synchronized boolean awaitTurn(GroupId group, boolean knowsLeader, Deadline deadline)
      throws InterruptedException {
    while (!deadline.passed()) {
      Outage own = byGroup.get(group);
      if (own == null || own.nanosUntilForgotten() <= 0) {
        return true;
      }
      Outage turn = group.isCatalog() || knowsLeader ? own : sharedOutage().orElse(own);
      long waitNanos = turn.nextRoundNanos - nanoClock.getAsLong();
      if (waitNanos <= 0) {
        turn.nextRoundNanos = nanoClock.getAsLong() + pause(group, turn).toNanos();
        return true;
      }
      Duration wait = Duration.ofNanos(Math.min(waitNanos, own.nanosUntilForgotten()));
      TimeUnit.NANOSECONDS.timedWait(this, Timeouts.within(deadline, wait).toNanos());
    }
    return false;
  }

  private Duration pause(GroupId group, Outage outage) {
    Duration usual = outage.backoff.pause();
    // Half, so that a failover of a second or two is not made much longer.
    Duration lasted = Duration.ofNanos((nanoClock.getAsLong() - outage.firstFailureNanos) / 2);
    return group.isCatalog()
        ? Collections.max(List.of(usual, crowd.get().pauseAfter(lasted)))
        : usual;
  }

  /// Notes that the group's leader has answered.
  public synchronized void noteAnswer(GroupId group) {
    boolean isBack = byGroup.remove(group) != null;
    if (isBack && ofSeveralGroups != null) {
      // So may the next be.
      ofSeveralGroups.nextRoundNanos = nanoClock.getAsLong();
      ofSeveralGroups = byGroup.size() < SEVERAL_GROUPS ? null : ofSeveralGroups;
    }
    if (isBack || ofAllGroups != null) {
      ofAllGroups = null;
      notifyAll();
    }
  }

  /// Notes a round without an answer, and asks for a newer map, which may name other nodes.
  public synchronized void noteFailure(GroupId group) {
    refreshMap.run();
    byGroup.put(group, continued(byGroup.get(group)));
    byGroup.values().removeIf(outage -> outage.nanosUntilForgotten() <= 0);
    ofAllGroups = continued(ofAllGroups);
    ofSeveralGroups = byGroup.size() < SEVERAL_GROUPS ? null : continued(ofSeveralGroups);
  }

  /// Whether this node has been trying for seconds, and no leader of any group has answered it.
  public synchronized boolean noneAnswers() {
    return ofAllGroups != null && ofAllGroups.isLasting();
  }

  /// Whether this node has been missing several leaders for seconds, and lacks processor time.
  public synchronized boolean isOverwhelmed() {
    return ofSeveralGroups != null && ofSeveralGroups.isLasting() && starved.getAsBoolean();
  }

  private Optional<Outage> sharedOutage() {
    return Optional.ofNullable(
        noneAnswers() ? ofAllGroups : isOverwhelmed() ? ofSeveralGroups : null);
  }

  private Outage continued(@Nullable Outage known) {
    Outage outage = known == null || known.nanosUntilForgotten() <= 0 ? new Outage() : known;
    outage.lastFailureNanos = nanoClock.getAsLong();
    return outage;
  }
}
