package depot.cluster.archive;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.catalog.ZoneSpread;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The [PlanBodyStore] of every node, from any node.
final class PlanBodyClient {
  /// Two make a body saved; the third lets it be read while any two machines are away.
  static final int COPIES = 3;

  /// The third copy mostly follows the second at once, and then needs no commit of its own.
  private static final Duration LAST_COPY_WAIT = Duration.ofMillis(50);

  private static final int MAX_CANDIDATES = 12;
  private static final MessageCodec<PlanBody> BODY =
      new MessageCodec<>(PlanBody::bytes, PlanBody::new);
  private static final RpcMethod<PlanBody, Stored> PUT =
      new RpcMethod<>("archive.put", BODY, MessageCodec.json(Stored.class));
  private static final RpcMethod<PlanListing, Stored> COPY =
      RpcMethod.of("archive.copy", PlanListing.class, Stored.class);
  private static final RpcMethod<RpcMethod.Empty, Stored> KEYS =
      RpcMethod.of("archive.keys", Stored.class);

  /// Every reply is checked against the key. A node with no intact copy sends an empty body, which
  /// matches no key.
  private static final RpcMethod<BodyRequest, PlanBody> GET =
      new RpcMethod<>("archive.get", MessageCodec.json(BodyRequest.class), BODY);

  /// These two save a body in two parts, and need format level 5. The reply to the second has no
  /// key if the node lacks the back.
  private static final RpcMethod<byte[], Boolean> STAGE_BACK =
      new RpcMethod<>(
          "archive.stage-back",
          new MessageCodec<>(it -> it, it -> it),
          MessageCodec.json(Boolean.class));

  private static final RpcMethod<HeaderAndPayload<BodyRequest>, Stored> PUT_FRONT =
      new RpcMethod<>(
          "archive.put-front",
          MessageCodec.packed(BodyRequest.class),
          MessageCodec.json(Stored.class));

  /// A smaller back adds little to the time of its front.
  private static final int MIN_STAGED_BYTES = 128 << 10;

  /// A back that was sent ahead of its front.
  ///
  /// @param arrivals for each node, whether it has taken it
  record Staging(
      CompletableFuture<String> digest, Map<String, CompletableFuture<Boolean>> arrivals) {
    static final Staging NONE = new Staging(CompletableFuture.completedFuture(""), Map.of());

    /// Waits for the back of this body, if it is on its way to the node.
    boolean hasReached(String node, String key) {
      CompletableFuture<Boolean> arrival = arrivals.get(node);
      return arrival != null && digest.join().equals(PlanBody.digestOfBack(key)) && arrival.join();
    }
  }

  private record Receipt(Member node, boolean saved) {}

  /// A body that is saved. Only nodes that have it may be listed as its holders: one that has not
  /// heard of it could not tell that it is not ready.
  ///
  /// @param finalHolders the same, and then those whose copies were still on their way and arrived
  record Saved(List<String> holders, CompletableFuture<List<String>> finalHolders) {
    /// Lists the late copies too, without waiting. If that fails, the next round of repair does.
    ///
    /// @param newestSeen the newest plan from before the body was saved
    CompletableFuture<Void> listLateCopies(
        PlanListing plan, long newestSeen, Consumer<PlanChainCommand> chain) {
      return finalHolders.thenAcceptAsync(
          all -> {
            if (all.size() > holders.size()) {
              chain.accept(new PlanChainCommand.Move(plan.id(), 0, all, newestSeen));
            }
          },
          Thread::startVirtualThread);
    }
  }

  record BodyRequest(String key, PlanBody.Extent extent) {}

  /// The bodies that a node has synced to its disk.
  ///
  /// @param machine where it really runs, which the caller's map may have wrong
  record Stored(String machine, BodyLocations.Inventory inventory) {}

  private final PlanBodyStore own;
  private final Topology topology;
  private final Peers peers;

