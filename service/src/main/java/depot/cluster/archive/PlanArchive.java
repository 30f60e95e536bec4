package depot.cluster.archive;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.membership.PlanCopies;
import depot.cluster.partition.Marks;
import depot.cluster.partition.OpenLoadCounts;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.AggregationTree;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The published plans, from any node: their order is in the catalog, and their bodies are stored
/// on three machines.
public final class PlanArchive {

  /// What the final note of a withdrawn request has, as the package `jobs` writes and reads it.
  private static final String WITHDRAWN = "\"state\":{\"state\":\"withdrawn\"}";

  private static final String PLAN_DELETED =
      "{\"question\":{\"json\":\"\",\"seconds\":0.0,\"requester\":\"%s\"},"
          + "\"askedAtMillis\":0,"
          + WITHDRAWN
          + "}";

  /// A file of the log, and the megabyte after which a replica soon takes a checkpoint.
  private static final int PADDING_BYTES = 5 << 20;

  private static final int PADDING_COMMAND_BYTES = 256 << 10;

  /// The [age][#ageOf] of a reading in nanoseconds, or -1 if the node cannot tell.
  private static final RpcMethod<LeaderTime, Long> AGE =
      RpcMethod.of("archive.age-of-reading", LeaderTime.class, Long.class);

  private record CachedFront(String key, PlanBody front) {}

  private final Topology topology;
  private final Peers peers;
  private final PlanChainClient chain;
  private final AtomicReference<Supplier<Marks>> unrecordedVersions =
      new AtomicReference<>(() -> Marks.NONE);
  private final PlanBodyStore store;
  private final PlanBodyClient bodies;
  private final UnlistedBodies unlisted;
  private final PlanRepair repair;
  private final EarlierPlans earlierPlans;
  private final long unnamedLimitBytes;

  /// Nearly every read is of the latest plan.
  private volatile @Nullable CachedFront lastRead;

  private volatile boolean level3Begun;

  /// @param unnamedLimitBytes beyond this, the oldest plans without a name expire
  public PlanArchive(
      Topology topology, Peers peers, Catalog catalog, Path directory, long unnamedLimitBytes) {

    this.store = new PlanBodyStore(directory);
    this.topology = topology;
    this.chain = new PlanChainClient(catalog);
    this.bodies = new PlanBodyClient(store, topology, peers);
    this.unlisted = new UnlistedBodies(peers, chain, store);
    this.repair = new PlanRepair(topology, chain, store, bodies, unlisted, System::nanoTime);
    this.unnamedLimitBytes = unnamedLimitBytes;
    this.peers = peers;
    this.earlierPlans = new EarlierPlans(this, chain);
    peers.serve(AGE, (time, _) -> chain.ageOf(time).map(Duration::toNanos).orElse(-1L));
  }

  /// Publishes at most one plan for a request, however many planners work on it.
  ///
  /// @param awaited from when the request was asked until its client may be told that it has
  ///   failed. No plan is published after that
  public ArchivePublisher publisherFor(String request, Requester requester, Deadline awaited) {
    return new ArchivePublisher(
        this, chain, bodies, request, requester, awaited, topology.self().id(), unnamedLimitBytes);
  }

  /// The same for a request that is asked now, and awaited for a day.
  public ArchivePublisher publisherFor(String request, Requester requester) {
    return publisherFor(request, requester, Timeouts.after(Duration.ofDays(1)));
  }

  Optional<List<OpenLoad>> openLoadsIn(Coverage cut) {
    return new OpenLoadCounts(topology, peers).openIn(cut);
  }

  /// The latest plan, of any name or of the one given: see [PlanChain]. If it has been deleted,
  /// only its id is found.
  public PlanChainReply latest(@Nullable String name) throws ArchiveUnavailableException {
    return chain.read(new PlanChainCommand.Latest(name), Timing.CLIENT_READ);
  }

  /// The same as [#latest] of any name, if there were no other names than these.
  public PlanChainReply latestAmong(SortedSet<String> names) throws ArchiveUnavailableException {
    return new LatestAmongNames(chain).find(names);
  }

