package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.search.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The time of day by which the cluster decides a date: that of a scheduled plan, of a window, or
/// of an expiry. No single wrong clock moves it.
///
/// It is the median of up to five machines' clocks. Of two middle ones the earlier counts, since a
/// late plan or expiry is made up and an early one is not. With only two clocks, the last such time
/// is the third: it runs on this node's monotonic clock, and picks the nearer of them. A node that
/// has just started takes that time from a peer.
public final class ClusterCalendar implements InstantSource {
  /// Why [#now] is empty, and what to do.
  public static final String UNKNOWN =
      "the date is not known, since no two machines that answer agree on the time. Set their clocks,"
          + " and see 'depot status' for nodes that are down";

  private static final Logger log = LoggerFactory.getLogger(ClusterCalendar.class);
  private static final RpcMethod<RpcMethod.Empty, Reply> READ =
      RpcMethod.of("plans.time-of-day", Reply.class);

  private static final int MAX_OTHER_MACHINES = 4;
  private static final Duration READING_LIFETIME = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /// A node that decides no date still reads the clocks this often, to have a last time.
  private static final Duration IDLE_READING_LIFETIME = Duration.ofMinutes(1);

  /// Two clocks alone agree within this. A plan that is so much late is still made up.
  private static final Duration MAX_SKEW = Duration.ofHours(1);

  /// @param agreedMillis the cluster's time as that node last knew it; release 0.2.0 omits it
  record Reply(
      long epochMillis, @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> agreedMillis) {}

  /// A time of day, and this node's monotonic clock when it arrived.
  private record Reading(Instant time, long nanos) {
    Instant at(long nowNanos) {
      return time.plusNanos(nowNanos - nanos);
    }
  }

  private final Topology topology;
  private final Peers peers;
  private final InstantSource own;
  private final LongSupplier nanoClock;
  private volatile @Nullable Reading agreed;
  private @Nullable Deadline sinceLastRound;

  /// The last round's two clocks, the earlier first, if it read only two and they disagreed.
  private volatile List<Reading> disputed = List.of();

  public ClusterCalendar(
      Topology topology, Peers peers, InstantSource own, LongSupplier nanoClock) {
    this.topology = topology;
    this.peers = peers;
    this.own = own;
    this.nanoClock = nanoClock;
  }

  /// Lets other nodes read this one's clock.
  public void serve() {
    peers.serve(READ, (_, _) -> new Reply(own.millis(), lastAgreed().map(Instant::toEpochMilli)));
  }

  /// Never waits, and is only a guess until a time has been agreed. Whatever decides by it calls
  /// [#now] or [#nowFor] first.
  @Override
  public Instant instant() {
    return lastAgreed().or(() -> disputedTimes().stream().findFirst()).orElseGet(own::instant);
  }

  /// Reads the clocks, unless that has just been done, which can take a second. A node that is cut
  /// off from all others goes on from its last reading. Empty if the time is [#UNKNOWN].
  public Optional<Instant> now() {
    refreshAfter(READING_LIFETIME);
    return lastAgreed();
  }

  /// The same, or else the earlier of two clocks that disagree, if both lead to one decision.
  public Optional<Instant> nowFor(Function<Instant, ?> decision) {
    return now()
        .or(() -> {
          List<Instant> times = disputedTimes();
          return times.stream()
              .findFirst()
              .filter(first -> decision.apply(first).equals(decision.apply(times.getLast())));
        });
  }

  /// The agreed time, or else the later of two clocks that disagree. It waits only until a time has
  /// first been agreed.
  public Optional<Instant> atLatest() {
    return lastAgreed().or(this::now).or(() -> disputedTimes().reversed().stream().findFirst());
  }

  /// For the status: two clocks that disagree, while nothing tells which is right.
  public Optional<String> problem() {
    return Optional.of(disputedTimes())
        .filter(times -> agreed == null && !times.isEmpty())
        .map(
            "the date is not known, since the only two clocks that answer say %s. Backups, expiry and the nightly plan may wait: set the wrong one"
                ::formatted);
  }

