package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.load.Load;
import depot.load.Load.State;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.store.LoadQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Shard 0 is sealed, and empty. No loss is ever accepted.
class LoadReconciliationTest {
  private static final LoadManifest A = manifest("a", 10);

  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    shards.split(0);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "find", "list"})
  void rowsThatAChildHasLostAreNotCalledSaved(String request) throws Exception {
    Path earlier = shards.checkpoint(1);
    saveWhole(A);
    shards.group(1).putBack(earlier);

    Load answer =
        switch (request) {
          case "open" -> done(shards.open(A)).loads().getFirst();
          case "find" -> shards.load("a");
          default -> listAll().getFirst();
        };

    assertThat(shards.drops()).isBetween(1L, 39L);
    assertThat(answer).returns(State.OPEN, Load::state).returns(shards.drops(), Load::savedRows);
    shards.saveAll("a", 0, 10);
    assertThat(shards.drops()).isEqualTo(40);
  }

  @Test
  void rowsThatAChildHasBackAreNotCalledRetracted() throws Exception {
    saveWhole(A);
    Path earlier = shards.checkpoint(1);
    retractWhole();
    shards.group(1).putBack(earlier);

    assertThat(shards.load("a").savedRows()).isPositive().isEqualTo(shards.drops());

    retractWhole();
    assertThat(shards.drops()).isZero();
  }

  @Test
  void aLoadThatShard0HasLostStillOwnsItsDays() throws Exception {
    Path earlier = shards.checkpoint(0);
    saveWhole(dated("a"));
    shards.group(0).putBack(earlier);

    assertThat(shards.open(dated("b")).text()).contains("overlaps", "load 'a'");
    assertThat(listAll()).singleElement().returns(40L, Load::savedRows);
  }

  @Test
  void aLoadThatChangesWhileItIsComparedIsLeftAlone() throws Exception {
    done(shards.open(A));
    shards.saveAll("a", 0, 5);
    done(shards.close("a", TIMEOUT));
    shards.beforeNextIn(
        1,
        () -> {
          done(shards.open(A));
          shards.saveAll("a", 5, 8);
          return done(shards.close("a", TIMEOUT));
        });

    listAll();

    assertThat(shards.load("a"))
        .returns(State.COMPLETE, Load::state)
        .returns(32L, Load::savedRows)
        .returns(1L, Load::reopenings);
  }

  private void saveWhole(LoadManifest load) throws InterruptedException {
    done(shards.open(load));
    shards.saveAll(load.id(), 0, 10);
    assertThat(shards.load(load.id()).state()).isEqualTo(State.COMPLETE);
  }

  private void retractWhole() throws InterruptedException {
    for (int index = 0; index < 10; index++) {
      done(shards.retract("a", index, false, TIMEOUT));
    }
    assertThat(shards.load("a").savedRows()).isZero();
  }

  private List<Load> listAll() throws InterruptedException {
    return done(shards.leaders.listLoads(0, new LoadQuery("", "", "", ""), TIMEOUT)).loads();
  }

  private static LoadManifest dated(String id) {
    var year =
        new LoadPeriod(Days.of(LocalDate.of(2020, 1, 1)), Days.of(LocalDate.of(2020, 12, 31)));
    return new LoadManifest(
        id, 40, FakeShards.BATCH_ROWS, A.sha256(), false, Optional.of(year), false);
  }
}