  /// Removes a plan from the chain, and its body from the disks.
  ///
  /// Its request is withdrawn first. Otherwise a planner that has not heard of the plan would make
  /// another, and so would the schedule.
  public void delete(long id) throws ArchiveUnavailableException {
    PlanListing listing =
        chain
            .submit(new PlanChainCommand.Before(id + 1, null, 1), Timing.CLIENT_COMMIT)
            .first()
            .filter(found -> found.id() == id)
            .orElse(null);
    if (listing == null) {
      return;
    }
    String request = listing.header().request();
    boolean scheduled = request.startsWith(Requester.SCHEDULED_ID_PREFIX);
    closeForGood(request, PLAN_DELETED.formatted(scheduled ? "schedule" : "user"));
    chain.submit(new PlanChainCommand.Delete(id), Timing.CLIENT_COMMIT);
    unlisted.deleteEverywhere(listing);
  }

  /// Deletes the named plans that were listed longer ago than the retention period, and returns
  /// their ids. Only the chain's own clock counts, which cannot jump, and stands still while the
  /// catalog is down.
  public List<Long> expireNamed(Duration retention) throws ArchiveUnavailableException {
    beginLevel3();
    long seconds = retention.plusNanos(999_999_999).toSeconds();
    var expired = new ArrayList<Long>();
    for (PlanListing listing :
        chain
            .list(
                id -> new PlanChainCommand.Aged(seconds, id, PlanChainClient.PAGE_PLANS),
                Timing.CLIENT_COMMIT)
            .plans()) {
      delete(listing.id());
      expired.add(listing.id());
    }
    return expired;
  }

  /// Tells the chain once to apply the rules of format level 3, which a new chain lacks too.
  public void beginLevel3() throws ArchiveUnavailableException {
    if (!level3Begun) {
      chain.submit(new PlanChainCommand.BeginLevel3(), Timing.CLIENT_COMMIT);
      level3Begun = true;
    }
  }

  /// Writes enough to the catalog's log for every replica to begin a new file of it.
  public void padLog() throws ArchiveUnavailableException {
    // Large entries are compressed.
    var noise = new byte[PADDING_COMMAND_BYTES];
    new SplittableRandom(0).nextBytes(noise);
    var padding = new PlanChainCommand.Trace(Base64.getEncoder().encodeToString(noise), null);
    for (int bytes = 0; bytes < PADDING_BYTES; bytes += PADDING_COMMAND_BYTES) {
      chain.submit(padding, Timing.CLIENT_COMMIT);
    }
  }

  /// Takes the questions out of the notes on all requests but these.
  public void forgetQuestions(List<String> running) throws ArchiveUnavailableException {
    chain.submit(new PlanChainCommand.ForgetQuestions(running), Timing.CLIENT_COMMIT);
    chain.submit(new PlanChainCommand.ForgetPositions(), Timing.CLIENT_COMMIT);
  }

  /// The newest plan first.
  public List<PlanListing> listAll(Duration timeout) throws ArchiveUnavailableException {
    return chain
        .list(id -> new PlanChainCommand.Before(id, null, PlanChainClient.PAGE_PLANS), timeout)
        .plans();
  }

  /// Reserves the name of a planner's schedule, in place of any that it had before.
  ///
  /// @param name absent if it has no schedule
  /// @param stillDue is asked once the catalog's clock is read, so that any later reservation wins
  /// @return whether it was still due
  public boolean reserveName(String planner, @Nullable String name, BooleanSupplier stillDue)
      throws ArchiveUnavailableException {
    LeaderTime now = chain.submit(new PlanChainCommand.ReadClock(), Timing.CLIENT_COMMIT).time();
    if (!stillDue.getAsBoolean()) {
      return false;
    }
    chain.submit(new PlanChainCommand.ReserveName(planner, name, now), Timing.CLIENT_COMMIT);
    return true;
  }

