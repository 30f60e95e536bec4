package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapCacheTest {
  @TempDir Path directory;
  private final Map<String, RpcTransport.Handler<byte[], byte[]>> handlers = new HashMap<>();
  private final Set<String> links = new HashSet<>();
  private long bytesMoved;

  @Test
  void aChangeReachesAThousandNodesInAFewRoundsOfSmallMessages() {
    List<Member> nodes = TestClusterMaps.nodes(1000);
    CatalogMap map = TestClusterMaps.formed(nodes, 300);
    List<MapCache> caches = nodes.stream().map(this::cache).toList();
    caches.forEach(cache -> cache.adopt(map));
    var random = new Random(1);
    List<GossipPartners> gossips =
        caches.stream().map(cache -> new GossipPartners(cache, random)).toList();
    gossips.forEach(GossipPartners::round);
    links.clear();
    CatalogMap changed = TestClusterMaps.away(map, "n7");
    caches.getFirst().adopt(changed);
    bytesMoved = 0;

    int rounds = 0;
    for (; caches.stream().anyMatch(cache -> cache.map().epoch() < changed.epoch()); rounds++) {
      assertThat(rounds).isLessThan(12);
      gossips.forEach(GossipPartners::round);
    }

    assertThat(bytesMoved / (nodes.size() * (long) rounds)).isLessThan(200);
    assertThat(bytesMoved / nodes.size()).isLessThan(1000);
    IntStream.range(0, 100).forEach(_ -> gossips.forEach(GossipPartners::round));
    assertThat(links).hasSizeLessThan(4 * nodes.size());
    assertThat(caches.getLast().map().since(0)).isEqualTo(changed.since(0));
  }

  @Test
  void aCrowdThatKeepsDoubtingItsMapSparesTheCatalogsMembers() {
    List<Member> nodes = TestClusterMaps.nodes(2_000);
    CatalogMap map = TestClusterMaps.formed(nodes, 30);
    List<MapCache> caches = nodes.stream().map(this::cache).toList();
    caches.forEach(cache -> cache.adopt(map));
    var random = new Random(1);
    List<GossipPartners> gossips =
        caches.stream().map(cache -> new GossipPartners(cache, random)).toList();
    List<MapCache> members =
        caches.stream().filter(it -> map.replicas(GroupId.CATALOG).contains(it.self())).toList();

    gossips.forEach(GossipPartners::round);
    assertThat(members).allMatch(it -> it.exchangesAnswered() < 10, "as all start");
    for (int round = 0; round < 60; round++) {
      caches.forEach(MapCache::doubt);
      gossips.forEach(GossipPartners::round);
    }

    assertThat(members.stream().mapToLong(MapCache::exchangesAnswered).sum())
        .isBetween(2_000L, 60 * 2_000L / 4);
  }

  @Test
  void aChangeReachesLiveNodesThoughMostOfTheirPartnersAreDead() {
    List<Member> nodes = TestClusterMaps.nodes(200);
    CatalogMap map = TestClusterMaps.formed(nodes, 60);
    List<MapCache> living = nodes.subList(100, 120).stream().map(this::cache).toList();
    living.forEach(cache -> cache.adopt(map));
    var random = new Random(1);
    List<GossipPartners> gossips =
        living.stream().map(cache -> new GossipPartners(cache, random)).toList();
    living.getFirst().adopt(TestClusterMaps.away(map, "n7"));

    IntStream.range(0, 400).forEach(_ -> gossips.forEach(GossipPartners::round));

    assertThat(living).allMatch(cache -> cache.map().epoch() == map.epoch() + 1);
  }

  @Test
  void aNodeOfACrowdWhosePartnersAreSilentMeetsFewStrangers() {
    List<Member> nodes = TestClusterMaps.nodes(200);
    CatalogMap map = TestClusterMaps.formed(nodes, 60);
    List<MapCache> caches = nodes.stream().map(this::cache).toList();
    caches.forEach(cache -> cache.adopt(map));
    var gossip = new GossipPartners(caches.getLast(), new Random(1));
    IntStream.range(0, 10).forEach(_ -> gossip.round());
    assertThat(links).hasSize(3);
    links.forEach(link -> handlers.remove(link.substring(link.lastIndexOf(' ') + 1)));

    IntStream.range(0, 400).forEach(_ -> gossip.round());

    assertThat(links).hasSizeBetween(3 + 10, 3 + 20);
  }

  @Test
  void aNodeWithoutAMapIsGivenOneByWhoeverCallsIt() {
    MapCache emptied = cache(TestClusterMaps.node(0, 0));
    MapCache other = cache(TestClusterMaps.node(1, 1));
    other.adopt(TestClusterMaps.formed(TestClusterMaps.nodes(3), 2));

    other.exchange(emptied.self().endpoint());

    assertThat(emptied.map().since(0)).isEqualTo(other.map().since(0));
  }

  @Test
  void aMapOutlivesARestartUnlessItIsDamaged() throws IOException {
    MapCache cache = cache(TestClusterMaps.node(0, 0));
    cache.adopt(TestClusterMaps.formed(TestClusterMaps.nodes(3), 2));
    cache.save();
    assertThat(cache(cache.self()).map().since(0)).isEqualTo(cache.map().since(0));

    byte[] bytes = Files.readAllBytes(directory.resolve("n0"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve("n0"), bytes);
    assertThat(cache(cache.self()).known()).isEmpty();
  }

  @Test
  void anUpdateThatLeavesAGapOrIsForeignIsIgnored() {
    CatalogMap map = TestClusterMaps.formed(TestClusterMaps.nodes(4), 2);
    CatalogMap later = TestClusterMaps.away(TestClusterMaps.away(map, "n0"), "n1");
    var foreign =
        new CatalogMap.Update("other", map.config(), 1, 0, 99, List.of(), List.of(), null);

    assertThat(map.updatedBy(later.since(map.epoch() + 1))).isSameAs(map);
    assertThat(map.updatedBy(foreign)).isSameAs(map);
  }

  private MapCache cache(Member self) {
    var transport =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint node, String method, byte[] request, Duration timeout)
              throws RpcException {
            links.add(self.id() + " to " + node.node());
            if (!handlers.containsKey(node.node())) {
              throw new RpcException(RpcException.Kind.UNREACHABLE, node.node() + " is dead");
            }
            try {
              byte[] reply =
                  Objects.requireNonNull(handlers.get(node.node()))
                      .answer(request, Timeouts.forCallee(timeout));
              bytesMoved += (long) request.length + reply.length;
              return reply;
            } catch (Exception e) {
              throw new AssertionError(e);
            }
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {
            handlers.put(self.id(), handler);
          }
        };
    return new MapCache(self, transport, directory.resolve(self.id()));
  }
}
