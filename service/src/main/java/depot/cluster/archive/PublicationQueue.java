package depot.cluster.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/// The queue of planners that want to publish; the first has the turn.
///
/// It has no clock, since a replicated state may not read one and the nodes' clocks may jump.
/// Instead each ticket counts its heartbeats, and those behind it evict it when the count stops.
public final class PublicationQueue {
  private static final int MAX_QUEUE_LENGTH = 256;

  /// A ticket in the queue, and how many heartbeats it has sent.
  public record Place(String ticket, long beats) {
    public Place {
      Objects.requireNonNull(ticket, "ticket");
    }

    /// Matches this ticket for eviction, whatever its count of heartbeats.
    Place anyHeartbeats() {
      return new Place(ticket, Long.MAX_VALUE);
    }
  }

  private final List<Place> queue;

  PublicationQueue(List<Place> queue) {
    this.queue = new ArrayList<>(queue);
  }

  List<Place> places() {
    return List.copyOf(queue);
  }

  /// Returns the places ahead: all of them, for a ticket that is not in the queue.
  List<Place> attend(PlanChainCommand.JoinQueue attend) {
    for (Place stalled : attend.stalled()) {
      queue.removeIf(
          place -> place.ticket().equals(stalled.ticket()) && place.beats() <= stalled.beats());
    }
    List<Place> ahead =
        queue.stream().takeWhile(place -> !place.ticket().equals(attend.ticket())).toList();
    int position = ahead.size();
    if (position < queue.size()) {
      queue.set(position, new Place(attend.ticket(), queue.get(position).beats() + 1));
    } else if (attend.join() && position < MAX_QUEUE_LENGTH) {
      queue.add(new Place(attend.ticket(), 0));
    }
    return ahead;
  }

  void leave(String ticket) {
    queue.removeIf(place -> place.ticket().equals(ticket));
  }
}
