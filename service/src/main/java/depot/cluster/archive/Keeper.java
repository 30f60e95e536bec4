package depot.cluster.archive;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Collectors;

/// Keeps three sound copies of each plan that this node holds, and frees the space of the rest.
///
/// A node that has lost its disk does not know what it had, so the holders look after each other:
/// the first that has a body copies it to those that lack it, and replaces those that have left. A
/// node with an empty shelf does nothing, and so costs the catalog nothing.
final class Keeper {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /// Outlasts a restart, which should not move a whole shelf.
  private static final int ROUNDS_BEFORE_REPLACING = 4;

  private static final long MOST_BYTES_A_ROUND = 64 << 20;

  private final Topology topology;
  private final Chain chain;
  private final Shelf shelf;
  private final Shelves shelves;

  private Map<String, Integer> roundsAway = Map.of();
  private String lastScrubbed = "";

  Keeper(Topology topology, Chain chain, Shelf shelf, Shelves shelves) {
    this.topology = topology;
    this.chain = chain;
    this.shelf = shelf;
    this.shelves = shelves;
  }

  /// One round. Call it every few seconds, from one thread.
  void tend() throws IOException {
    SortedSet<String> present = shelf.keys();
    if (present.isEmpty()) {
      return;
    }
    scrubNext(present);
    Findings held = chain.submit(new Command.HeldBy(topology.self().id()), TIMEOUT);
    shelf.sweep(
        present,
        held.listings().stream().map(one -> one.header().body()).collect(Collectors.toSet()),
        held.newestId());
    Map<String, Set<String>> stock = takeStock(held.listings());
    Set<String> usable = usableNodes();
    long bytes = 0;
    for (Listing listing : held.listings().reversed()) {
      if (bytes < MOST_BYTES_A_ROUND && mend(listing, stock, usable)) {
        bytes += listing.header().bodyBytes();
      }
    }
  }

  private void scrubNext(SortedSet<String> present) throws IOException {
    SortedSet<String> rest = present.tailSet(lastScrubbed + " ");
    lastScrubbed = rest.isEmpty() ? present.first() : rest.first();
    shelf.get(lastScrubbed, Body.Extent.WHOLE);
  }

  /// The keys on the shelf of each fellow holder that answers.
  private Map<String, Set<String>> takeStock(List<Listing> listings) {
    var stock = new HashMap<String, Set<String>>();
    var away = new HashMap<String, Integer>();
    listings.stream()
        .flatMap(listing -> listing.holders().stream())
        .distinct()
        .forEach(node ->
            shelves
                .keys(node)
                .ifPresentOrElse(
                    keys -> stock.put(node, keys),
                    () -> away.put(node, roundsAway.getOrDefault(node, 0) + 1)));
    roundsAway = away;
    return stock;
  }

  /// Returns whether anything was copied.
  private boolean mend(Listing listing, Map<String, Set<String>> stock, Set<String> usable)
      throws IOException {
    String key = listing.header().body();
    List<String> sound =
        listing.holders().stream()
            .filter(node -> stock.getOrDefault(node, Set.of()).contains(key))
            .toList();
    if (sound.isEmpty() || !sound.getFirst().equals(topology.self().id())) {
      return false;
    }
    var holders = new ArrayList<>(listing.holders());

    boolean atRisk = sound.size() < topology.map().copiesToSave();
    holders.removeIf(node -> !usable.contains(node) || awayTooLong(node, atRisk));
    List<String> lacking =
        holders.stream().filter(node -> stock.containsKey(node) && !sound.contains(node)).toList();
    List<Member> spares = holders.size() < Shelves.COPIES ? shelves.candidates(holders) : List.of();
    spares = spares.stream().filter(spare -> !roundsAway.containsKey(spare.id())).toList();
    if (lacking.isEmpty() && spares.isEmpty()) {
      return false;
    }
    Optional<Body> body = shelf.get(key, Body.Extent.WHOLE);
    if (body.isPresent()) {
      lacking.stream().filter(node -> !shelves.put(node, body.get(), key)).forEach(holders::remove);
      recruit(listing, body.get(), holders, spares);
    }
    return true;
  }

  /// A holder is struck off only in exchange for a new one, so copies never become fewer.
  private void recruit(Listing listing, Body body, List<String> staying, List<Member> spares)
      throws ArchiveUnavailableException {
    var holders = new ArrayList<>(staying);
    for (Member spare : spares) {
      if (holders.size() < Shelves.COPIES
          && shelves.put(spare.id(), body, listing.header().body())) {
        holders.add(spare.id());
      }
    }
    if (holders.size() > staying.size()) {
      listing.holders().stream()
          .filter(node -> !holders.contains(node))
          .limit(Shelves.COPIES - holders.size())
          .toList()
          .forEach(holders::add);
      chain.submit(new Command.Move(listing.id(), listing.holders(), holders), TIMEOUT);
    }
  }

  private boolean awayTooLong(String node, boolean atRisk) {
    return roundsAway.getOrDefault(node, 0) >= (atRisk ? 1 : ROUNDS_BEFORE_REPLACING);
  }

  /// The nodes that are neither draining, removed nor known to be away.
  Set<String> usableNodes() {
    ClusterMap map = topology.map();
    return Arrays.stream(Role.values())
        .flatMap(role -> map.membersWith(role).stream())
        .map(Member::id)
        .collect(Collectors.toSet());
  }
}
