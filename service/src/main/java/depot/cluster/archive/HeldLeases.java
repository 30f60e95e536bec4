package depot.cluster.archive;

import depot.cluster.archive.PlanChainReply.TicketState;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/// The [NameLeases] that this node holds. Each counts from before it was asked for, and so ends
/// here before it does in the chain.
final class HeldLeases {
  /// A tenth less than the term, for clocks that run at different rates.
  private static final long USABLE_NANOS = NameLeases.TERM.toNanos() / 10 * 9;

  /// The rest of the term is for a slow commit.
  private static final long RENEWED_AFTER_NANOS = NameLeases.TERM.toNanos() / 4;

  interface Asker {
    PlanChainReply ask() throws ArchiveUnavailableException;
  }

  private record Lease(PlanChainReply reply, long askedNanos, AtomicBoolean isBeingRenewed) {}

  private final Map<String, Lease> byName = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  HeldLeases(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /// The chain's reply, if it still holds.
  ///
  /// @param renewal is run once for each lease, when that is due. It must not wait
  Optional<PlanChainReply> find(String name, Runnable renewal) {
    Lease lease = byName.get(name);
    long age = lease == null ? Long.MAX_VALUE : nanoClock.getAsLong() - lease.askedNanos;
    if (lease == null || age >= USABLE_NANOS) {
      return Optional.empty();
    }
    if (age >= RENEWED_AFTER_NANOS && lease.isBeingRenewed.compareAndSet(false, true)) {
      renewal.run();
    }
    return Optional.of(lease.reply);
  }

  /// Keeps the reply, if it grants a lease.
  PlanChainReply take(String name, Asker asker) throws ArchiveUnavailableException {
    long askedNanos = nanoClock.getAsLong();
    PlanChainReply reply = asker.ask();
    if (reply.ticket() == TicketState.LEASED) {
      byName.values().removeIf(it -> askedNanos - it.askedNanos >= USABLE_NANOS);
      byName.put(name, new Lease(reply, askedNanos, new AtomicBoolean()));
    }
    return reply;
  }
}
