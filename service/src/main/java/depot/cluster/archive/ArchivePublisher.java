package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import depot.plan.Plan;
import depot.planner.PlanPublisher;
import depot.search.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Publishes the plan for one request: first the body goes to two machines, then its header to the
/// chain. So whatever the chain lists can be read.
///
/// The header goes with the time that the catalog's leader gave before the cut was pinned. However
/// long this node stalls after that, the chain refuses the plan once five seconds have passed.
public final class ArchivePublisher implements PlanPublisher {
  private static final Logger log = LoggerFactory.getLogger(ArchivePublisher.class);

  /// Longer than an election in the catalog.
  private static final double MAX_COMMIT_SECONDS = 6;

  /// The commit's timeout when the plan's deadline has already passed.
  private static final double MIN_COMMIT_SECONDS = 2;

  /// The leader's time from the start of a turn is reused for a cut that begins within this many
  /// seconds, which saves a round trip. An earlier time is always safe: it only leaves less of the
  /// five seconds.
  private static final double TURN_TIME_REUSE_SECONDS = 0.02;

  private record TurnStart(LeaderTime time, Deadline reusable) {}

  private final PlanArchive archive;
  private final PlanChainClient chain;
  private final PlanBodyClient bodies;
  private final String request;
  private final Requester requester;
  private final Deadline asked;
  private final String ticketPrefix;
  private final long unnamedLimitBytes;
  private int turnsTaken;
  private boolean duplicate;
  private Optional<TurnStart> turnStart = Optional.empty();
  private Optional<LeaderTime> cutBegan = Optional.empty();
  private Optional<PlanListing> listing = Optional.empty();

  ArchivePublisher(
      PlanArchive archive,
      PlanChainClient chain,
      PlanBodyClient bodies,
      String request,
      Requester requester,
      Deadline asked,
      String ticketPrefix,
      long unnamedLimitBytes) {
    this.archive = archive;
    this.chain = chain;
    this.bodies = bodies;
    this.request = request;
    this.requester = requester;
    this.asked = asked;
    this.ticketPrefix = ticketPrefix;
    this.unnamedLimitBytes = unnamedLimitBytes;
  }

  @Override
  public Optional<Turn> awaitTurn(Deadline deadline) {
    var ticket = new PublicationTicket(chain, ticketPrefix + "/" + turnsTaken++);
    try {
      PlanChainReply start = ticket.await(deadline).orElse(null);
      if (start != null) {
        turnStart =
            Optional.of(new TurnStart(start.time(), deadline.fromNow(TURN_TIME_REUSE_SECONDS)));
        return Optional.of(new HeldTurn(ticket, start.newestId(), deadline));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    ticket.close();
    return Optional.empty();
  }

  @Override
  public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
    cutBegan =
        turnStart
            .filter(start -> !start.reusable().passed())
            .map(TurnStart::time)
            .or(() -> chain.catalog().leaderTime(timeout.timeLeft()));
    turnStart = Optional.empty();
    return cutBegan.map(LeaderTime::timeOfDay);
  }

  /// The plan's entry in the chain, once it is published.
  public Optional<PlanListing> listing() {
    return listing;
  }

  /// Whether the [#listing] is that of a plan which the request had already.
  public boolean wasDuplicate() {
    return duplicate;
  }

  private static long[] versionsOf(Plan plan) {
    var versions = new long[plan.coverage().entries().getLast().partition() + 1];
    Arrays.fill(versions, -1);
    plan.coverage().entries().forEach(entry -> versions[entry.partition()] = entry.version());
    return versions;
  }

  private final class HeldTurn implements Turn {
    private final PublicationTicket ticket;
    private final Deadline deadline;
    private long newestSeen;

    HeldTurn(PublicationTicket ticket, long newestSeen, Deadline deadline) {
      this.deadline = deadline;
      this.ticket = ticket;
      this.newestSeen = newestSeen;
    }

    @Override
    public Optional<Plan> publish(Plan plan) {
      LeaderTime began =
          cutBegan
              .filter(time -> time.timeOfDay().equals(plan.issuedAt()))
              .orElseThrow(() ->
                  new IllegalStateException(
                      "a plan issued at %s, but the last cut began at %s"
                          .formatted(plan.issuedAt(), cutBegan)));
      try {
        PlanBody body = PlanBody.of(plan);
        PlanHeader header = PlanHeader.of(request, plan, body);
        Optional<List<String>> holders = bodies.save(body, header.body());
        if (holders.isPresent()) {
          return list(plan, header, began, holders.get());
        }
        log.warn("Too few machines saved the plan for request {}", request);
      } catch (ArchiveUnavailableException e) {
        log.warn("The plan for request {} may not be published: {}", request, e.getMessage());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      return Optional.empty();
    }

    /// If another attempt has already answered the request, its plan is the one returned.
    private Optional<Plan> list(
        Plan plan, PlanHeader header, LeaderTime began, List<String> holders)
        throws ArchiveUnavailableException {
      double seconds = Math.clamp(deadline.secondsLeft(), MIN_COMMIT_SECONDS, MAX_COMMIT_SECONDS);
      PlanChainReply reply =
          chain.submit(
              new PlanChainCommand.Publish(
                  header,
                  requester,
                  began,
                  versionsOf(plan),
                  holders,
                  newestSeen,
                  unnamedLimitBytes,
                  (long) (1e9 * asked.secondsElapsed())),
              Duration.ofMillis((long) (1e3 * seconds)));
      newestSeen = reply.newestId();
      listing = reply.first();
      if (listing.isEmpty()) {
        log.info(
            "The catalog refused a plan for request {}, whose cut began {}",
            request,
            reply
                .time()
                .since(began)
                .map(age -> age.toMillis() + " ms ago")
                .orElse("under another leader"));
        return Optional.empty();
      }
      PlanListing listed = listing.get();
      duplicate = !listed.header().body().equals(header.body());
      return Optional.of(
          duplicate ? archive.read(listed) : plan.published(listed.id(), listed.publishedAt()));
    }

    @Override
    public void close() {
      ticket.close();
    }
  }
}