  private List<Instant> disputedTimes() {
    return disputed.stream().map(it -> it.at(nanoClock.getAsLong())).toList();
  }

  /// Every node calls this repeatedly.
  public void refreshIfOld() {
    refreshAfter(IDLE_READING_LIFETIME);
  }

  private Optional<Instant> lastAgreed() {
    return Optional.ofNullable(agreed).map(last -> last.at(nanoClock.getAsLong()));
  }

  private synchronized void refreshAfter(Duration lifetime) {
    Duration pause = agreed == null ? CALL_TIMEOUT : lifetime;
    if (sinceLastRound != null && sinceLastRound.secondsElapsed() < pause.toSeconds()) {
      return;
    }
    List<CompletableFuture<Optional<Reading>>> calls =
        otherMachines().stream()
            .map(
                node -> CompletableFuture.supplyAsync(() -> read(node), Thread::startVirtualThread))
            .toList();
    var readings = new ArrayList<Reading>();
    calls.forEach(call -> call.join().ifPresent(readings::add));
    readings.add(arrivedNow(own.instant()));
    long nowNanos = nanoClock.getAsLong();
    agreedAmong(readings.stream().map(it -> it.at(nowNanos)).sorted().toList())
        .ifPresent(time -> agreed = new Reading(time, nowNanos));
    sinceLastRound = Deadline.after(0, nanoClock);
  }

  /// @param times in order, one of each machine
  private Optional<Instant> agreedAmong(List<Instant> times) {
    Optional<Instant> median = Optional.of(times.get((times.size() - 1) / 2));
    if (times.size() == 1) {
      return median.filter(_ -> otherMachines().isEmpty());
    } else if (times.size() > 2) {
      return median;
    }
    boolean close = distance(times.getFirst(), times.getLast()).compareTo(MAX_SKEW) <= 0;
    if (!close && disputed.isEmpty()) {
      log.warn("Only two clocks can be read, and they disagree: {}. Set the wrong one", times);
    }
    disputed = close ? List.of() : times.stream().map(this::arrivedNow).toList();
    return lastAgreed()
        .map(last -> Collections.min(times, Comparator.comparing(time -> distance(time, last))))
        .or(() -> median.filter(_ -> close));
  }

  private static Duration distance(Instant one, Instant other) {
    return Duration.between(one, other).abs();
  }

  /// One node on each. Suspected ones are asked only if there is no other.
  private List<String> otherMachines() {
    List<String> answering = otherMachines(node -> !peers.detector().isSuspected(node));
    return answering.isEmpty() ? otherMachines(_ -> true) : answering;
  }

  private List<String> otherMachines(Predicate<String> usable) {
    var machines = new HashSet<>(List.of(topology.self().machine()));
    var nodes = new ArrayList<String>();
    for (Member member : inOwnOrder(topology.map().members())) {
      if (nodes.size() < MAX_OTHER_MACHINES
          && !member.id().equals(topology.self().id())
          && usable.test(member.id())
          && machines.add(member.machine())) {
        nodes.add(member.id());
      }
    }
    return nodes;
  }

  /// In a [Crowd] each node has its own order, so that no machine is asked by all.
  private List<Member> inOwnOrder(List<Member> members) {
    int salt = topology.self().id().hashCode();
    return Crowd.isCrowd(members.size())
        ? members.stream().sorted(Comparator.comparingLong(it -> it.saltedHash(salt))).toList()
        : members;
  }

  private Optional<Reading> read(String node) {
    Optional<Reply> reply = peers.tryCall(node, READ, new RpcMethod.Empty(), CALL_TIMEOUT);
    if (agreed == null) {
      reply
          .flatMap(Reply::agreedMillis)
          .ifPresent(millis -> agreed = arrivedNow(Instant.ofEpochMilli(millis)));
    }
    return reply.map(it -> arrivedNow(Instant.ofEpochMilli(it.epochMillis())));
  }

  private Reading arrivedNow(Instant time) {
    return new Reading(time, nanoClock.getAsLong());
  }
}
