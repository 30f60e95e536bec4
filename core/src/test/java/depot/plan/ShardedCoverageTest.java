package depot.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardedCoverageTest {
  @Test
  void aCutIsRaisedShardByShardAndGainsTheChildrenOfALaterSplit() {
    assertThat(cut(5, 9, 3).raisedTo(cut(5, 8, 4, 0, 0, 1, 2)))
        .isEqualTo(cut(5, 9, 4).disjointUnion(Coverage.of(entry(5, 1), entry(6, 2))));
  }

  /// The greater version of the parent may be of a history that has lost the seal.
  @Test
  void aChildIsNeverJoinedToAnAncestorThatItWasNotCheckedAgainst() {
    Coverage unsealed = cut(7, 0, 0);
    Coverage sealed = cut(5, 1, 0);

    assertThat(unsealed.raisedTo(sealed)).isEqualTo(unsealed);
    assertThat(sealed.raisedTo(unsealed)).isEqualTo(sealed);
    assertThat(sealed.raisedTo(cut(7, 1, 0))).isEqualTo(cut(7, 1, 0));
  }

  @Test
  void eachShareOfALoadGoesWithItsShard() {
    Coverage own = cut(5, 2, 1).withOpenLoads(List.of(share(1, 20), share(2, 10)));
    Coverage other = cut(5, 1, 3).withOpenLoads(List.of(share(1, 10), share(2, 30)));

    assertThat(own.raisedTo(other).openLoads()).containsExactly(share(1, 20), share(2, 30));
    assertThat(own.restrictedTo(Set.of(3))).isEqualTo(own);
  }

  @Test
  void aPartitionsVersionIsTheSumAndItIsWholeOnlyWithEveryShard() {
    Coverage all = cut(5, 2, 1).disjointUnion(Coverage.of(new Coverage.Entry(4, 1, 1)));
    Coverage some = all.restrictedToShards(Set.of(ShardId.root(3), ShardId.root(4)));

    assertThat(all.versionOf(3)).isEqualTo(8);
    assertThat(some.wholePartitionsOf(all).partitions()).containsExactly(4);
  }

  private static Coverage cut(long... versions) {
    return new Coverage(
        IntStream.range(0, versions.length)
            .mapToObj(shard -> entry(shard, versions[shard]))
            .toList());
  }

  private static Coverage.Entry entry(int shard, long version) {
    return new Coverage.Entry(new ShardId(3, shard), version, 10 * version, version);
  }

  private static OpenLoad share(int shard, long saved) {
    return new OpenLoad(3, "file", 100, saved).heldBy(new ShardId(3, shard));
  }
}
