package depot.cluster.archive;

import depot.plan.Plan;
import depot.plan.Publisher;
import depot.search.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Publishes the plan for one request: first the body goes to two machines, then its header to the
/// chain. So whatever the chain lists can be read.
final class Publication implements Publisher {
  private static final Logger log = LoggerFactory.getLogger(Publication.class);

  /// Outlasts an election in the catalog.
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private final Archive archive;
  private final Chain chain;
  private final Shelves shelves;
  private final String request;
  private final String ticketPrefix;
  private final long unnamedLimitBytes;
  private int turnsTaken;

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
        return Optional.of(new HeldTurn(ticket, newestSeen.getAsLong()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    ticket.close();
    return Optional.empty();
  }

  private final class HeldTurn implements Turn {
    private final Ticket ticket;
    private long newestSeen;

    HeldTurn(Ticket ticket, long newestSeen) {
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
      Findings findings =
          chain.submit(
              new Command.Publish(header, plan.coverage(), holders, newestSeen, unnamedLimitBytes),
              TIMEOUT);
      newestSeen = findings.newestId();
      if (findings.first().isEmpty()) {
        return Optional.empty();
      }
      Listing listing = findings.first().orElseThrow();
      boolean ours = listing.header().body().equals(header.body());
      return Optional.of(ours ? plan.withId(listing.id()) : archive.read(listing));
    }

    @Override
    public void close() {
      ticket.close();
    }
  }
}