  /// One body is fetched at a time, however many nodes ask for it.
  private final Lock fetching = new ReentrantLock(true);

  PlanBodyClient(PlanBodyStore own, Topology topology, Peers peers) {
    this.own = own;
    this.topology = topology;
    this.peers = peers;
    peers.serve(PUT, (body, _) -> stored(Set.of(own.put(body)), false));
    var backs = new StagedBacks(Runtime.getRuntime().maxMemory());
    peers.serve(STAGE_BACK, (back, _) -> backs.add(back));
    peers.serve(
        PUT_FRONT,
        (front, _) -> {
          Optional<PlanBody> body = backs.complete(front.header().key(), front.copyOfPayload());
          return stored(body.isPresent() ? Set.of(own.put(body.get())) : Set.of(), false);
        });
    peers.serve(COPY, (listing, deadline) -> stored(fetch(listing, deadline), false));
    peers.serve(
        KEYS,
        (_, _) -> {
          boolean complete = own.scannedOnce();
          return stored(own.soundKeys(), complete);
        });
    peers.serve(
        GET,
        (request, _) ->
            own.get(request.key(), request.extent()).orElseGet(() -> new PlanBody(new byte[0])));
  }

  private Stored stored(Set<String> keys, boolean complete) {
    return new Stored(topology.self().machine(), new BodyLocations.Inventory(keys, complete));
  }

  /// The plan's key once its body is on this disk; none if no holder can supply it in time.
  private Set<String> fetch(PlanListing listing, Deadline deadline) throws IOException {
    String key = listing.header().body();
    if (listing.holders().contains(topology.self().id())) {
      own.expect(key);
    }
    fetching.lock();
    try {
      own.retain(key);
      if (own.holds(key)) {
        return Set.of(key);
      }
      Optional<PlanBody> body =
          read(listing, PlanBody.Extent.WHOLE, limit -> Timeouts.within(deadline, limit));
      return body.isPresent() ? Set.of(own.put(body.get())) : Set.of();
    } finally {
      fetching.unlock();
    }
  }

  /// Begins to send a back to the other nodes on which its body is likely to be saved.
  Staging stage(Supplier<byte[]> encoder) {
    CompletableFuture<byte[]> back =
        CompletableFuture.supplyAsync(encoder, Thread::startVirtualThread);
    return new Staging(
        back.thenApplyAsync(PlanBody::digestOfBack, Thread::startVirtualThread),
        candidates(List.of(), _ -> true).stream()
            .limit(COPIES)
            .map(Member::id)
            .filter(node -> !isSelf(node))
            .collect(
                Collectors.toMap(
                    node -> node,
                    node ->
                        back.thenApplyAsync(
                            bytes -> stageOn(node, bytes), Thread::startVirtualThread))));
  }

  private boolean stageOn(String node, byte[] back) {
    return back.length >= MIN_STAGED_BYTES
        && peers.tryCall(node, STAGE_BACK, back, Timeouts.slowTransfer(back.length)).orElse(false);
  }

