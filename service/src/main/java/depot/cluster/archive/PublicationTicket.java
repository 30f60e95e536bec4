package depot.cluster.archive;

import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// One planner's place in the queue of [PublicationQueue], from joining to leaving.
///
/// It judges those ahead by the time that it has itself slept between looks. So a spell without a
/// catalog, in which nobody could give a sign of life, counts against nobody.
final class PublicationTicket implements AutoCloseable {
  private static final long BEAT_MILLIS = 200;
  private static final long SILENCE_MILLIS = 1_200;

  /// A planner must pin again after five seconds anyway.
  private static final long MAX_TURN_MILLIS = 6_000;

  private static final long PAUSE_FOR_EACH_AHEAD_MILLIS = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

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

  /// Waits for the turn, and keeps it until closed. Gives the chain's reply that began the turn.
  Optional<PlanChainReply> await(Deadline patience) throws InterruptedException {
    List<PublicationQueue.Place> stalled = List.of();
    while (!patience.passed()) {
      try {
        var attend = new PlanChainCommand.Attend(name, true, stalled);
        PlanChainReply findings = chain.submit(attend, patience.timeLeft());
        if (findings.ahead().isEmpty()) {
          Thread.startVirtualThread(this::beatUntilClosed);
          return Optional.of(findings);
        }
        stalled = stalledAmong(findings.ahead());
        long pause = Math.min(BEAT_MILLIS, PAUSE_FOR_EACH_AHEAD_MILLIS * findings.ahead().size());
        Thread.sleep(pause);
        sleptMillis += pause;
      } catch (ArchiveUnavailableException _) {
        Thread.sleep(BEAT_MILLIS);
      }
    }
    return Optional.empty();
  }

  /// Does not wait: if the catalog never hears of it, those behind will evict the ticket.
  @Override
  public void close() {
    closed = true;
    Thread.startVirtualThread(() -> tell(new PlanChainCommand.Leave(name)));
  }

  private List<PublicationQueue.Place> stalledAmong(List<PublicationQueue.Place> ahead) {
    var stalled = new ArrayList<PublicationQueue.Place>();
    var seen = new HashMap<PublicationQueue.Place, Long>();
    for (PublicationQueue.Place place : ahead) {
      long sinceMillis = seenSinceMillis.getOrDefault(place, sleptMillis);
      seen.put(place, sinceMillis);
      if (sleptMillis - sinceMillis > SILENCE_MILLIS) {
        stalled.add(place);
      }
    }
    seenSinceMillis = seen;
    if (!ahead.getFirst().ticket().equals(first)) {
      first = ahead.getFirst().ticket();
      firstSinceMillis = sleptMillis;
    } else if (sleptMillis - firstSinceMillis > MAX_TURN_MILLIS) {
      stalled.add(ahead.getFirst().regardless());
    }
    return stalled;
  }

  private void beatUntilClosed() {
    try {
      Thread.sleep(BEAT_MILLIS);
      while (!closed) {
        tell(new PlanChainCommand.Attend(name, false, List.of()));
        Thread.sleep(BEAT_MILLIS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void tell(PlanChainCommand command) {
    try {
      chain.submit(command, TIMEOUT);
    } catch (ArchiveUnavailableException _) {
      // The worst that follows is an eviction, which costs a turn and no more.
    }
  }
}
