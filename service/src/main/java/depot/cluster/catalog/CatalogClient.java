package depot.cluster.catalog;

import depot.cluster.catalog.CatalogState.Command;
import depot.cluster.catalog.CatalogState.Verdict;
import depot.cluster.rpc.Backoff;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.LeaderSearches;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.shard.ShardTree;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Finds the catalog's leader, and submits commands to it.
public final class CatalogClient implements Catalog {
  private static final RpcMethod<byte[], Answer> SUBMIT =
      new RpcMethod<>("catalog.submit", MessageCodec.LOG_ENTRY, MessageCodec.json(Answer.class));
  private static final RpcMethod<RpcMethod.Empty, Answer> READ_CLOCK =
      RpcMethod.of("catalog.read-clock", Answer.class);

  /// These ask a member to pass the call above on to its leader.
  private static final RpcMethod<byte[], Answer> RELAY_SUBMIT =
      new RpcMethod<>("catalog.relay-submit", SUBMIT.request(), SUBMIT.reply());

  private static final RpcMethod<RpcMethod.Empty, Answer> RELAY_READ_CLOCK =
      RpcMethod.of("catalog.relay-read-clock", Answer.class);

  /// Each takes a connection to the leader, which lets members pass when it turns a crowd away.
  private static final int MAX_RELAYS = 64;

  private static final MapChange NO_CHANGE = new MapChange.Founded(List.of());

  /// How a [MapChange] ended.
  public sealed interface Outcome {
    record Accepted() implements Outcome {}

    record Refused(String reason) implements Outcome {}

    /// No answer came in time. It may yet be applied.
    record Unknown() implements Outcome {}
  }

  /// A member's answer: the verdict, or its time, if it leads; else perhaps who does.
  record Answer(Optional<byte[]> verdict, Optional<String> leader) {
    static final Answer NONE = new Answer(Optional.empty(), Optional.empty());
  }

  /// A member that answered as the leader, and when it was asked.
  private record KnownLeader(String member, long askedAtNanos) {}

  private final String process = UUID.randomUUID().toString();
  private final Peers peers;
  private final MapCache cache;
  private final CatalogState state;
  private final Function<Member, RpcEndpoint> endpoints;
  private final Supplier<Optional<Replica>> local;

  private final Semaphore relays = new Semaphore(MAX_RELAYS);
  private volatile String likelyLeader = "";
  private volatile KnownLeader successor = new KnownLeader("", System.nanoTime());
  private final Lock searching = new ReentrantLock();
  private volatile Deadline nextSearch = Timeouts.after(Duration.ZERO);

  /// @param endpoints where to reach each member
  /// @param state validates each command before this node sends or appends it
  /// @param local this node's replica of the catalog, while it has one
  public CatalogClient(
      Peers peers,
      MapCache cache,
      Function<Member, RpcEndpoint> endpoints,
      CatalogState state,
      Supplier<Optional<Replica>> local) {
    this.peers = peers;
    this.cache = cache;
    this.state = state;
    this.endpoints = endpoints;
    this.local = local;
    Supplier<String> identity = () -> cache.map().identity();
    var appended =
        new FenceMerger(
            identity, (command, deadline) -> answer(local.get(), command, deadline.timeLeft()));
    var relayed =
        new FenceMerger(identity, (command, deadline) -> relay(SUBMIT, command, deadline));
    peers.serve(
        SUBMIT,
        (command, deadline) -> {
          state.validate(command, cache.map().formatLevel());
          return appended.submit(command, deadline);
        });
    peers.serve(READ_CLOCK, (_, _) -> readClock(local.get().map(Replica::status)));
    peers.serve(RELAY_SUBMIT, relayed::submit);
    peers.serve(RELAY_READ_CLOCK, (empty, deadline) -> relay(READ_CLOCK, empty, deadline));
    cache.confirmBy(
        () -> confirmAndRefresh(NO_CHANGE, Timing.CLIENT_READ),
        change -> confirmAndRefresh(change, Timing.CLIENT_READ));
  }

