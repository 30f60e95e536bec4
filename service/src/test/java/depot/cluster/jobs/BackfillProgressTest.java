package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.jobs.BackfillProgress.Finished;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.search.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackfillProgressTest {
  private static final int PERIOD_SECONDS = 30;
  private static final long SILENT = -1;

  private long nanos;
  private final BackfillProgress progress =
      new BackfillProgress(Deadline.after(0, () -> nanos), PERIOD_SECONDS, 1_000);

  @Test
  void onlyTheShardsThatHaveStoppedGrowingAreReportedThoughOthersAreSilent() {
    assertThat(look(900, 900, 900, 900, 900, 900, 900, 900)).isEmpty();

    Finished finished = look(900, 901, 900, 900, 900, 900, 1_800, SILENT).orElseThrow();

    assertThat(finished.shards().partitions()).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(finished.partitionShare()).isEqualTo(0.75);
  }

  @Test
  void aSealedShardStandsForItsPartition() {
    var sealed = new Coverage.Entry(ShardId.root(0), 1, 2_000, 0);
    var child = new Coverage.Entry(new ShardId(0, 1), 1, 500, 0);
    assertThat(look(List.of(sealed), 0)).isEmpty();

    assertThat(look(List.of(sealed, child), 0)).contains(new Finished(Coverage.of(sealed), 1));
  }

  @Test
  void aShortPauseFinishesNothing() {
    assertThat(look(900, 900, 900, 900)).isEmpty();
    nanos -= (PERIOD_SECONDS - 1) * 1_000_000_000L;

    assertThat(look(900, 900, 900, 1_800)).isEmpty();
  }

  @Test
  void tooFewPartitionsOrDropsAreNotReported() {
    assertThat(look(300, 300, 300, 300)).isEmpty();
    assertThat(look(300, 300, 300, 600)).isEmpty();
    assertThat(look(900, 900, 900, 900)).isEmpty();
    assertThat(look(900, 900, 1_800, 1_800)).isEmpty();
  }

  @Test
  void partitionsThatComeBackAreNoBackfill() {
    assertThat(look(900, 900, 900, SILENT)).isEmpty();

    assertThat(look(900, 900, 900, 900)).isEmpty();
  }

  @Test
  void theSameShardsAreReportedUntilHandledAndThenOnlyWithMore() {
    assertThat(look(900, 900, 900, 100)).isEmpty();
    assertThat(look(900, 900, 900, 200)).isPresent();
    progress.noteHandled(look(900, 900, 900, 400).orElseThrow());

    assertThat(look(900, 900, 900, 800)).isEmpty();
    assertThat(look(900, 900, 1_800, 800)).isEmpty();
    assertThat(look(1_800, 900, 1_800, 800)).isPresent();
  }

  private Optional<Finished> look(long... drops) {
    List<Coverage.Entry> entries =
        IntStream.range(0, drops.length)
            .filter(at -> drops[at] != SILENT)
            .mapToObj(at -> new Coverage.Entry(ShardId.root(at), 1, drops[at], 0))
            .toList();
    return look(entries, drops.length - entries.size());
  }

  private Optional<Finished> look(List<Coverage.Entry> entries, int silent) {
    nanos += PERIOD_SECONDS * 1_000_000_000L;
    return progress.after(new BackgroundPlanner.Survey(new Coverage(entries), silent));
  }
}
