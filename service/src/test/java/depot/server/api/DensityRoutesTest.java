package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Two partitions of one drop each, on a clock that moves only while a partition is awaited.
class DensityRoutesTest {
  private static final String WINDOW = "?box=40.12345,-74.12346,40.12346,-74.12345";

  private final AtomicLong nanos = new AtomicLong();

  @ParameterizedTest
  @CsvSource({"GEO, 2", "GEO, 1", "EUCLIDEAN_2, 2", "EUCLIDEAN_2, 1"})
  void noPictureLocatesADropThoughThereAreFew(Space space, int partitions) throws IOException {
    for (String query : List.of("", WINDOW)) {
      JsonNode density = get(space, partitions == 1 ? Set.of(0) : Set.of(0, 1), query);
      assertThat(density.get("side").asDouble()).isBetween(0x1p-10, 0x1p-8);
      assertThat(density.toString()).contains("[40.1").doesNotContain("40.123456");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", WINDOW})
  void aPartitionThatIsLeftOutIsNamed(String query) throws IOException {
    assertThat(get(Space.GEO, Set.of(0), query).path("missing")).hasToString("[1]");
    assertThat(get(Space.GEO, Set.of(0, 1), query).path("missing")).hasToString("[]");
  }

  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void withNoPartitionAReadIsRefusedInUnderTwoSeconds(Space space) throws IOException {
    for (String query : List.of("", WINDOW)) {
      nanos.set(0);
      JsonNode problem = get(space, Set.of(), query);
      assertThat(problem.path("status")).hasToString("503");
      assertThat(problem.path("missing")).hasToString("[0,1]");
      assertThat(nanos.get()).isLessThan(2_000_000_000);
    }
  }

  private JsonNode get(Space space, Set<Integer> available, String query) throws IOException {
    var all =
        new LocalDropSource(
            space,
            List.of(
                partition(0, Points.of(space, 40.123456, -74.123456)),
                partition(1, Points.of(space, 34.654321, -118.654321))),
            ForkJoinPool.commonPool());
    var routes = new DensityRoutes(() -> new Partly(all, available, nanos), nanos::get);
    try (var node = new RouteFixture(routes::addTo)) {
      return JsonMapper.shared().readTree(node.get("/v1/density" + query).join().body());
    }
  }

  private static PartitionSnapshot partition(int number, Points drops) {
    return PartitionSnapshot.of(number, 1, List.of(Segment.of(drops)));
  }

  private record Partly(DropSource all, Set<Integer> available, AtomicLong nanos)
      implements DropSource {
    @Override
    public Space space() {
      return all.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return all.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      nanos.addAndGet(available.containsAll(partitions()) ? 0 : deadline.timeLeft().toNanos());
      return all.pin(deadline).restrictedTo(available);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return all.ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