  /// Saves a body on enough machines, turning to a further node when one fails or is slow. The
  /// remaining copies may still be on their way. Empty if too few took it.
  ///
  /// With three zones or more the saved copies must span two. With two zones they need not if the
  /// other is silent, or its loss would stop every plan.
  Optional<Saved> save(PlanBody body, String key, Staging staged) throws InterruptedException {

    int needed = topology.map().copiesToSave();
    int zones = needed > 1 ? zonesOf(topology.map()).size() : 1;
    var candidates = new ArrayList<>(candidates(List.of(), _ -> true));
    List<String> preferred = candidates.stream().map(Member::id).toList();
    var receipts = new LinkedBlockingQueue<Receipt>();
    var saved = new ArrayList<Member>();
    var inFlight = new ArrayList<Member>();
    Runnable startNext =
        () -> {
          List<Member> started = Stream.concat(saved.stream(), inFlight.stream()).toList();
          Member node = inOrderOfPreference(candidates, started).getFirst();
          candidates.remove(node);
          inFlight.add(node);
          Thread.startVirtualThread(
              () -> receipts.add(new Receipt(node, put(node, body, key, staged))));
        };
    // All the copies start together, so that one paused node or slow disk delays nothing.
    int wanted = COPIES;
    while (saved.size() < needed || (zones >= COPIES && new ZoneSpread(saved).zones().size() < 2)) {
      while ((saved.size() + inFlight.size() < wanted || inFlight.isEmpty())
          && !candidates.isEmpty()) {
        startNext.run();
      }
      if (inFlight.isEmpty()) {
        return Optional.empty();
      }
      Receipt receipt =
          receipts.poll(Timeouts.transfer(body.bytes().length).toMillis(), TimeUnit.MILLISECONDS);
      if (receipt == null) {
        inFlight.forEach(node -> peers.detector().probe(node.id()));
        wanted++;
      } else if (inFlight.remove(receipt.node()) && receipt.saved()) {
        saved.add(receipt.node());
      }
    }
    while (saved.size() + inFlight.size() < COPIES && !candidates.isEmpty()) {
      startNext.run();
    }
    Function<Duration, List<String>> holdersAfter =
        wait -> {
          awaitReceipts(receipts, inFlight, saved, Timeouts.after(wait));
          return ZoneSpread.interleave(saved, List.of()).stream()
              .map(Member::id)
              .limit(COPIES)
              .sorted(Comparator.comparingInt(preferred::indexOf))
              .toList();
        };
    List<String> holders = holdersAfter.apply(LAST_COPY_WAIT);
    Duration rest = Timeouts.slowTransfer(body.bytes().length);
    return Optional.of(
        new Saved(
            holders,
            CompletableFuture.supplyAsync(
                () -> holdersAfter.apply(rest), Thread::startVirtualThread)));
  }

