package depot.raft.ratis;

import depot.raft.AdaptiveTimeout;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/// When a follower last heard from its leader, and when it should hear again.
final class LeaderContact {
  private record Contact(long term, long atNanos, long nextDueNanos) {}

  private final AdaptiveTimeout adaptiveTimeout;
  private final LongSupplier nanoClock;
  private Optional<Contact> latest = Optional.empty();

  /// The last contact with the leader before. If that one turns out to have been only slow, its
  /// delay must count as a stall, or it would be replaced again and again.
  private Optional<Contact> replaced = Optional.empty();

  private long busyUntilNanos;

  /// The term whose leader last said that it omits the faster heartbeats, or -1.
  private long overloadedTerm = -1;

  LeaderContact(AdaptiveTimeout adaptiveTimeout, LongSupplier nanoClock) {
    this.adaptiveTimeout = adaptiveTimeout;
    this.nanoClock = nanoClock;
    this.busyUntilNanos = nanoClock.getAsLong();
  }

  /// Records a batched heartbeat, whether or not it is then accepted.
  synchronized void noteHeartbeat(long term, boolean leaderOverloaded) {
    if (term >= overloadedTerm) {
      overloadedTerm = leaderOverloaded ? term : -1;
    }
    note(term, false);
  }

  /// Records a heartbeat or an append, whether or not it is then accepted.
  synchronized void note(long term, boolean hasEntries) {
    long now = nanoClock.getAsLong();
    long latestTerm = latest.map(Contact::term).orElse(-1L);
    if (term < latestTerm) {
      if (replaced.isPresent() && replaced.get().term == term) {
        adaptiveTimeout.noteArrival(replaced.get().nextDueNanos);
        replaced = Optional.empty();
      }
      return;
    }
    if (term == latestTerm) {
      adaptiveTimeout.noteArrival(latest.orElseThrow().nextDueNanos);
    } else {
      replaced = latest;
      busyUntilNanos = now;
    }
    if (hasEntries) {
      // Half the leader's time, so that a delayed append does not make this outlast it.
      busyUntilNanos = now + Timing.Raft.BUSY_AFTER_ENTRIES.toNanos() / 2;
    }
    Duration period =
        busyUntilNanos - now > 0 && term != overloadedTerm
            ? Timing.Raft.BUSY_HEARTBEAT_PERIOD
            : Timing.Raft.HEARTBEAT_PERIOD;
    latest = Optional.of(new Contact(term, now, now + period.toNanos()));
  }

  /// The time since this term's leader was last heard. Empty if it never was.
  synchronized Optional<Duration> silence(long term) {
    return inTerm(term).map(contact -> Duration.ofNanos(nanoClock.getAsLong() - contact.atNanos));
  }

  /// How late its next heartbeat is; negative if that is not yet due.
  synchronized Optional<Duration> overdue(long term) {
    return inTerm(term).map(it -> Duration.ofNanos(nanoClock.getAsLong() - it.nextDueNanos));
  }

  private Optional<Contact> inTerm(long term) {
    return latest.filter(contact -> contact.term == term);
  }
}