  /// From now on, no user's plan for this request is published under that name.
  public void refuseName(String request, String name) throws ArchiveUnavailableException {
    chain.submit(new PlanChainCommand.RefuseName(request, name), Timing.CLIENT_COMMIT);
  }

  /// Up to `limit` plans with ids below `id`, the newest first.
  public PlanChainReply before(long id, @Nullable String name, int limit)
      throws ArchiveUnavailableException {
    return chain.read(new PlanChainCommand.Before(id, name, limit), Timing.CLIENT_READ);
  }

  /// The plan that answered a request, and the note stored with the request. Only the notes on the
  /// most recent requests are kept.
  ///
  /// @param note if given, replaces the note on a request that is not closed
  public PlanChainReply trace(String request, @Nullable String note)
      throws ArchiveUnavailableException {
    Duration timeout = note == null ? Timing.CLIENT_READ : Timing.CLIENT_COMMIT;
    return chain.submit(new PlanChainCommand.Trace(request, note), timeout);
  }

  /// The same as [#trace] without a new note; or empty if the catalog does not answer in time.
  public Optional<PlanChainReply> tryTrace(String request, Duration timeout) {
    try {
      return Optional.of(chain.submit(new PlanChainCommand.Trace(request, null), timeout));
    } catch (ArchiveUnavailableException _) {
      return Optional.empty();
    }
  }

  /// Ends a request with a final note, so that no plan is published for it afterwards. Returns the
  /// plan or final note that was recorded earlier, if there is one.
  public PlanChainReply close(String request, String note) throws ArchiveUnavailableException {
    return chain.submit(new PlanChainCommand.Close(request, note), Timing.CLIENT_COMMIT);
  }

  /// The same as [#close], unless the request has another note than the one that was seen.
  public PlanChainReply closeAsNoted(String request, @Nullable String seen, String note)
      throws ArchiveUnavailableException {
    return chain.submit(
        new PlanChainCommand.CloseAsNoted(request, seen, note), Timing.CLIENT_COMMIT);
  }

  /// The same as [#close], but this note of a withdrawal replaces that of a refusal.
  public void closeForGood(String request, String note) throws ArchiveUnavailableException {
    chain.submit(new PlanChainCommand.Withdraw(request, note), Timing.CLIENT_COMMIT);
  }

  /// Reads the clock of the catalog's leader, without a commit. Planners do so regularly, to be
  /// able to tell the [age][#ageOf] of a reading after that leader is gone.
  public Optional<LeaderTime> leaderTime(Duration timeout) {
    return chain.leaderTime(timeout);
  }

  /// How long ago a leader of the catalog read its clock, by monotonic clocks alone. Empty if this
  /// node has had no reply from that leader. See [#leaderTime].
  public Optional<Duration> ageOf(LeaderTime time) {
    return chain.ageOf(time);
  }

  /// The same by the planners' clocks, for a leader that this node never heard from. The one that
  /// published a plan has heard from the leader under which its cut began.
  public Optional<Duration> ageByThePlanners(LeaderTime time, Duration timeout) {
    List<String> planners =
        topology.map().members().stream()
            .filter(it -> it.has(NodeRole.PLANNER))
            .map(Member::id)
            .toList();
    long askedNanos = System.nanoTime();
    return BoundedFanOut.map(
            peers.detector().unsuspected(planners),
            planner -> peers.tryCall(planner, AGE, time, timeout).orElse(-1L))
        .stream()
        .filter(nanos -> nanos >= 0)
        .max(Long::compare)
        .map(nanos -> Duration.ofNanos(nanos + System.nanoTime() - askedNanos));
  }

  /// Undoes [#close], for a request that is asked again, unless its final note is another by now.
  public void reopen(String request, String note) throws ArchiveUnavailableException {
    chain.submit(new PlanChainCommand.Reopen(request, note), Timing.CLIENT_COMMIT);
  }

  /// A plan whose certificate has its bound but not its rows.
  public Plan readWithoutRows(PlanListing listing, Duration timeout)
      throws ArchiveUnavailableException {
    return front(listing, timeout).plan().published(listing.id(), listing.publishedAt());
  }

