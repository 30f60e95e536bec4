package depot.cluster.archive;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.catalog.ZoneSpread;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps three sound copies, on three machines and in as many zones as possible, of each plan that
/// the chain lists on this node, and frees the space of the rest.
///
/// A node fetches the bodies that it lacks. For each plan, the first holder with a sound copy also
/// has the other holders fetch theirs, and replaces those that cannot. A node that holds no plan
/// asks the catalog once, at its start, and not again.
final class PlanRepair {
  private static final int MAX_LANES = 4;
  private static final int MIN_PLANS_PER_LANE = 32;
  private static final int MAX_SMALL_BODY_BYTES = 4 << 20;

  private static final Comparator<PlanListing> NAMED_THEN_NEWEST =
      Comparator.<PlanListing, Boolean>comparing(plan -> plan.header().name() == null)
          .thenComparing(PlanListing::id, Comparator.reverseOrder());

  private final Topology topology;
  private final PlanChainClient chain;
  private final PlanBodyStore store;
  private final PlanBodyClient bodies;
  private final UnlistedBodies unlisted;
  private final LongSupplier nanoClock;
  private final String self;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private long nextRoundNanos;
  private boolean noneListed;

  /// The plans that this node should hold, except those of which no copy is left anywhere. Null
  /// until the catalog has answered this process.
  private volatile @Nullable List<PlanListing> assignedPlans;

  PlanRepair(
      Topology topology,
      PlanChainClient chain,
      PlanBodyStore store,
      PlanBodyClient bodies,
      UnlistedBodies unlisted,
      LongSupplier nanoClock) {
    this.topology = topology;
    this.chain = chain;
    this.store = store;
    this.bodies = bodies;
    this.unlisted = unlisted;
    this.nanoClock = nanoClock;
    this.self = topology.self().id();
    this.nextRoundNanos = nanoClock.getAsLong();
  }

  /// Which plans keep this node from being ready, if any do.
  Optional<String> problem() {
    // First, since a round forgets an expected body only after it has assigned it.
    long lackingSinceRound = store.countExpectedButLacking();
    List<PlanListing> plans = assignedPlans;
    if (plans == null) {
      return Optional.of("checking its copies of plans against the catalog's list");
    }
    List<PlanListing> lacking =
        plans.stream()
            .filter(plan ->
                !store.holds(plan.header().body()) && !unlisted.isDeleted(plan.header().body()))
            .toList();
    return lacking.stream()
        .findFirst()
        .map(first ->
            "lacks a sound copy of %s plans, such as plan %s, and is fetching it from %s"
                .formatted(
                    lacking.size(),
                    first.id(),
                    first.holders().stream().filter(node -> !node.equals(self)).toList()))
        .or(() ->
            Optional.of(lackingSinceRound)
                .filter(count -> count > 0)
                .map("lacks a sound copy of %s plans that were just sent to it"::formatted));
  }

  /// A round that could not reach the catalog is due again at once. A changed file is read between
  /// rounds too, since they are further apart than the five seconds in which it must be noticed.
  void runIfDue() throws IOException {
    if (nanoClock.getAsLong() - nextRoundNanos >= 0) {
      run();
      nextRoundNanos = nanoClock.getAsLong() + Timing.Archive.REPAIR_INTERVAL.toNanos();
    } else {
      store.verifyChanged();
    }
  }

  /// One round. Call it from one thread.
  void run() throws IOException {
    if (noneListed && store.unused()) {
      return;
    }
    store.scrub();
    Set<String> present = store.files();
    long askedAtNanos = System.nanoTime();
    PlanChainClient.Listed held =
        chain.list(
            id -> new PlanChainCommand.HeldBy(self, id, PlanChainClient.PAGE_PLANS),
            Timing.Membership.BACKGROUND_COMMIT);
    List<PlanListing> plans = held.plans().stream().sorted(NAMED_THEN_NEWEST).toList();
    var round = new Round(plans, held.newestId());
    assignedPlans = plans.stream().filter(plan -> !round.copies.lost(plan)).toList();
    noneListed = plans.isEmpty();
    Set<String> listed =
        plans.stream().map(plan -> plan.header().body()).collect(Collectors.toSet());
    store.settleExpected(listed, askedAtNanos);
    unlisted.forgetDeletedBut(listed);
    repairInLanes(round, plans);
    store.sweep(present, listed, held.newestId());
    var _ =
        unlisted.sweep(
            present.stream().filter(key -> !listed.contains(key)).collect(Collectors.toSet()));
  }