  private static void awaitReceipts(
      BlockingQueue<Receipt> receipts, List<Member> inFlight, List<Member> saved, Deadline limit) {
    try {
      while (saved.size() < COPIES && !inFlight.isEmpty() && !limit.passed()) {
        Receipt receipt = receipts.poll(limit.timeLeft().toNanos(), TimeUnit.NANOSECONDS);
        if (receipt != null && inFlight.remove(receipt.node()) && receipt.saved()) {
          saved.add(receipt.node());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /// The zones of the nodes that can be given a body.
  static Set<String> zonesOf(ClusterMap map) {
    return Stream.of(NodeRole.PLANNER, NodeRole.DATA)
        .flatMap(role -> map.membersWith(role).stream())
        .map(Member::zone)
        .collect(Collectors.toSet());
  }

  /// Reads from this node if it is a holder, else from the nearest holder that has an intact copy.
  Optional<PlanBody> fetch(PlanListing listing, PlanBody.Extent extent) {
    return read(listing, extent, UnaryOperator.identity());
  }

  /// @param shorten cuts the timeout of each call to the time that the caller has left
  private Optional<PlanBody> read(
      PlanListing listing, PlanBody.Extent extent, UnaryOperator<Duration> shorten) {
    var request = new BodyRequest(listing.header().body(), extent);
    long bytes = extent == PlanBody.Extent.WHOLE ? listing.header().bodyBytes() : 0;
    List<String> holders = topology.nearestFirst(listing.holders());
    Function<Duration, Optional<PlanBody>> round =
        timeout ->
            peers
                .select(() -> holders)
                .firstAnswer(node ->
                    peers
                        .tryCall(node, GET, request, shorten.apply(timeout))
                        .filter(body -> body.matches(request.key(), extent)));
    // First with a short timeout, in case a holder is paused; then a long one, in case all are
    // slow.
    return round
        .apply(Timeouts.transfer(bytes))
        .or(() -> round.apply(Timeouts.slowTransfer(bytes)));
  }

  /// Whether the node has synced the very bytes that were sent.
  private boolean put(Member node, PlanBody body, String key, Staging staged) {
    Deadline timeout = Timeouts.after(Timeouts.slowTransfer(body.bytes().length));
    Predicate<BodyLocations.Inventory> hasBody = receipt -> receipt.keys().contains(key);
    if (staged.hasReached(node.id(), key)) {
      var front =
          HeaderAndPayload.of(
              new BodyRequest(key, PlanBody.Extent.FRONT),
              Arrays.copyOf(body.bytes(), body.frontLength()));
      if (ask(node, PUT_FRONT, front, timeout.timeLeft()).filter(hasBody).isPresent()) {
        return true;
      }
    }
    return !timeout.passed()
        && ask(node, PUT, body, timeout.timeLeft()).filter(hasBody).isPresent();
  }

  /// Has a node fetch a plan's body from its holders, unless it has it. Returns whether it does
  /// now.
  boolean copyTo(String node, PlanListing listing) {
    // It has to read the body, and then to write it.
    Duration timeout = Timeouts.slowTransfer(listing.header().bodyBytes()).multipliedBy(2);
    return topology
        .map()
        .member(node)
        .flatMap(member -> ask(member, COPY, listing, timeout))
        .filter(receipt -> receipt.keys().contains(listing.header().body()))
        .isPresent();
  }

  /// Asks these nodes what they hold.
  BodyLocations locate(List<String> nodes) {
    ClusterMap map = topology.map();
    var inventories = new ConcurrentHashMap<String, BodyLocations.Inventory>();
    BoundedFanOut.map(
        nodes,
        node ->
            map.member(node)
                .flatMap(
                    member -> ask(member, KEYS, new RpcMethod.Empty(), Timeouts.slowTransfer(0)))
                .map(inventory -> inventories.put(node, inventory)));
    return new BodyLocations(map, inventories);
  }

  /// Copies are placed and counted by the map's machines, so a node that runs on another has none.
  private <Q> Optional<BodyLocations.Inventory> ask(
      Member node, RpcMethod<Q, Stored> method, Q request, Duration timeout) {
    return peers
        .tryCall(node.id(), method, request, timeout)
        .filter(stored -> stored.machine().equals(node.machine()))
        .map(Stored::inventory);
  }

  /// Nodes for further copies, on machines apart from each other and from the holders: this one,
  /// then the planners, which read plans most, then the data nodes; but spread over zones.
  List<Member> candidates(List<String> holders, Predicate<String> allowed) {
    ClusterMap map = topology.map();
    var dataNodes = new ArrayList<>(map.membersWith(NodeRole.DATA));
    Collections.rotate(dataNodes, topology.self().id().hashCode());
    var nodes = new ArrayList<>(map.membersWith(NodeRole.PLANNER));
    nodes.addAll(dataNodes);
    nodes.removeIf(node -> !allowed.test(node.id()));
    nodes.sort(Comparator.comparing(node -> !isSelf(node.id())));
    List<Member> beside = holders.stream().flatMap(node -> map.member(node).stream()).toList();
    var machines = new HashSet<>(beside.stream().map(Member::machine).toList());
    return inOrderOfPreference(nodes.stream().distinct().toList(), beside).stream()
        .filter(node -> machines.add(node.machine()))
        .limit(MAX_CANDIDATES)
        .toList();
  }

  /// From each zone in turn, beginning with those that have no holder; suspected nodes come last.
  private List<Member> inOrderOfPreference(List<Member> nodes, List<Member> holders) {
    Map<Boolean, List<Member>> bySuspicion =
        nodes.stream()
            .collect(Collectors.partitioningBy(node -> peers.detector().isSuspected(node.id())));
    return Stream.of(false, true)
        .map(suspected -> bySuspicion.getOrDefault(suspected, List.of()))
        .flatMap(part -> ZoneSpread.interleave(part, holders).stream())
        .toList();
  }

  private boolean isSelf(String node) {
    return node.equals(topology.self().id());
  }
}
