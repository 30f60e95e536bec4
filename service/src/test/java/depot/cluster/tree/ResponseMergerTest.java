package depot.cluster.tree;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import depot.plan.Coverage;
import depot.query.CoveredResult;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseMergerTest {
  private final TreeOperation.Pin pin = new TreeOperation.Pin();
  private final ResponseMerger<TreeOperation.CoverageOnly> tally = new ResponseMerger<>(pin);

  @Test
  void aSlowCallThatEndsTakesThePlaceOfItsHedgesParts() {
    tally.offer(response("hedge", 1));
    tally.mergeAllBut(Set.of(1, 2));
    tally.offer(response("slow", 1, 2));

    assertThat(tally.total(0).servedBy()).isEqualTo(Map.of(1, "slow", 2, "slow"));
  }

  @Test
  void aResponseThatOverlapsWhatWasMergedIsDroppedWhole() {
    tally.offer(response("first", 1));
    tally.mergeAllBut(Set.of());
    tally.offer(response("late", 1, 2));

    assertThat(tally.covers(2)).isFalse();
    assertThat(tally.total(0).servedBy()).isEqualTo(Map.of(1, "first"));
  }

  @Test
  void aResponseThatCoversOnlyPartOfAnEarlierOneIsDropped() {
    tally.offer(response("first", 1, 2));
    tally.offer(response("late", 2, 3));

    assertThat(tally.total(0).servedBy()).isEqualTo(Map.of(1, "first", 2, "first"));
  }

  private TreeResponse<TreeOperation.CoverageOnly> response(String node, Integer... partitions) {
    List<Coverage.Entry> entries =
        Stream.of(partitions).map(partition -> new Coverage.Entry(partition, 1, 1)).toList();
    return new TreeResponse<>(
        new CoveredResult<>(new Coverage(entries), pin),
        Stream.of(partitions).collect(toMap(partition -> partition, _ -> node)),
        0);
  }
}