  /// A move waits for a copy and two commits, so many small plans are repaired side by side. The
  /// large ones share a lane, which bounds the memory.
  private void repairInLanes(Round round, List<PlanListing> plans) throws IOException {
    int count = Math.clamp(plans.size() / MIN_PLANS_PER_LANE, 1, MAX_LANES);
    List<Callable<Round>> lanes =
        plans.stream()
            .collect(
                Collectors.groupingBy(plan ->
                    plan.header().bodyBytes() > MAX_SMALL_BODY_BYTES ? 0 : plan.id() % count))
            .values()
            .stream()
            .<Callable<Round>>map(share -> () -> new Round(round).repair(share))
            .toList();
    try {
      Threads.runAll("repairing-plans", count, ArchiveUnavailableException.class, lanes);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private final class Round {
    private final BodyLocations copies;

    /// The nodes that are neither draining, removed nor known to be away.
    private final Set<String> usable =
        Arrays.stream(NodeRole.values())
            .flatMap(role -> topology.map().membersWith(role).stream())
            .map(Member::id)
            .collect(Collectors.toSet());

    private final Set<String> zones = PlanBodyClient.zonesOf(topology.map());

    /// The nodes that have failed to store a body in this round. No lane asks one twice.
    private final Set<String> refusing;

    /// The newest plan in the catalog's last reply to this lane, and so from before its next copy.
    private long newestSeen;

    Round(List<PlanListing> plans, long newestSeen) {
      this.newestSeen = newestSeen;
      refusing = ConcurrentHashMap.newKeySet();
      List<String> holders =
          plans.stream().flatMap(plan -> plan.holders().stream()).distinct().toList();
      copies = bodies.locate(holders);
      List<String> silent = holders.stream().filter(node -> !copies.answered(node)).toList();
      silentSinceNanos.keySet().retainAll(silent);
      silent.forEach(node -> silentSinceNanos.putIfAbsent(node, nanoClock.getAsLong()));
    }

    /// A lane of that round.
    Round(Round whole) {
      copies = whole.copies;
      refusing = whole.refusing;
      newestSeen = whole.newestSeen;
    }

    Round repair(List<PlanListing> plans) throws ArchiveUnavailableException {
      for (PlanListing plan : plans) {
        repair(plan);
      }
      return this;
    }

    private void repair(PlanListing plan) throws ArchiveUnavailableException {
      List<String> sound = copies.soundHolders(plan);
      if (sound.isEmpty()) {
        rereadOwnCopy(plan);
      } else if (!sound.contains(self)) {
        copyTo(self, plan);
      } else if (sound.getFirst().equals(self)) {
        coordinate(plan, sound);
      }
    }

    /// If no sound copy is reachable, reads this node's own file again: its read or sync may have
    /// failed only once.
    private void rereadOwnCopy(PlanListing plan) {
      if (store.get(plan.header().body(), PlanBody.Extent.WHOLE).isPresent()) {
        copyTo(self, plan);
      }
    }

    /// New holders are listed beside the old ones first, and the old ones are removed by a second
    /// move. Until a node is listed, nothing stops its removal or the replacement of its disk, so a
    /// single move that arrived late could leave the plan on nodes that no longer have it.
    private void coordinate(PlanListing plan, List<String> sound)
        throws ArchiveUnavailableException {
      List<String> holders = chooseHolders(plan, sound);
      if (!plan.holders().containsAll(holders)) {
        Optional<PlanListing> extended =
            move(plan, Stream.concat(plan.holders().stream(), holders.stream()).distinct());
        if (extended.isPresent() && hasExtraHolders(extended.get())) {
          coordinate(extended.get(), sound);
        }
      } else if (hasExtraHolders(plan)) {
        // Holders with a copy are removed last.
        Stream<String> others =
            plan.holders().stream().sorted(Comparator.comparing(node -> !sound.contains(node)));
        var _ =
            move(
                plan,
                Stream.concat(holders.stream(), others).distinct().limit(PlanBodyClient.COPIES));
      } else if (hasPromisedCopies(holders)) {
        // A small cluster of single copies has no node to list in place of one that leaves.
        ClusterMap map = topology.map();
        List<String> staying =
            plan.holders().stream().filter(node -> !map.isLeaving(node)).toList();
        if (staying.size() < plan.holders().size() && staying.containsAll(holders)) {
          var _ = move(plan, staying.stream());
        }
      }
    }

    /// Of the holders that [stay][#stays], all but the silent ones have just shown a sound copy.
    private boolean hasPromisedCopies(List<String> holders) {
      return holders.stream().filter(node -> !silentSinceNanos.containsKey(node)).count()
          >= topology.map().copiesToKeep();
    }

    private static boolean hasExtraHolders(PlanListing plan) {
      return plan.holders().size() > PlanBodyClient.COPIES;
    }

    /// The listed holders that can stay, then nodes that have just been given a copy.
    private List<String> chooseHolders(PlanListing plan, List<String> sound) {
      // A silent holder must not take the place of one that has a copy.
      boolean replaceSilent =
          copies.count(plan) < topology.map().copiesToSave() || hasExtraHolders(plan);
      var holders = new ArrayList<String>();
      var machines = new HashSet<String>();
      for (String node : plan.holders()) {
        String machine = topology.map().member(node).map(Member::machine).orElse(node);
        if (!machines.contains(machine) && stays(node, plan, sound, replaceSilent)) {
          machines.add(machine);
          holders.add(node);
        }
      }
      boolean complete = zones.stream().noneMatch(zone -> needsCopyIn(zone, holders));
      for (Member spare : complete ? List.<Member>of() : spares(holders)) {
        if (needsCopyIn(spare.zone(), holders) && copyTo(spare.id(), plan)) {
          holders.add(spare.id());
        }
      }
      // If there are too many, the last ones go.
      return holders.size() <= PlanBodyClient.COPIES
          ? holders
          : ZoneSpread.interleave(members(holders), List.of()).stream().map(Member::id).toList();
    }

    /// Whether the plan lacks a copy, or one in this zone would spread it further. The latter is
    /// not worth a second wait for a zone that may be down.
    private boolean needsCopyIn(String zone, List<String> holders) {
      Set<String> held = new ZoneSpread(members(holders)).zones();
      return holders.size() < PlanBodyClient.COPIES
          || (held.size() < PlanBodyClient.COPIES && !held.contains(zone) && !inRefusingZone(zone));
    }

    private boolean inRefusingZone(String zone) {
      return refusing.stream().map(topology::zoneOf).anyMatch(zone::equals);
    }

    private List<Member> members(List<String> nodes) {
      return nodes.stream().flatMap(node -> topology.map().member(node).stream()).toList();
    }

    /// Empty if the catalog refused the move.
    private Optional<PlanListing> move(PlanListing plan, Stream<String> holders)
        throws ArchiveUnavailableException {
      PlanChainReply reply =
          chain.submit(
              new PlanChainCommand.Move(plan.id(), plan.revision(), holders.toList(), newestSeen),
              Timing.Membership.BACKGROUND_COMMIT);
      newestSeen = reply.newestId();
      return reply.first();
    }

    private boolean stays(
        String node, PlanListing plan, List<String> sound, boolean replaceSilent) {
      Long silentSince = silentSinceNanos.get(node);
      if (silentSince != null) {
        long silenceNanos = nanoClock.getAsLong() - silentSince;
        return usable.contains(node)
            && !replaceSilent
            && silenceNanos < Timing.Archive.SILENCE_BEFORE_REPLACING.toNanos();
      }
      return usable.contains(node) && (sound.contains(node) || copyTo(node, plan));
    }

    private List<Member> spares(List<String> holders) {
      return bodies
          .candidates(
              holders, node -> !refusing.contains(node) && !silentSinceNanos.containsKey(node))
          .stream()
          .sorted(Comparator.comparing(node -> inRefusingZone(node.zone())))
          .toList();
    }

    private boolean copyTo(String node, PlanListing plan) {
      boolean copied = !refusing.contains(node) && bodies.copyTo(node, plan);
      if (!copied) {
        refusing.add(node);
      }
      return copied;
    }
  }
}
