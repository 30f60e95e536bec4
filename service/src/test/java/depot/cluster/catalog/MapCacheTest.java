package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.wire.Endpoint;
import depot.cluster.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapCacheTest {
  @TempDir Path directory;
  private final Map<String, Wire.Handler> handlers = new HashMap<>();
  private long bytesMoved;

  @Test
  void aChangeReachesAThousandNodesInAFewRoundsOfSmallMessages() {
    List<Member> nodes = Maps.nodes(1000);
    Atlas map = Maps.formed(nodes, 300);
    List<MapCache> caches = nodes.stream().map(this::cache).toList();
    caches.forEach(cache -> cache.adopt(map));
    var random = new Random(1);
    caches.forEach(cache -> cache.gossip(random));
    Atlas changed = Maps.away(map, "n7");
    caches.getFirst().adopt(changed);
    bytesMoved = 0;

    int rounds = 0;
    for (; caches.stream().anyMatch(cache -> cache.map().epoch() < changed.epoch()); rounds++) {
      assertThat(rounds).isLessThan(12);
      caches.forEach(cache -> cache.gossip(random));
    }

    assertThat(bytesMoved / (nodes.size() * (long) rounds)).isLessThan(200);
    assertThat(caches.getLast().map().since(0)).isEqualTo(changed.since(0));
  }

  @Test
  void aNodeWithoutAMapIsGivenOneByWhoeverCallsIt() {
    MapCache emptied = cache(Maps.node(0, 0));
    MapCache other = cache(Maps.node(1, 1));
    other.adopt(Maps.formed(Maps.nodes(3), 2));

    other.exchange(emptied.self().endpoint());

    assertThat(emptied.map().since(0)).isEqualTo(other.map().since(0));
  }

  @Test
  void aMapOutlivesARestartUnlessItIsDamaged() throws IOException {
    MapCache cache = cache(Maps.node(0, 0));
    cache.adopt(Maps.formed(Maps.nodes(3), 2));
    cache.save();
    assertThat(cache(cache.self()).map().since(0)).isEqualTo(cache.map().since(0));

    byte[] bytes = Files.readAllBytes(directory.resolve("n0"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve("n0"), bytes);
    assertThat(cache(cache.self()).known()).isEmpty();
  }

  @Test
  void anUpdateThatLeavesAGapOrIsForeignIsIgnored() {
    Atlas map = Maps.formed(Maps.nodes(4), 2);
    Atlas later = Maps.away(Maps.away(map, "n0"), "n1");
    var foreign = new Atlas.Update("other", map.charter(), 0, 99, List.of(), List.of());

    assertThat(map.updatedBy(later.since(map.epoch() + 1))).isSameAs(map);
    assertThat(map.updatedBy(foreign)).isSameAs(map);
  }

  private MapCache cache(Member self) {
    var wire =
        new Wire() {
          @Override
          public byte[] call(Endpoint node, String method, byte[] request, Duration timeout) {
            try {
              byte[] reply = Objects.requireNonNull(handlers.get(node.node())).answer(request);
              bytesMoved += (long) request.length + reply.length;
              return reply;
            } catch (Exception e) {
              throw new AssertionError(e);
            }
          }

          @Override
          public void handle(String method, Handler handler) {
            handlers.put(self.id(), handler);
          }
        };
    return new MapCache(self, wire, directory.resolve(self.id()));
  }
}