  /// A plan's JSON as it was stored, which is before it had an id.
  public byte[] readJson(PlanListing listing, Duration timeout) throws ArchiveUnavailableException {
    return front(listing, timeout).json();
  }

  public Plan read(PlanListing listing) throws ArchiveUnavailableException {
    return read(listing, Timing.CLIENT_READ);
  }

  /// @param timeout a large body gets the time for its bytes besides
  public Plan read(PlanListing listing, Duration timeout) throws ArchiveUnavailableException {
    Duration forBytes =
        Timeouts.slowTransfer(listing.header().bodyBytes()).minus(Timeouts.slowTransfer(0));
    return awaitBody(
            listing, timeout.plus(forBytes), () -> bodies.fetch(listing, PlanBody.Extent.WHOLE))
        .plan()
        .published(listing.id(), listing.publishedAt());
  }

  /// See [EarlierPlans#find].
  public Optional<Plan> earlier(Question question) throws ArchiveUnavailableException {
    return earlierPlans.find(question, Timing.Archive.WARM_START_TIMEOUT);
  }

  public EarlierPlans earlierPlans() {
    return earlierPlans;
  }

  /// From now on, this node takes no such plan for an [earlier][#earlier] one.
  public void neverStartFrom(Predicate<Plan> unfit) {
    earlierPlans.neverStartFrom(unfit);
  }

  /// With this cluster's identity, once every node can read that.
  Plan asOwn(Plan plan) {
    ClusterMap map = topology.map();
    return map.formatLevel() < FormatLevels.RELEASE_0_4 ? plan : plan.ofCluster(map.identity());
  }

  public ArchiveBackup backup() {
    return new ArchiveBackup(this, chain, bodies);
  }

  public UnlistedBodies unlistedBodies() {
    return unlisted;
  }

