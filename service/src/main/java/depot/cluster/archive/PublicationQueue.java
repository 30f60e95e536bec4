package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/// The [PlanChain]'s reservations, in the order in which they were made. Each cut is raised to
/// those ahead of it, so their planners audit and save side by side, and none has to pin again.
///
/// A finished plan stays here only while its publication would spoil a reservation ahead of it, and
/// evicts that one after [#MAX_WAIT]. The queue decides who goes next and nothing else: the chain
/// checks every plan that leaves it. All times are those that the catalog's leader wrote into the
/// log. See journal/decisions/publication-order.md.
final class PublicationQueue {
  /// With more ahead of it, a plan would be refused for its [lag][PlanChain#MAX_LAG].
  static final int MAX_RESERVATIONS = PlanChain.MAX_LAG;

  /// How long a finished plan waits for planners that are dead, frozen or slow.
  static final Duration MAX_WAIT = Duration.ofMillis(600);

  /// The same for the schedule's plan.
  static final Duration MAX_SCHEDULED_WAIT = Duration.ofMillis(100);

  /// A place in the queue.
  ///
  /// @param newestSeen the newest plan when it was made
  /// @param renewedAt when its planner last showed that it is alive, if it does that at all
  /// @param finished present once its plan is saved
  record Reservation(
      PublicationTicket ticket,
      @JsonSerialize(converter = PackedCut.Packer.class)
          @JsonDeserialize(converter = PackedCut.Unpacker.class)
          Coverage cut,
      LeaderTime reservedAt,
      long newestSeen,
      @Nullable LeaderTime renewedAt,
      @Nullable Finished finished) {
    Reservation {
      Objects.requireNonNull(ticket, "ticket");
      Objects.requireNonNull(cut, "cut");
      Objects.requireNonNull(reservedAt, "reservedAt");
    }
  }

  /// A plan that is ready to be listed, and since when.
  record Finished(PlanChainCommand.Publish publish, LeaderTime since) {
    Finished {
      Objects.requireNonNull(publish, "publish");
      Objects.requireNonNull(since, "since");
    }
  }

  private final List<Reservation> queue;

  PublicationQueue(List<Reservation> queue) {
    this.queue = new ArrayList<>(queue);
  }

  List<Reservation> reservations() {
    return List.copyOf(queue);
  }

  Optional<Reservation> find(PublicationTicket ticket) {
    return queue.stream().filter(held -> held.ticket().equals(ticket)).findFirst();
  }

  /// A pinned cut, with each shard at the greatest version that is reserved.
  ///
  /// A reservation from before the pin began is passed over. The pin has all of its batches, unless
  /// they were lost, and then its versions can no longer be read.
  Coverage raised(PlanChainCommand.Reserve reserve) {
    Coverage cut = reserve.pinned();
    for (Reservation ahead : queue) {
      if (!elapsed(reserve.ticket().cutBegan(), ahead.reservedAt()).isNegative()) {
        cut = cut.raisedTo(ahead.cut());
      }
    }
    return cut;
  }

  /// Adds a reservation, unless the queue is full of those that cannot be evicted yet.
  boolean add(PlanChainCommand.Reserve reserve, Coverage cut, long newestId, LeaderTime now) {
    if (queue.size() >= MAX_RESERVATIONS) {
      Optional<Reservation> evicted =
          queue.stream()
              .filter(held -> isEvictable(held, now))
              .filter(held -> hasWaited(reserve.requester(), held.reservedAt(), now))
              .findFirst();
      if (evicted.isEmpty()) {
        return false;
      }
      remove(evicted.get().ticket());
    }
    LeaderTime renewedAt = reserve.renewing() ? now : null;
    return queue.add(new Reservation(reserve.ticket(), cut, now, newestId, renewedAt, null));
  }

  void renew(PublicationTicket ticket, LeaderTime now) {
    queue.replaceAll(held ->
        held.ticket().equals(ticket) && held.renewedAt() != null
            ? new Reservation(
                ticket, held.cut(), held.reservedAt(), held.newestSeen(), now, held.finished())
            : held);
  }

