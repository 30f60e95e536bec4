package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.BATCH_ROWS;
import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.partition.PartitionReply.Kind;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.store.LoadQuery;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Sends the same random requests to a partition that splits and to one that does not.
class SplitsChangeNoAnswerTest {
  private static final int BATCHES = 6;

  private interface Request {
    Object sendTo(FakeShards partition) throws Exception;
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void loadsAndRemovalsAnswerAsInOneShard(int seed, @TempDir Path root) throws Exception {
    var random = new Random(seed);
    try (var whole = new FakeShards(root.resolve("whole"));
        var split = new FakeShards(root.resolve("split"))) {
      var history = new ArrayList<String>();
      for (int step = 0; step < 300; step++) {
        disturb(split, random, step);
        String load = "load-" + (step / 40 + random.nextInt(2));
        int kind = random.nextInt(100);
        Request request = request(kind, load, step, random);
        Object expected = request.sendTo(whole);
        history.add("%s %s: %s".formatted(kind, load, expected));
        assertThat(request.sendTo(split))
            .as(() ->
                String.join(
                    "\n", history.subList(Math.max(0, history.size() - 30), history.size())))
            .isEqualTo(expected);
        assertThat(split.drops()).isEqualTo(whole.drops());
      }
    }
  }

  /// None of this may show.
  private static void disturb(FakeShards split, Random random, int step) throws Exception {
    switch (random.nextInt(40)) {
      case 0, 1, 2 -> split.split(random.nextInt(1 + step / 45));
      case 3 -> split.restartAll();
      case 4 -> done(split.leaders.walks().recover(0, TIMEOUT));
      case 5, 6 -> {
        List<Load> loads = split.store(0).isSealed() ? split.store(0).unsettledLoads() : List.of();
        List<Load> ended = loads.stream().filter(load -> !load.isUnfinished()).toList();
        if (!loads.isEmpty()) {
          done(split.leaders.walks().advance(0, loads, ended, TIMEOUT));
        }
      }
      default -> {}
    }
  }

  private static Request request(int kind, String load, int step, Random random) {
    int index = random.nextInt(BATCHES);
    boolean dryRun = random.nextInt(4) == 0;
    if (kind < 14) {
      return it -> shown(it.open(manifest(load)));
    } else if (kind < 62) {
      return it -> shown(it.save(load, index));
    } else if (kind < 67) {
      return it -> shown(it.close(load, TIMEOUT));
    } else if (kind < 77) {
      String older = "load-" + Math.max(0, step / 40 - random.nextInt(3));
      return it -> shown(it.retract(older, index, dryRun, TIMEOUT));
    } else if (kind < 81) {
      int erasure = random.nextInt(8);
      return it -> shown(it.eraseRow("e" + erasure, erasure % BATCH_ROWS, dryRun, TIMEOUT));
    } else if (kind < 82 && step > 230) {
      var before = YearMonth.of(2020, 2 + index % 2);
      return it -> it.leaders.expire(0, before, dryRun, TIMEOUT).drops();
    } else if (kind < 92) {
      String state = List.of("", "open", "complete", "retracted").get(random.nextInt(4));
      var query = new LoadQuery(state, dryRun ? load : "", "", "");
      return it -> shown(it.leaders.listLoads(0, query, TIMEOUT));
    }
    return it -> it.openIn(it.pin(it.shards()));
  }

  /// Every third load wants the same days.
  private static LoadManifest manifest(String load) {
    Optional<LoadPeriod> period =
        Optional.of(LoadPeriod.parse("2020-01-01..2020-12-31"))
            .filter(_ -> load.hashCode() % 3 == 0);
    return new LoadManifest(
        load, BATCHES * BATCH_ROWS, BATCH_ROWS, "ab".repeat(32), false, period, false);
  }

  /// All that a client sees, but for versions.
  private static List<Object> shown(PartitionReply reply) {
    return List.of(
        reply.kind(),
        reply.drops(),
        reply.removedBefore(),
        reply.replayed(),
        reply.kind() == Kind.DONE ? "" : reply.text(),
        reply.loads().stream()
            .map(it -> List.of(it.manifest(), it.state().toString(), it.total(), it.isUnfinished()))
            .toList());
  }
}