  /// Whether it is certain that no holder has the body, so that waiting for it is of no use.
  public boolean isLost(PlanListing plan) {
    // A node that has left the cluster may never answer.
    List<String> members =
        topology.map().members().stream().map(Member::id).filter(plan.holders()::contains).toList();
    try {
      return Threads.awaitAtMost(
              Timing.Archive.LOSS_CHECK_TIMEOUT,
              RuntimeException.class,
              () -> bodies.locate(members).lost(plan))
          .orElse(false);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /// Counts every published plan's copies on the disks of those of these nodes that hold it.
  public PlanCopies countCopies(Set<String> nodes) throws ArchiveUnavailableException {
    List<PlanListing> plans = listWithLateCopies(nodes.size());
    List<String> holders =
        plans.stream()
            .flatMap(plan -> plan.holders().stream())
            .distinct()
            .filter(nodes::contains)
            .toList();
    return bodies.locate(holders).summarize(plans);
  }

  /// A plan's last copy may be listed just after the plan, so under traffic some new plan always
  /// lacks one. Those that are listed now get a short time for it, and later ones are left out.
  private List<PlanListing> listWithLateCopies(int answeringNodes)
      throws ArchiveUnavailableException {
    List<PlanListing> plans = listAll(Timing.Archive.COUNT_TIMEOUT);
    int promised = topology.map().copiesToKeep();
    if (plans.isEmpty() || answeringNodes < promised) {
      return plans;
    }
    long newest = plans.getFirst().id();
    Predicate<PlanListing> awaitsCopy =
        plan -> plan.holders().size() < promised && !PlanChain.mayBeSwept(plan.id(), newest);
    Deadline limit = Timeouts.after(Timing.Archive.LATE_COPY_WAIT);
    for (Duration pause = Timing.Archive.FIRST_RECOUNT_PAUSE;
        plans.stream().anyMatch(awaitsCopy) && !limit.passed();
        pause = pause.multipliedBy(2)) {
      LockSupport.parkNanos(Timeouts.within(limit, pause).toNanos());
      plans =
          listAll(Timing.Archive.COUNT_TIMEOUT).stream().filter(it -> it.id() <= newest).toList();
    }
    return plans;
  }

  /// The catalog's records of the partitions, which are compared with them through a tree.
  public RecordCheck records(AggregationTree tree) {
    return new RecordCheck(topology, this, chain, tree, unrecordedVersions);
  }

  /// Why this node is not ready, if it is not. It is ready once it has a sound copy of each plan
  /// that is listed on it.
  public Optional<String> problem() {
    return repair.problem();
  }

  /// Warms up the JIT compiler: publishes a plan to a temporary chain in memory.
  public static PlanListing rehearse(Plan plan) throws ArchiveUnavailableException {
    var table = new PlanChain();
    var chain =
        new PlanChainClient(
            new Catalog() {
              @Override
              public Optional<byte[]> submit(String name, byte[] command, Duration timeout) {
                return Optional.of(table.apply(command, LeaderTime.NONE));
              }

              @Override
              public Optional<LeaderTime> leaderTime(Duration timeout) {
                return Optional.of(LeaderTime.NONE);
              }
            });
    PlanBody body = PlanBody.of(plan);
    var header = PlanHeader.of("rehearsal", "rehearsal", body.plan(), body);
    var ticket = new PublicationTicket(header.request(), "", LeaderTime.NONE, 0);
    chain.submit(
        new PlanChainCommand.Reserve(ticket, Requester.USER, plan.coverage(), false),
        Timing.CLIENT_COMMIT);
    long[] versions = ArchivePublisher.versionsOf(plan.coverage());
    return chain
        .submit(
            new PlanChainCommand.Publish(
                header, Requester.USER, ticket, versions, List.of(), 0, 0, 0),
            Timing.CLIENT_COMMIT)
        .first()
        .orElseThrow();
  }

  /// Warms up the calls between nodes that save and read a body, and stores nothing.
  ///
  /// @param rehearsed from [#rehearse], so no node has its body
  public void warmUp(PlanListing rehearsed) {
    List<String> holders =
        bodies.candidates(List.of(), _ -> true).stream()
            .limit(PlanBodyClient.COPIES)
            .map(Member::id)
            .toList();
    if (topology.isFirstPlanner()) {
      var _ = bodies.locate(holders);
    }
    var absent = new PlanListing(0, rehearsed.publishedAt(), rehearsed.header(), holders, false);
    var _ = bodies.fetch(absent, PlanBody.Extent.FRONT);
  }

  /// Verifies stored bodies, repairs missing copies and deletes unlisted bodies, if a round is due.
  /// Call it about once a second, from one thread.
  public void maintainIfDue() throws IOException {
    repair.runIfDue();
  }

  /// Runs one round of maintenance now.
  void maintain() throws IOException {
    repair.run();
  }

  /// A fetch that ends after the timeout still fills the cache, so the reader's next try succeeds.
  private PlanBody front(PlanListing listing, Duration timeout) throws ArchiveUnavailableException {
    String key = listing.header().body();
    CachedFront cached = lastRead;
    if (cached != null && cached.key().equals(key)) {
      return cached.front();
    }
    return awaitBody(
        listing,
        timeout,
        () -> {
          Optional<PlanBody> front = bodies.fetch(listing, PlanBody.Extent.FRONT);
          front.ifPresent(found -> lastRead = new CachedFront(key, found));
          return front;
        });
  }

  private static PlanBody awaitBody(
      PlanListing listing, Duration timeout, Callable<Optional<PlanBody>> fetch)
      throws ArchiveUnavailableException {
    Optional<PlanBody> body = Optional.empty();
    try {
      body = Threads.awaitAtMost(timeout, RuntimeException.class, fetch).flatMap(found -> found);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return body.orElseThrow(() ->
        new ArchiveUnavailableException(
            "none of the nodes that hold plan %s, %s, serves it now. See 'depot status', and ask again for %s"
                .formatted(listing.id(), listing.holders(), "/v1/plans/" + listing.id())));
  }
}
