package depot.cluster.catalog;

import depot.cluster.catalog.CatalogState.Command;
import depot.cluster.catalog.CatalogState.Verdict;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/// Finds the catalog's leader over the wire, and submits commands to it.
public final class CatalogClient implements Catalog {
  private static final String METHOD = "catalog.submit";

  /// A paused leader is given up after about the time that the others need to elect a new one.
  private static final Duration ATTEMPT = Duration.ofSeconds(2);

  private static final long MAX_PAUSE_MILLIS = 200;

  /// How a [MapChange] ended.
  public sealed interface Outcome {
    record Accepted() implements Outcome {}

    record Refused(String reason) implements Outcome {}

    /// No answer came in time. It may yet be applied.
    record Unknown() implements Outcome {}
  }

  /// A member's answer: the verdict if it leads, else perhaps who does.
  record Answer(Optional<byte[]> verdict, Optional<String> leader) {}

  private final String process = UUID.randomUUID().toString();
  private final RpcTransport wire;
  private final MapCache cache;
  private final CatalogState state;
  private final Function<Member, RpcEndpoint> endpoints;
  private final Map<String, Long> timedOutAtNanos = new ConcurrentHashMap<>();
  private volatile String likelyLeader = "";

  /// @param endpoints where to reach each member
  /// @param state validates each command before this node sends or appends it
  /// @param local this node's replica of the catalog, while it has one
  public CatalogClient(
      RpcTransport wire,
      MapCache cache,
      Function<Member, RpcEndpoint> endpoints,
      CatalogState state,
      Supplier<Optional<Replica>> local) {
    this.wire = wire;
    this.cache = cache;
    this.state = state;
    this.endpoints = endpoints;
    wire.handle(
        METHOD,
        command -> {
          state.validate(command, cache.map().formatLevel());
          return JsonCodec.encode(answer(local.get(), command));
        });
  }

  private Answer answer(Optional<Replica> local, byte[] command) {
    RaftReply reply =
        local
            .map(replica -> replica.submit(stamped(command, replica), ATTEMPT).join())
            .orElse(new RaftReply.NotLeader(Optional.empty()));
    return switch (reply) {
      case RaftReply.Done done -> new Answer(Optional.of(done.value()), Optional.empty());
      case RaftReply.NotLeader other ->
          new Answer(Optional.empty(), other.leader().map(RaftMember::id));
      case RaftReply.Overloaded _, RaftReply.Unavailable _ ->
          new Answer(Optional.empty(), Optional.empty());
    };
  }

  /// Only a leader appends, so only a leader's time reaches the log.
  private byte[] stamped(byte[] command, Replica replica) {
    var now = new LeaderTime(replica.status().term(), process, System.nanoTime(), Instant.now());
    return CatalogState.stamped(command, now);
  }

  @Override
  public Optional<byte[]> submit(String ledger, byte[] command, Duration timeout) {
    Optional<Verdict> verdict = commit(ledger, command, timeout);
    Optional<String> refusal = verdict.flatMap(Verdict::refusal);
    if (refusal.isPresent()) {
      throw new IllegalStateException("the catalog refused: " + refusal.get());
    }
    return verdict.map(Verdict::reply);
  }

  /// Commits a change, then brings this node's map up to it if it can.
  public Outcome change(MapChange change, Duration timeout) {
    Optional<Verdict> verdict = commit(CatalogState.MAP, JsonCodec.encode(change), timeout);
    if (verdict.isEmpty()) {
      return new Outcome.Unknown();
    }
    if (verdict.get().epoch() > cache.map().epoch()) {
      cache.map().member(likelyLeader).map(endpoints).ifPresent(cache::exchange);
    }
    return verdict
        .get()
        .refusal()
        .<Outcome>map(Outcome.Refused::new)
        .orElse(new Outcome.Accepted());
  }

  private Optional<Verdict> commit(String ledger, byte[] body, Duration timeout) {
    byte[] command = JsonCodec.encode(new Command(cache.map().identity(), ledger, body));
    try {
      state.validate(command, cache.map().formatLevel());
    } catch (IllegalArgumentException invalid) {
      cache.doubt();
      return Optional.of(
          new Verdict(Optional.of(String.valueOf(invalid.getMessage())), 0, new byte[0]));
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    Optional<Member> hinted = cache.map().member(likelyLeader);
    int turn = 0;
    for (int attempt = 0; !Thread.currentThread().isInterrupted(); attempt++) {
      long leftNanos = deadline - System.nanoTime();
      if (leftNanos <= 0) {
        break;
      }
      List<Member> members = worthAsking();
      Member asked = hinted.isPresent() ? hinted.get() : members.get(turn++ % members.size());
      Answer answer = ask(asked, command, Math.min(leftNanos, ATTEMPT.toNanos()));
      if (answer.verdict().isPresent()) {
        likelyLeader = asked.id();
        return answer.verdict().map(bytes -> JsonCodec.decode(bytes, Verdict.class));
      }
      // One hint at a time: two members may each name the other.
      hinted =
          hinted.isPresent()
              ? Optional.empty()
              : answer.leader().filter(this::trusted).flatMap(cache.map()::member);
      if (attempt >= members.size()) {
        cache.doubt();
        long pauseMillis = Math.min(10L * attempt, MAX_PAUSE_MILLIS);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
      }
    }
    return Optional.empty();
  }

  private List<Member> worthAsking() {
    List<Member> members = cache.map().replicas(GroupAssignment.CATALOG);
    List<Member> trusted = members.stream().filter(member -> trusted(member.id())).toList();
    return trusted.isEmpty() ? members : trusted;
  }

  /// The others go on naming a paused leader until they have replaced it.
  private boolean trusted(String member) {
    Long timedOutAt = timedOutAtNanos.get(member);
    return timedOutAt == null || System.nanoTime() - timedOutAt > ATTEMPT.toNanos();
  }

  private Answer ask(Member member, byte[] command, long nanos) {
    try {
      return JsonCodec.decode(
          wire.call(endpoints.apply(member), METHOD, command, Duration.ofNanos(nanos)),
          Answer.class);
    } catch (RpcException e) {
      if (e.kind() == RpcException.Kind.NO_REPLY && nanos == ATTEMPT.toNanos()) {
        timedOutAtNanos.put(member.id(), System.nanoTime());
      }
      if (likelyLeader.equals(member.id())) {
        likelyLeader = "";
      }
      return new Answer(Optional.empty(), Optional.empty());
    }
  }
}
