package depot.cluster.archive;

import depot.cluster.archive.PlanChainReply.TicketState;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.tree.OpenLoadTotals;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.LastStepTimes;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.SiteIdRequest;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Publishes the plan for one request: first the body goes to two machines, then its header to the
/// chain. So whatever the chain lists can be read.
///
/// The header goes with the time that the catalog's leader gave before the cut was pinned. However
/// long this node stalls after that, the chain refuses the plan once five seconds have passed.
///
/// A plan waits for one commit of the catalog, and its reservation for another. There are more only
/// while it waits in the [PublicationQueue]. Its [site ids][SiteIdLease] are taken meanwhile.
public final class ArchivePublisher implements PlanPublisher {
  private static final Logger log = LoggerFactory.getLogger(ArchivePublisher.class);

  /// Longer than an election in the catalog.
  private static final double MAX_COMMIT_SECONDS = 6;

  /// The commit's timeout when the plan's deadline has already passed.
  private static final double MIN_COMMIT_SECONDS = 2;

  /// A planner that has lost this many reservations renews its next, which then cannot be evicted
  /// while it lives. Otherwise quicker plans could overtake it for ever.
  static final int LOST_RESERVATIONS_BEFORE_RENEWING = 2;

  /// So does one with less time than this until its question is refused, which is then over two
  /// seconds late. On starved machines, two lost attempts would take all of that time.
  private static final double SECONDS_LEFT_BEFORE_RENEWING = 7.5;

  /// Once this many attempts have left bodies that were not listed, each further one waits twice as
  /// long as the last. Such bodies stay on the disks until they are swept.
  private static final int UNLISTED_BODIES_BEFORE_PAUSING = 4;

  private static final double FIRST_PAUSE_SECONDS = 0.1;

  /// A pause takes at most this share of the time until the question is refused.
  private static final double MAX_PAUSE_SHARE = 0.05;

  /// Leaves room for the rest of the call that carries a body.
  private static final int MAX_BODY_BYTES = RpcTransport.MAX_MESSAGE_BYTES - (64 << 10);

  private static final int MAX_OPEN_LOADS_IF_TOO_LARGE = 1_000;

  private static final String NO_CATALOG =
      "the catalog has no leader that answers. See 'depot status', start the nodes that are down,"
          + " and ask again";

  private final PlanArchive archive;
  private final PlanChainClient chain;
  private final PlanBodyClient bodies;
  private final String request;
  private final Requester requester;
  private final Deadline awaited;
  private final String planner;
  private final long unnamedLimitBytes;
  private final SiteIdLease siteIds;
  private @Nullable PublicationTicket ticket;

  /// The ticket for which the chain may hold a reservation. The thread that renews it reads this.
  private volatile @Nullable PublicationTicket reserved;

  private @Nullable CheckedDrops drops;
  private int lostReservations;
  private int savedBodies;
  private volatile PlanBodyClient.Staging staged = PlanBodyClient.Staging.NONE;
  private volatile boolean closed;
  private volatile @Nullable PlanListing found;
  private volatile @Nullable PlanOutcome finalRefusal;
  private String lastFailure = NO_CATALOG;
  private boolean duplicate;
  private boolean inDoubt;
  private CompletableFuture<Void> lateCopies = CompletableFuture.allOf();
  private Optional<PlanListing> listing = Optional.empty();

  /// @param awaited from when the request was asked until its client may be told that it has failed
  ArchivePublisher(
      PlanArchive archive,
      PlanChainClient chain,
      PlanBodyClient bodies,
      String request,
      Requester requester,
      Deadline awaited,
      String planner,
      long unnamedLimitBytes) {
    this.archive = archive;
    this.chain = chain;
    this.bodies = bodies;
    this.request = request;
    this.requester = requester;
    this.awaited = awaited;
    this.planner = planner;
    this.unnamedLimitBytes = unnamedLimitBytes;
    this.siteIds = new SiteIdLease(chain);
  }

  /// From now on, a plan is published only if its cut of these drops passes their check, and the
  /// catalog then records that cut.
  public void publishOnlyCutsOf(CheckedDrops checked) {
    drops = checked;
  }

