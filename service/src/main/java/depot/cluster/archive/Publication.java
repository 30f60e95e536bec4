package depot.cluster.archive;

import depot.plan.Plan;
import depot.plan.Publisher;
import depot.search.Deadline;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Publishes the plan for one request: first the body goes to two machines, then its header to the
/// chain. So whatever the chain lists can be read.
public final class Publication implements Publisher {
  private static final Logger log = LoggerFactory.getLogger(Publication.class);

  /// Outlasts an election in the catalog.
  private static final double MOST_SECONDS = 6;

  /// For a plan whose patience is spent.
  private static final double LEAST_SECONDS = 2;

  private final Archive archive;
  private final Chain chain;
  private final Shelves shelves;
  private final String request;
  private final String ticketPrefix;
  private final long unnamedLimitBytes;
  private int turnsTaken;
  private Optional<Listing> listing = Optional.empty();

  Publication(
      Archive archive,
      Chain chain,
      Shelves shelves,
      String request,
      String ticketPrefix,
      long unnamedLimitBytes) {
    this.archive = archive;
    this.chain = chain;
    this.shelves = shelves;
    this.request = request;
    this.ticketPrefix = ticketPrefix;
    this.unnamedLimitBytes = unnamedLimitBytes;
  }

  @Override
  public Optional<Turn> awaitTurn(Deadline patience) {
    var ticket = new Ticket(chain, ticketPrefix + "/" + turnsTaken++);
    try {
      OptionalLong newestSeen = ticket.await(patience);
      if (newestSeen.isPresent()) {
        return Optional.of(new HeldTurn(ticket, newestSeen.getAsLong(), patience));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    ticket.close();
    return Optional.empty();
  }

  /// Where the plan stands in the chain, once it is published.
  public Optional<Listing> listing() {
    return listing;
  }

  private static long[] versionsOf(Plan plan) {
    var versions = new long[plan.coverage().entries().getLast().partition() + 1];
    Arrays.fill(versions, -1);
    plan.coverage().entries().forEach(entry -> versions[entry.partition()] = entry.version());
    return versions;
  }

  private final class HeldTurn implements Turn {
    private final Ticket ticket;
    private final Deadline patience;
    private long newestSeen;

    HeldTurn(Ticket ticket, long newestSeen, Deadline patience) {
      this.patience = patience;
      this.ticket = ticket;
      this.newestSeen = newestSeen;
    }

    @Override
    public Optional<Plan> publish(Plan plan) {
      try {
        Body body = Body.of(plan);
        Header header = Header.of(request, plan, body);
        Optional<List<String>> holders = shelves.save(body, header.body());
        if (holders.isPresent()) {
          return list(plan, header, holders.get());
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
    private Optional<Plan> list(Plan plan, Header header, List<String> holders)
        throws ArchiveUnavailableException {
      double seconds = Math.clamp(patience.secondsLeft(), LEAST_SECONDS, MOST_SECONDS);
      Findings findings =
          chain.submit(
              new Command.Publish(header, versionsOf(plan), holders, newestSeen, unnamedLimitBytes),
              Duration.ofMillis((long) (1e3 * seconds)));
      newestSeen = findings.newestId();
      listing = findings.first();
      if (listing.isEmpty()) {
        return Optional.empty();
      }
      boolean ours = listing.get().header().body().equals(header.body());
      return Optional.of(ours ? plan.withId(listing.get().id()) : archive.read(listing.get()));
    }

    @Override
    public void close() {
      ticket.close();
    }
  }
}
