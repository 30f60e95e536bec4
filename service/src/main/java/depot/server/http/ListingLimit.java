package depot.server.http;

import depot.runtime.Timing;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Bounds how many lists are being built for each caller. A list is gathered from other nodes, and
/// takes megabytes before there is a reply to charge. Reads of one plan or request count too: each
/// is an entry in the catalog's log, which the plans that are being published need.
final class ListingLimit {
  private enum Listing {
    ALL_LOADS(2),
    LOADS_OF_A_PARTITION(16),
    STATUS(16),
    PLANS(16),
    REQUESTS(16),
    RECEIPTS(16),
    ROAD_BLOCK(8),
    ONE_PLAN(64),
    /// These may wait seconds for memory, and must not keep the latest plan from being read.
    FILE_OF_A_PLAN(64),
    /// These spend most of their time waiting for the request's end.
    ONE_REQUEST(256);

    final int atOnce;

    Listing(int atOnce) {
      this.atOnce = atOnce;
    }
  }

  private record Share(Caller caller, Listing listing) {}

  private final Map<Share, Semaphore> turns = new ConcurrentHashMap<>();

  /// The route of a read, which first waits for its caller's turn if it builds a list.
  Router.Route limited(Router.Match read, Caller caller) {
    return call -> {
      Optional<Listing> listing = listingOf(read.pattern(), call);
      if (listing.isEmpty()) {
        return read.route().answer(call);
      }
      Semaphore turn =
          turns.computeIfAbsent(
              new Share(caller, listing.get()), it -> new Semaphore(it.listing().atOnce, true));
      if (!turn.tryAcquire(Timing.CLIENT_READ.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new ProblemException(
            429,
            "this node is answering %s such reads for this token already; ask again later"
                .formatted(listing.get().atOnce));
      }
      try {
        return read.route().answer(call);
      } finally {
        turn.release();
      }
    };
  }

  private static Optional<Listing> listingOf(String pattern, HttpCall call) {
    return Optional.ofNullable(
        switch (pattern) {
          case "/v1/loads" ->
              call.query("partition").isPresent()
                  ? Listing.LOADS_OF_A_PARTITION
                  : Listing.ALL_LOADS;
          case "/v1/road-blocks/{id}" -> Listing.ROAD_BLOCK;
          case "/v1/status" -> Listing.STATUS;
          case "/v1/plans" -> Listing.PLANS;
          case "/v1/requests" -> Listing.REQUESTS;
          case "/v1/partitions/{p}/receipts" -> Listing.RECEIPTS;
          case "/v1/requests/{id}" -> Listing.ONE_REQUEST;
          case "/v1/plans/latest", "/v1/plans/{id}" -> Listing.ONE_PLAN;
          default -> pattern.startsWith("/v1/plans/") ? Listing.FILE_OF_A_PLAN : null;
        });
  }
}
