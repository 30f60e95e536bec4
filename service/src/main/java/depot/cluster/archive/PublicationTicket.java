package depot.cluster.archive;

import depot.runtime.Timing;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// One planner's place in the [PublicationQueue], from joining to leaving.
///
/// It measures the silence of the tickets ahead by the time that it has itself slept between polls.
/// So an outage of the catalog, during which no ticket can send a heartbeat, causes no eviction.
final class PublicationTicket implements AutoCloseable {

  private static final long POLL_MILLIS_PER_PLACE = 20;

  private final PlanChainClient chain;
  private final String name;
  private volatile boolean closed;

  private long sleptMillis;
  private Map<PublicationQueue.Place, Long> seenSinceMillis = Map.of();
  private String first = "";
  private long firstSinceMillis;

  PublicationTicket(PlanChainClient chain, String name) {
    this.chain = chain;
    this.name = name;
  }

  /// Waits for the turn, and keeps it until closed. Returns the chain's reply that began the turn.
  Optional<PlanChainReply> await(Deadline deadline) throws InterruptedException {
    List<PublicationQueue.Place> stalled = List.of();
    while (!deadline.passed()) {
      try {
        var attend = new PlanChainCommand.JoinQueue(name, true, stalled);
        PlanChainReply reply = chain.submit(attend, deadline.timeLeft());
        if (reply.ahead().isEmpty()) {
          Thread.startVirtualThread(this::sendHeartbeats);
          return Optional.of(reply);
        }
        stalled = stalledAmong(reply.ahead());
        long pause =
            Math.min(
                Timing.Archive.TICKET_HEARTBEAT_PERIOD.toMillis(),
                POLL_MILLIS_PER_PLACE * reply.ahead().size());
        Thread.sleep(pause);
        sleptMillis += pause;
      } catch (ArchiveUnavailableException _) {
        Thread.sleep(Timing.Archive.TICKET_HEARTBEAT_PERIOD.toMillis());
      }
    }
    return Optional.empty();
  }

  /// Does not wait: if the catalog never hears of it, those behind will evict the ticket.
  @Override
  public void close() {
    closed = true;
    Thread.startVirtualThread(() -> tell(new PlanChainCommand.LeaveQueue(name)));
  }

  private List<PublicationQueue.Place> stalledAmong(List<PublicationQueue.Place> ahead) {
    var stalled = new ArrayList<PublicationQueue.Place>();
    var seen = new HashMap<PublicationQueue.Place, Long>();
    for (PublicationQueue.Place place : ahead) {
      long sinceMillis = seenSinceMillis.getOrDefault(place, sleptMillis);
      seen.put(place, sinceMillis);
      if (sleptMillis - sinceMillis > Timing.Archive.TICKET_MAX_SILENCE.toMillis()) {
        stalled.add(place);
      }
    }
    seenSinceMillis = seen;
    if (!ahead.getFirst().ticket().equals(first)) {
      first = ahead.getFirst().ticket();
      firstSinceMillis = sleptMillis;
    } else if (sleptMillis - firstSinceMillis > Timing.Archive.MAX_TURN.toMillis()) {
      stalled.add(ahead.getFirst().anyHeartbeats());
    }
    return stalled;
  }

  private void sendHeartbeats() {
    try {
      Thread.sleep(Timing.Archive.TICKET_HEARTBEAT_PERIOD.toMillis());
      while (!closed) {
        tell(new PlanChainCommand.JoinQueue(name, false, List.of()));
        Thread.sleep(Timing.Archive.TICKET_HEARTBEAT_PERIOD.toMillis());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void tell(PlanChainCommand command) {
    try {
      chain.submit(command, Timing.Membership.BACKGROUND_COMMIT);
    } catch (ArchiveUnavailableException _) {
      // At worst the ticket is evicted, which only costs its turn.
    }
  }
}
