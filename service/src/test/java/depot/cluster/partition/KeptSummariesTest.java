package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.query.NetQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSummary;
import depot.spatial.NestedGrid;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptSummariesTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final NetQuery NET = new NetQuery(PLANE, NestedGrid.levelOfSquares(-3), 100);
  private static final int DROPS = 1_000;

  @TempDir Path directory;

  private final Replica asked = new Replica(0);
  private final Replica spare = new Replica(1);

  @Test
  void aKindThatOnePartitionIsAskedForIsKeptForAllAndOutlastsARestart() throws IOException {
    var _ = settled();

    KeptSummaries restarted = open();
    rounds(restarted, 3);

    assertThat(restarted.answer(NET, spare.snapshot())).contains(NET.answer(spare.snapshot()));
    assertThat(asked.summarised + spare.summarised).isEqualTo(2);
  }

  @Test
  void smallPartitionsCostNothing() throws IOException {
    var summaries = new KeptSummaries(directory, DROPS + 1);
    var _ = summaries.answer(NET, asked.snapshot());
    rounds(summaries, 3);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aSummaryIsMadeAgainAfterABackfillAndAfterAMergeButNotForAFewDrops() throws IOException {
    KeptSummaries summaries = settled();
    for (int batch = 0; batch < 5; batch++) {
      asked.runs.add(run(DROPS));
      rounds(summaries, 1);
    }
    assertThat(asked.summarised).isOne();

    rounds(summaries, 1);
    asked.runs.add(run(3));
    rounds(summaries, 3);
    assertThat(asked.summarised).isEqualTo(2);

    asked.runs = new ArrayList<>(List.of(Segment.of(PLANE, asked.runs)));
    rounds(summaries, 3);
    assertThat(asked.summarised).isEqualTo(3);
  }

  @Test
  void noDamagedFileIsUsed() throws IOException {
    KeptSummaries summaries = settled();
    Path file = DurableFiles.list(directory.resolve("0")).getFirst();
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at += 37) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThat(summaries.answer(NET, asked.snapshot())).isEmpty();
        rounds(summaries, 1);
        assertThat(file).hasBinaryContent(sound);
      }
    }
  }

  @Test
  void aRemovalDiscardsOnlyItsOwnPartitionsSummary() throws IOException {
    KeptSummaries summaries = settled();
    var afterRemoval = new PartitionSnapshot(0, 2, asked.snapshot().layers(), _ -> 0, 2);

    assertThat(summaries.answer(NET, afterRemoval)).isEmpty();
    assertThat(directory.resolve("0")).isEmptyDirectory();
    assertThat(summaries.answer(NET, spare.snapshot())).isPresent();
  }

  @Test
  void aPurgeLeavesNoFileEvenOfASummaryThatWasBeingMade() throws IOException {
    KeptSummaries summaries = settled();
    summaries.purge(ShardId.root(0), _ -> false);
    summaries.purge(ShardId.root(1), _ -> true);
    asked.purgedMeanwhile = Optional.of(summaries);
    rounds(summaries, 1);

    assertThat(asked.summarised).isEqualTo(2);
    assertThat(directory.resolve("0")).isEmptyDirectory();
    assertThat(directory.resolve("1")).isNotEmptyDirectory();
  }

  @Test
  void aPartitionThatHasLeftTakesItsFilesWithIt() throws IOException {
    settled().update(List.of(), ShardId.root(0)::equals);

    assertThat(directory.resolve("0")).isNotEmptyDirectory();
    assertThat(directory.resolve("1")).isEmptyDirectory();
  }

  private KeptSummaries open() {
    return new KeptSummaries(directory, DROPS);
  }

  private KeptSummaries settled() throws IOException {
    KeptSummaries summaries = open();
    assertThat(summaries.answer(NET, asked.snapshot())).isEmpty();
    rounds(summaries, 2);
    return summaries;
  }

  private void rounds(KeptSummaries summaries, int count) throws IOException {
    for (int round = 0; round < count; round++) {
      summaries.update(List.of(asked, spare), _ -> true);
    }
  }

  private static Segment run(int drops) {
    return Segment.of(new Points(PLANE, new SplittableRandom(drops).doubles(2L * drops).toArray()));
  }

  private static final class Replica implements KeptSummaries.Source {
    private final int partition;
    List<Segment> runs = new ArrayList<>(List.of(run(DROPS)));
    int summarised;
    Optional<KeptSummaries> purgedMeanwhile = Optional.empty();

    Replica(int partition) {
      this.partition = partition;
    }

    PartitionSnapshot snapshot() {
      return PartitionSnapshot.of(partition, runs.size(), runs);
    }

    @Override
    public ShardId shard() {
      return ShardId.root(partition);
    }

    @Override
    public List<Long> dropsByRun() {
      return runs.stream().map(Segment::drops).toList();
    }

    @Override
    public Optional<PartitionSummary> summarise(PartitionSummary.Kind kind) throws IOException {
      summarised++;
      var summary = PartitionSummary.of(kind, PLANE, snapshot());
      if (purgedMeanwhile.isPresent()) {
        purgedMeanwhile.get().purge(shard(), _ -> false);
      }
      return Optional.of(summary);
    }
  }
}