  /// Attaches a plan to the reservation that was made for it. False if there is none.
  ///
  /// A reservation that is newer than the plan's `newestSeen` came from a repeated command, and the
  /// plan may have been published and deleted since.
  boolean finish(PlanChainCommand.Publish publish, LeaderTime now) {
    Reservation held = find(publish.ticket()).orElse(null);
    if (held == null
        || held.newestSeen() > publish.newestSeen()
        || !VersionFloors.of(held.cut()).equals(publish.versionByShard())) {
      remove(publish.ticket());
      return false;
    }
    if (held.finished() == null) {
      var finished = new Finished(publish, now);
      queue.set(
          queue.indexOf(held),
          new Reservation(
              held.ticket(), held.cut(), held.reservedAt(), held.newestSeen(), null, finished));
    }
    return true;
  }

  /// Removes and returns a finished plan that need wait no longer, if there is one.
  Optional<PlanChainCommand.Publish> takeNext(long newestId, LeaderTime now) {
    queue.removeIf(held -> held.ticket().ageIfValid(now).isEmpty());
    // The unfinished reservations that hold up any of the finished plans so far.
    var awaited = new ArrayList<Reservation>();
    for (int position = 0; position < queue.size(); position++) {
      Finished finished = queue.get(position).finished();
      if (finished == null) {
        continue;
      }
      List<Reservation> spoiled = spoiledBy(finished.publish(), position, newestId);
      if (spoiled.isEmpty()) {
        queue.remove(position);
        return Optional.of(finished.publish());
      }
      spoiled.stream().filter(held -> held.finished() == null).forEach(awaited::add);
      if (hasWaited(finished.publish().requester(), finished.since(), now)
          && awaited.stream().allMatch(held -> isEvictable(held, now))
          && queue.removeAll(awaited)) {
        return takeNext(newestId, now);
      }
    }
    return Optional.empty();
  }

  /// Whether a plan with no reservation can be published without harm to those that have one.
  boolean admitsUnreserved(PlanChainCommand.Publish publish, long newestId) {
    return spoiledBy(publish, queue.size(), newestId).isEmpty();
  }

  void remove(PublicationTicket ticket) {
    queue.removeIf(held -> held.ticket().equals(ticket));
  }

  void removeRequest(String request) {
    queue.removeIf(held -> held.ticket().request().equals(request));
  }

  void clear() {
    queue.clear();
  }

  /// Those of the first `count` reservations whose plans the chain would refuse after this one. A
  /// request gets one plan, so a planner never waits for the one that it has replaced.
  private List<Reservation> spoiledBy(PlanChainCommand.Publish publish, int count, long newestId) {
    Map<ShardId, Long> versions = publish.versionByShard();
    return IntStream.range(0, count)
        .filter(position -> {
          Reservation held = queue.get(position);
          return PlanChain.mayBeSwept(held.newestSeen(), newestId + 1 + position)
              || VersionFloors.isBelow(VersionFloors.of(held.cut()), versions);
        })
        .mapToObj(queue::get)
        .filter(held -> !held.ticket().request().equals(publish.ticket().request()))
        .toList();
  }

  private static boolean isEvictable(Reservation held, LeaderTime now) {
    return held.finished() == null
        && (held.renewedAt() == null || elapsed(held.renewedAt(), now).compareTo(MAX_WAIT) >= 0);
  }

  private static boolean hasWaited(Requester requester, LeaderTime since, LeaderTime now) {
    Duration limit = requester == Requester.SCHEDULE ? MAX_SCHEDULED_WAIT : MAX_WAIT;
    return elapsed(since, now).compareTo(limit) >= 0;
  }

  /// All the times in the queue are of one term, since a new term voids every ticket.
  private static Duration elapsed(LeaderTime from, LeaderTime to) {
    return to.since(from).orElse(Duration.ZERO);
  }
}