  /// Makes one attempt, and none on a suspected leader, so that the caller is free to find the
  /// next.
  private <Q> Answer relay(RpcMethod<Q, Answer> method, Q request, Deadline deadline) {
    Supplier<Optional<String>> liveLeader =
        () ->
            local
                .get()
                .flatMap(replica -> replica.status().leader())
                .map(RaftMember::id)
                .filter(leader -> !peers.detector().isSuspected(leader));
    Optional<String> leader = liveLeader.get();
    if (!relays.tryAcquire()) {
      return Answer.NONE;
    }
    try {
      return leader
          .flatMap(it ->
              peers.tryCallUnless(
                  it, method, request, deadline.timeLeft(), () -> !liveLeader.get().equals(leader)))
          .orElse(Answer.NONE);
    } finally {
      relays.release();
    }
  }

  private Answer readClock(Optional<ReplicaStatus> local) {
    return new Answer(
        local
            .filter(status -> status.phase() == ReplicaStatus.Phase.LEADING)
            .map(status -> JsonCodec.encode(now(status))),
        local.flatMap(ReplicaStatus::leader).map(RaftMember::id));
  }

  private Answer answer(Optional<Replica> local, byte[] command, Duration timeout) {
    RaftReply reply =
        local
            .map(replica -> replica.submit(stamped(command, replica), timeout).join())
            .orElse(new RaftReply.NotLeader(Optional.empty()));
    return switch (reply) {
      case RaftReply.Done done -> new Answer(Optional.of(done.value()), Optional.empty());
      case RaftReply.NotLeader other ->
          new Answer(Optional.empty(), other.leader().map(RaftMember::id));
      case RaftReply.Overloaded _, RaftReply.Unavailable _ -> Answer.NONE;
    };
  }

  /// Only a leader appends, so only a leader's time reaches the log.
  private byte[] stamped(byte[] command, Replica replica) {
    return CatalogState.stamped(command, now(replica.status()));
  }

  private LeaderTime now(ReplicaStatus status) {
    return new LeaderTime(status.term(), process, System.nanoTime(), Instant.now());
  }

  @Override
  public Optional<LeaderTime> leaderTime(Duration timeout) {
    return askLeader(
        READ_CLOCK,
        Optional.of(RELAY_READ_CLOCK),
        new RpcMethod.Empty(),
        LeaderTime.class,
        timeout);
  }