  @Override
  public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
    release();
    Duration timeLeft = timeout.timeLeft();
    pauseAfterUnlistedBodies();
    Optional<LeaderTime> time = chain.catalog().leaderTime(timeLeft);
    // The time left is read after the leader's clock, so the ticket expires early and never late.
    long validNanos = awaited.timeLeft().toNanos();
    ticket = time.map(it -> new PublicationTicket(request, planner, it, validNanos)).orElse(null);
    return time.map(LeaderTime::timeOfDay).or(() -> fail(NO_CATALOG));
  }

  private void pauseAfterUnlistedBodies() {
    if (savedBodies < UNLISTED_BODIES_BEFORE_PAUSING) {
      return;
    }
    double seconds = Math.scalb(FIRST_PAUSE_SECONDS, savedBodies - UNLISTED_BODIES_BEFORE_PAUSING);
    Deadline pause = awaited.fromNow(Math.min(seconds, MAX_PAUSE_SHARE * awaited.secondsLeft()));
    try {
      while (!pause.passed() && !closed) {
        Thread.sleep(Timing.Archive.QUEUE_POLL_PAUSE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public Optional<Coverage> reserve(Coverage pinned, Deadline timeout) {
    PublicationTicket current = currentTicket();
    boolean renewing =
        lostReservations >= LOST_RESERVATIONS_BEFORE_RENEWING
            || awaited.secondsLeft() < SECONDS_LEFT_BEFORE_RENEWING;
    var reserve = new PlanChainCommand.Reserve(current, requester, pinned, renewing);
    if (!PlanChainClient.fits(reserve)) {
      // Over about 15,000 partitions, or thousands of open loads. The plan may be overtaken.
      return Optional.of(pinned);
    }
    reserved = current;
    try {
      PlanChainReply reply = chain.submit(reserve, timeout.timeLeft());
      while (reply.ticket() == TicketState.QUEUE_FULL && !timeout.passed()) {
        Thread.sleep(Timing.Archive.FULL_QUEUE_PAUSE);
        reply = chain.submit(reserve, timeout.timeLeft());
      }
      if (reply.ticket() != TicketState.RESERVED) {
        reserved = null;
        return refused(current, reply);
      }
      if (isClosedWithoutPlan(reply)) {
        return refused(current, reply);
      }
      if (renewing) {
        Thread.startVirtualThread(() -> renewWhileReserved(current));
      }
      Coverage cut = pinned.raisedTo(reply.raised());
      if (drops != null) {
        drops.expectFinalAudit(cut);
      }
      return Optional.of(cut);
    } catch (ArchiveUnavailableException _) {
      return fail(NO_CATALOG);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  @Override
  public LastStepTimes lastStepTimes() {
    return chain.lastStepTimes();
  }

  @Override
  public void expectCertificate(Question question, Certificate certificate) {
    staged = bodies.stage(() -> PlanBody.back(question, List.of(), certificate));
  }

  @Override
  public void expectSiteIds(SiteIdRequest request) {
    siteIds.prefetch(request);
  }

  @Override
  public OptionalLong takeSiteIds(SiteIdRequest request, Deadline timeout) {
    OptionalLong first = siteIds.await(request, timeout);
    if (first.isEmpty()) {
      lastFailure = NO_CATALOG;
    }
    return first;
  }

  @Override
  public Optional<Plan> publish(Plan plan) {
    PublicationTicket current = currentTicket();
    if (!current.cutBegan().timeOfDay().equals(plan.issuedAt())) {
      throw new IllegalStateException(
          "a plan issued at %s, but the last cut began at %s"
              .formatted(plan.issuedAt(), current.cutBegan()));
    }
    if (drops == null) {
      return publish(plan, current, null);
    }
    Comparison found = drops.comparisonOf(plan.coverage(), commitTimeout()).orElse(null);
    if (found == null) {
      return fail(
          "its cut could not be compared with the catalog's records in time. See 'depot status',"
              + " and ask again");
    }
    boolean idIsTaken;
    try {
      // A restore skips ids only after its plans are back. Until then, a plan would take one of
      // theirs.
      idIsTaken = !found.records().restoring().isEmpty() && !chain.hasSkippedIds(commitTimeout());
    } catch (ArchiveUnavailableException _) {
      return fail(NO_CATALOG);
    }
    // Nor is the schedule's published as a partial plan: a date has only one.
    if (idIsTaken || (requester == Requester.SCHEDULE && !found.restoring().isEmpty())) {
      String reason = found.causesAmong(found.restoring()).getLast().detail();
      finalRefusal = new PlanOutcome.Unavailable(reason, List.copyOf(found.restoring()));
      return fail(reason);
    }
    SortedSet<Integer> failed = plan.coverage().partitions();
    failed.removeAll(found.sound().partitions());
    if (drops != null) {
      SortedSet<Integer> overlooked = found.lacking().partitions();
      overlooked.removeAll(drops.partitions());
      failed.addAll(overlooked);
    }
    if (failed.isEmpty()) {
      return publish(plan, current, found.advance());
    }
    return fail(
        found.causesAmong(failed).stream()
            .map(MissingPartitions::detail)
            .findFirst()
            .orElse(
                "partitions %s were not compared with the catalog's records. See 'depot status', and ask again"
                    .formatted(failed)));
  }

  private Optional<Plan> publish(
      Plan plan, PublicationTicket current, RecordCommand.@Nullable Advance compared) {
    // A plan names no shard's share of a load, but each partition's total.
    List<OpenLoad> open = archive.openLoadsIn(plan.coverage()).orElse(null);
    if (open == null) {
      return fail("its open loads could not be counted. See 'depot status', and ask again");
    }
    plan = archive.asOwn(withCut(plan, cut -> cut.withOpenLoads(open)));
    try {
      PlanBody body = PlanBody.of(plan);
      if (body.bytes().length > MAX_BODY_BYTES) {
        plan =
            withCut(
                plan,
                cut ->
                    cut.withOpenLoads(
                        OpenLoadTotals.beyond(MAX_OPEN_LOADS_IF_TOO_LARGE, cut.openLoads())));
        body = PlanBody.of(plan);
      }
      if (body.bytes().length > MAX_BODY_BYTES) {
        return failForGood(
            "the plan has %s bytes, and the limit is %s. Ask for fewer sites, depots, columns or values of k"
                .formatted(body.bytes().length, MAX_BODY_BYTES));
      }
      PlanHeader header =
          PlanHeader.of(request, chain.seriesOf(plan.question(), commitTimeout()), plan, body);
      // Read before the body is saved, and never again: see PlanChain.MAX_LAG.
      long newestSeen = chain.newestSeen();
      if (siteIds.predatesARestore(newestSeen)) {
        return fail("a restore began meanwhile. Ask again when it has ended");
      }
      savedBodies++;
      log.debug("Saving a body of {} bytes", body.bytes().length);
      PlanBodyClient.Saved saved = bodies.save(body, header.body(), staged).orElse(null);
      if (saved == null) {
        log.warn("Too few machines saved the plan for request {}", request);
        return fail(
            "too few machines could save it. See 'depot status' for nodes that are down or have"
                + " full disks, and ask again");
      }
      Optional<Plan> published =
          list(
              plan,
              new PlanChainCommand.Publish(
                  header,
                  requester,
                  current,
                  versionsOf(plan.coverage(), plan.missing()),
                  saved.holders(),
                  newestSeen,
                  unnamedLimitBytes,
                  (long) (1e9 * awaited.secondsElapsed()),
                  compared,
                  VersionFloors.packOthers(VersionFloors.of(plan.coverage()))));
      listing
          .filter(_ -> !duplicate)
          .ifPresent(it -> lateCopies = saved.listLateCopies(it, newestSeen, this::tell));
      return published;
    } catch (ArchiveUnavailableException e) {
      log.warn("The plan for request {} may not be published: {}", request, e.getMessage());
      inDoubt = true;
      return fail(NO_CATALOG);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private static Plan withCut(Plan plan, UnaryOperator<Coverage> change) {
    Coverage changed = change.apply(plan.coverage());
    return changed.equals(plan.coverage())
        ? plan
        : plan.toBuilder()
            .coverage(changed)
            .smallerPlans(plan.smallerPlans().stream().map(it -> withCut(it, change)).toList())
            .build();
  }

  /// Does not wait: if the catalog never hears of it, those behind will evict the reservation.
  @Override
  public void release() {
    PublicationTicket held = reserved;
    reserved = null;
    if (held != null) {
      Thread.startVirtualThread(() -> tell(new PlanChainCommand.Release(held)));
    }
  }

  @Override
  public String lastFailure() {
    return lastFailure;
  }

  /// Whether the catalog has said that the request is closed, so that no attempt can succeed.
  public boolean isClosed() {
    return closed;
  }

  /// How the request ends, if it has turned out that no further attempt could be published.
  public Optional<PlanOutcome> finalRefusal() {
    return Optional.ofNullable(finalRefusal);
  }

  /// Asks the catalog whether the request is closed or has a plan. Any thread may call it.
  public void checkIfClosed() {
    Optional<PlanChainReply> trace = archive.tryTrace(request, Timing.CLIENT_READ);
    trace.flatMap(PlanChainReply::first).ifPresent(plan -> found = plan);
    if (trace.filter(ArchivePublisher::isClosedWithoutPlan).isPresent()) {
      closed = true;
    }
  }

  /// The request's plan, if [#checkIfClosed] has seen one. Another planner may have published it.
  public Optional<PlanListing> foundPlan() {
    return Optional.ofNullable(found);
  }

  private static boolean isClosedWithoutPlan(PlanChainReply reply) {
    return Objects.equals(reply.closed(), true) && reply.first().isEmpty();
  }

  /// The plan's entry in the chain, once it is published.
  public Optional<PlanListing> listing() {
    return listing;
  }

  /// Whether the catalog has left a plan unanswered, whose entry may yet commit.
  public boolean isInDoubt() {
    return inDoubt && !closed;
  }

  /// Whether the [#listing] is that of a plan which the request had already.
  public boolean wasDuplicate() {
    return duplicate;
  }

  /// Returns once each copy that was still on its way at the publication is listed, or has failed.
  void awaitLateCopies() {
    lateCopies.join();
  }

  /// Those of shard 0, by partition, with -1 for one that is not covered.
  static long[] versionsOf(Coverage cut) {
    return versionsOf(cut, List.of());
  }

  private static long[] versionsOf(Coverage cut, List<Integer> missing) {
    int last = missing.stream().reduce(cut.entries().getLast().partition(), Math::max);
    var versions = new long[last + 1];
    Arrays.fill(versions, -1);
    cut.entries().stream()
        .filter(entry -> entry.shard().isRoot())
        .forEach(entry -> versions[entry.partition()] = entry.version());
    return versions;
  }

  /// If another attempt has already answered the request, its plan is the one returned.
  private Optional<Plan> list(Plan plan, PlanChainCommand.Publish publish)
      throws ArchiveUnavailableException, InterruptedException {
    PlanChainReply reply = chain.submit(publish, commitTimeout());
    // The chain lists a waiting plan by itself. Each poll moves its clock on, so the wait ends.
    while (reply.ticket() == TicketState.RESERVED) {
      Thread.sleep(Timing.Archive.QUEUE_POLL_PAUSE);
      reply = chain.submit(new PlanChainCommand.Renew(publish.ticket()), commitTimeout());
    }
    boolean wasReserved = reserved != null;
    reserved = null;
    listing = reply.first();
    if (listing.isEmpty()) {
      lostReservations += wasReserved ? 1 : 0;
      String name = publish.header().name();
      if (requester == Requester.USER && name != null && reply.scheduleNames().contains(name)) {
        return failForGood(
            "the name '%s' is reserved for the schedule and for administrators; choose another"
                .formatted(name));
      }
      if (drops != null) {
        // The reason may be partitions that this node has not heard of.
        drops.refreshPartitions();
      }
      return refused(publish.ticket(), reply);
    }
    PlanListing listed = listing.get();
    duplicate = !listed.header().body().equals(publish.header().body());
    return Optional.of(
        duplicate ? archive.read(listed) : plan.published(listed.id(), listed.publishedAt()));
  }

  private Duration commitTimeout() {
    double seconds = Math.clamp(awaited.secondsLeft(), MIN_COMMIT_SECONDS, MAX_COMMIT_SECONDS);
    return Duration.ofMillis((long) (1e3 * seconds));
  }

  private PublicationTicket currentTicket() {
    if (ticket == null) {
      throw new IllegalStateException("no cut has begun for request " + request);
    }
    return ticket;
  }

  private <T> Optional<T> refused(PublicationTicket refused, PlanChainReply reply) {
    Optional<Duration> age = reply.time().since(refused.cutBegan());
    log.info(
        "The catalog refused a cut for request {}, which began {}",
        request,
        age.map(it -> it.toMillis() + " ms ago").orElse("under another leader"));
    if (isClosedWithoutPlan(reply)) {
      closed = true;
      return fail("the request was cancelled or refused meanwhile. Ask again");
    }
    if (age.isEmpty()) {
      return fail("the catalog's leader changed meanwhile. See 'depot status', and ask again");
    }
    if (refused.ageIfValid(reply.time()).isEmpty()) {
      return fail(
          "it was not audited and saved in time; its cut was %s ms old. See 'depot status' for slow"
                  .formatted(age.get().toMillis())
              + " nodes, or allow more seconds");
    }
    return fail(
        "the request was closed, or other plans with newer drops came first. See GET /v1/requests,"
            + " and ask again");
  }

  private <T> Optional<T> failForGood(String reason) {
    finalRefusal = new PlanOutcome.Unanswerable(reason);
    return fail(reason);
  }

  private <T> Optional<T> fail(String reason) {
    lastFailure = reason;
    return Optional.empty();
  }

  private void renewWhileReserved(PublicationTicket held) {
    try {
      while (held.equals(reserved)) {
        // Not one after another, since a slow commit would then cost the reservation.
        Thread.startVirtualThread(() -> tell(new PlanChainCommand.Renew(held)));
        Thread.sleep(Timing.Archive.RENEWAL_PERIOD);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void tell(PlanChainCommand command) {
    try {
      chain.submit(command, Timing.Membership.BACKGROUND_COMMIT);
    } catch (ArchiveUnavailableException _) {
      // At worst a reservation is evicted, which costs another pin, or a copy awaits repair.
    }
  }
}
