package depot.cluster.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/// Chooses with whom a node compares maps.
///
/// The members stand on three rings, in three scrambled orders, and a node's partners are the next
/// on each. So every node calls three and is called by three, however large the cluster, and over
/// the same links all day. News goes to one in each round, and reaches n nodes in about log n
/// rounds. The catalog takes no more calls than any other node. See journal/many-machines.md.
public final class GossipPartners {
  private static final int RINGS = 3;

  /// Without news a node still asks one partner now and then, in case it was not told.
  private static final int QUIET_ROUNDS = 4;

  private final MapCache cache;
  private final RandomGenerator random;
  private List<Member> partners = List.of();
  private long newestEpoch;
  private int untold;
  private int turn;
  private int quietRounds;

  public GossipPartners(MapCache cache, RandomGenerator random) {
    this.cache = cache;
    this.random = random;
  }

  /// Call it about once a second, from one thread.
  public void round() {
    if (cache.takeDoubt() && !exchangeWithOneOf(cache.map().replicas(GroupAssignment.CATALOG))) {
      exchangeWithOneOf(cache.map().members());
    }
    CatalogMap map = cache.map();
    if (map.epoch() > newestEpoch) {
      newestEpoch = map.epoch();
      partners = partnersIn(map);
      untold = partners.size();
    }
    if (!partners.isEmpty() && (untold > 0 || ++quietRounds % QUIET_ROUNDS == 0)) {
      untold = Math.max(0, untold - 1);
      turn = (turn + 1) % partners.size();
      exchangeWith(partners.get(turn));
    }
  }

  /// Anyone stands in for a silent partner, so no set of failures cuts a node off for good.
  private void exchangeWith(Member partner) {
    if (!cache.exchange(partner.endpoint())) {
      exchangeWithOneOf(cache.map().members());
    }
  }

  private boolean exchangeWithOneOf(List<Member> members) {
    List<Member> others = others(members);
    return !others.isEmpty()
        && cache.exchange(others.get(random.nextInt(others.size())).endpoint());
  }

  private List<Member> partnersIn(CatalogMap map) {
    List<Member> present =
        others(
            map.enrolments().stream().filter(NodeRecord::usable).map(NodeRecord::member).toList());
    List<Member> candidates = present.isEmpty() ? others(map.members()) : present;
    return IntStream.range(0, RINGS)
        .mapToObj(ring -> next(candidates, ring))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private Optional<Member> next(List<Member> candidates, int ring) {
    long own = cache.self().scatter(ring);
    return candidates.stream()
        .min(Comparator.comparing(node -> node.scatter(ring) - own, Long::compareUnsigned));
  }

  private List<Member> others(List<Member> members) {
    return members.stream().filter(node -> !node.id().equals(cache.self().id())).toList();
  }
}