  @Override
  public Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
    Optional<Verdict> verdict = commit(table, command, true, timeout);
    Optional<String> refusal = verdict.flatMap(Verdict::refusal);
    if (refusal.isPresent()) {
      throw new IllegalStateException("the catalog refused: " + refusal.get());
    }
    return verdict.map(Verdict::reply);
  }

  /// Commits a change, then brings this node's map up to it if it can.
  public Outcome change(MapChange change, Duration timeout) {
    Optional<Verdict> verdict = commitAndRefresh(change, timeout);
    if (verdict.isEmpty()) {
      return new Outcome.Unknown();
    }
    return verdict
        .get()
        .refusal()
        .<Outcome>map(Outcome.Refused::new)
        .orElse(new Outcome.Accepted());
  }

  @Override
  public boolean openSplits(int partition, ShardTree tree, Duration timeout)
      throws InterruptedException {
    return split(partition, tree, timeout) instanceof Outcome.Accepted;
  }

  /// Gives a partition these splits, as a restore does, and waits until this node's map has them
  /// all open. It may be repeated.
  public Outcome split(int partition, ShardTree tree, Duration timeout)
      throws InterruptedException {
    Deadline deadline = Timeouts.after(timeout);
    var change =
        new MapChange.SplitShards(
            tree.splitByParent().entrySet().stream()
                .map(it ->
                    new MapChange.SplitShards.Split(partition, it.getKey(), it.getValue().id()))
                .toList());
    Backoff backoff = peers.detector().backoff();
    while (!cache
        .map()
        .tree(partition)
        .splitByParent()
        .entrySet()
        .containsAll(tree.splitByParent().entrySet())) {
      if (confirmAndRefresh(change, deadline.timeLeft())) {
        Optional<String> obstacle = change.obstacleIn(cache.map());
        if (obstacle.isPresent()) {
          return new Outcome.Refused(obstacle.get());
        }
      }
      if (!backoff.await(deadline)) {
        return new Outcome.Unknown();
      }
    }
    return new Outcome.Accepted();
  }

  /// Whether a change was accepted, and this node's map is now the catalog's, and at least as new.
  public boolean confirmAndRefresh(MapChange change, Duration timeout) {
    return commitAndRefresh(change, timeout)
        .filter(verdict -> verdict.refusal().isEmpty() && verdict.epoch() <= cache.map().epoch())
        .filter(_ -> cache.forkedAt().isEmpty())
        .isPresent();
  }

  private Optional<Verdict> commitAndRefresh(MapChange change, Duration timeout) {
    // Or the two ends of a cut link would mark each other away, and join again, in turn.
    boolean mayRelay = !(change instanceof MapChange.Join || change instanceof MapChange.MarkAway);
    Optional<Verdict> verdict =
        commit(CatalogState.MAP, JsonCodec.encode(change), mayRelay, timeout);
    if (verdict.isPresent() && verdict.get().epoch() > cache.map().epoch()) {
      cache.map().member(likelyLeader).map(endpoints).ifPresent(cache::exchange);
    }
    return verdict;
  }

  private Optional<Verdict> commit(String table, byte[] body, boolean mayRelay, Duration timeout) {
    byte[] command = JsonCodec.encode(new Command(cache.map().identity(), table, body));
    try {
      state.validate(command, cache.map().formatLevel());
    } catch (IllegalArgumentException invalid) {
      cache.doubt();
      return Optional.of(
          new Verdict(Optional.of(String.valueOf(invalid.getMessage())), 0, new byte[0]));
    }
    long knownBefore = cache.map().epoch();
    Optional<Verdict> verdict =
        askLeader(
            SUBMIT,
            Optional.of(RELAY_SUBMIT).filter(_ -> mayRelay),
            command,
            Verdict.class,
            timeout);
    // The command comes after every entry that the catalog remembers.
    if (verdict.filter(it -> it.refusal().isEmpty() && it.epoch() < knownBefore).isPresent()) {
      cache.noteFork(knownBefore);
    }
    return verdict;
  }

  private <Q, R> Optional<R> askLeader(
      RpcMethod<Q, Answer> method,
      Optional<RpcMethod<Q, Answer>> relay,
      Q request,
      Class<R> replyType,
      Duration timeout) {
    try {
      return sendToLeader(method, relay, request, Timeouts.after(timeout))
          .map(reply -> JsonCodec.decode(reply, replyType));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /// A member that follows a leader which this node cannot reach is asked to relay the call. Mere
  /// suspicion is not enough for that, or every takeover from a paused leader would wait for
  /// relays.
  private <Q> Optional<byte[]> sendToLeader(
      RpcMethod<Q, Answer> method,
      Optional<RpcMethod<Q, Answer>> relay,
      Q request,
      Deadline deadline)
      throws InterruptedException {
    ReplicaSelector selector = peers.select(this::likeliestFirst);
    LeaderSearches searches = peers.leaderSearches();
    while (searches.awaitTurn(GroupId.CATALOG, false, deadline)) {
      for (String member : selector) {
        if (deadline.passed() || Thread.currentThread().isInterrupted()) {
          break;
        }
        Optional<Answer> answer = ask(member, method, request, deadline);
        Optional<byte[]> verdict = answer.flatMap(Answer::verdict);
        if (verdict.isPresent()) {
          likelyLeader = member;
          searches.noteAnswer(GroupId.CATALOG);
          return verdict;
        }
        if (likelyLeader.equals(member) && (answer.isEmpty() || isInCrowd())) {
          likelyLeader = "";
        }
        Optional<String> leader = answer.flatMap(Answer::leader);
        if (leader.filter(peers.detector()::hasFailed).isPresent() && !deadline.passed()) {
          verdict =
              relay.flatMap(it -> ask(member, it, request, deadline)).flatMap(Answer::verdict);
          if (verdict.isPresent()) {
            searches.noteAnswer(GroupId.CATALOG);
            return verdict;
          }
        }
        leader.ifPresent(selector::tryNext);
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      searches.noteFailure(GroupId.CATALOG);
    }
    return Optional.empty();
  }

  /// How long one member has to commit a command. On starved machines, a command that is given up
  /// sooner is committed all the same, and then sent again.
  Duration attemptTimeout() {
    return peers.detector().stretchIfStarved(Timeouts.CALL, Timing.CLIENT_COMMIT);
  }

  private <Q> Optional<Answer> ask(
      String member, RpcMethod<Q, Answer> method, Q request, Deadline deadline) {
    long startNanos = System.nanoTime();
    // Only a member that answers pings gets longer.
    Deadline usual = Timeouts.after(Timeouts.CALL);
    return peers.tryCallUnless(
        member,
        method,
        request,
        Timeouts.within(deadline, attemptTimeout()),
        () ->
            (usual.passed() && peers.detector().isSuspected(member))
                || isReplaced(member, startNanos, deadline));
  }

  /// Whether a member is silent, and another has said since some time that it leads. Every node may
  /// be waiting for the same slow leader, so all the calls of one node share a search for another.
  private boolean isReplaced(String member, long sinceNanos, Deadline deadline) {
    if (!peers.detector().isSuspected(member)) {
      return false;
    }
    long now = System.nanoTime();
    if (nextSearch.passed() && searching.tryLock()) {
      try {
        likeliestFirst().stream()
            .distinct()
            .filter(other -> !other.equals(member) && !deadline.passed() && leads(other, deadline))
            .findFirst()
            .ifPresent(leader -> {
              likelyLeader = leader;
              successor = new KnownLeader(leader, now);
            });
      } finally {
        nextSearch = Timeouts.after(peers.detector().backoff().pause());
        searching.unlock();
      }
    }
    KnownLeader known = successor;
    return known.askedAtNanos - sinceNanos > 0 && !known.member.equals(member);
  }

  private boolean isInCrowd() {
    return Crowd.isCrowd(cache.map().nodeRecords().size());
  }

  private boolean leads(String member, Deadline deadline) {
    return peers
        .tryCall(
            member,
            READ_CLOCK,
            new RpcMethod.Empty(),
            Timeouts.within(deadline, peers.detector().stretch(Timeouts.LEADER_HINT)))
        .flatMap(Answer::verdict)
        .isPresent();
  }

  /// Suspected members are left out, unless all are: to wait for a paused one again would delay the
  /// next round, in which the others may have a new leader.
  ///
  /// This node may lead though the map does not list it: a move that was called off can end all the
  /// same. With single copies no listed node knows of it, and only this one can move the catalog
  /// back.
  ///
  /// In a crowd, a leader that answers stands alone, since to list a suspected member pings it.
  private List<String> likeliestFirst() {
    String leader = likelyLeader;
    if (isInCrowd() && !leader.isEmpty() && !peers.detector().isSuspected(leader)) {
      return List.of(leader);
    }
    List<String> members =
        Stream.of(
                cache.map().member(likelyLeader).stream(),
                cache.map().replicas(GroupId.CATALOG).stream(),
                local.get().stream()
                    .filter(replica -> replica.status().phase() == ReplicaStatus.Phase.LEADING)
                    .map(_ -> cache.self()))
            .flatMap(Function.identity())
            .map(Member::id)
            .toList();
    List<String> unsuspected = peers.detector().unsuspected(members);
    return unsuspected.isEmpty() ? members : unsuspected;
  }
}
