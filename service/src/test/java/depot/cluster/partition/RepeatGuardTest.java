package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.batch;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.ExpectedRevision;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.store.EntryRules;
import depot.store.RepeatCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// LD9 and LD10. Every batch has a row on the first day of each month from January to April 2020.
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RepeatGuardTest {
  private static final String FEBRUARY = "2020-02-01..2020-02-29";

  @Parameter private boolean split;

  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    if (split) {
      shards.split(0, 1);
    }
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @Test
  void theSameRowsNeedTheirSendersWordUnderASecondId() throws Exception {
    done(open(manifest("a", 3)));
    assertThat(open(manifest("b", 3)).text()).contains("the very rows of load 'a'");
    shards.saveAll("a", 0, 3);
    shards.restartAll();

    assertThat(open(manifest("b", 3)).text()).contains("the very rows of load 'a'");
    done(open(manifest("a", 3)));
    done(shards.leaders.openLoad(0, manifest("b", 3), true, ExpectedRevision.NONE, TIMEOUT));
    done(open(manifest("b", 3)));
    shards.saveAll("b", 0, 3);
    assertThat(shards.drops()).isEqualTo(24);
  }

  @Test
  void aRetractedLoadsRowsCanBeSentAgain() throws Exception {
    done(open(manifest("a", 1)));
    shards.saveAll("a", 0, 1);
    done(shards.retract("a", 0, false, TIMEOUT));

    done(open(manifest("b", 1)));
  }

  @Test
  void anEmptyLoadIsNotReopenedOnceAnotherHasItsRows() throws Exception {
    done(open(manifest("a", 1)));
    long revision = done(shards.close("a", TIMEOUT)).loads().getFirst().revision();
    done(open(manifest("b", 1)));

    PartitionReply reopened =
        shards.leaders.openLoad(
            0, manifest("a", 1), false, new ExpectedRevision(revision), TIMEOUT);

    assertThat(reopened.text()).contains("the very rows of load 'b'");
  }

  @Test
  void daysThatHaveDropsGoToNoLoad() throws Exception {
    done(shards.leaders.save(0, batch("plain", 0), TIMEOUT));
    assertThat(open(dated("a", FEBRUARY)).text()).contains("has drops of " + FEBRUARY);
    shards.restartAll();

    assertThat(open(dated("a", FEBRUARY)).text()).contains("has drops of " + FEBRUARY);
    assertThat(open(dated("a", "2019-06-02..2020-01-01")).text()).contains("has drops of");
    done(open(dated("a", "2020-02-02..2020-02-29")));
    done(shards.leaders.save(0, batch("later", 1), TIMEOUT));
  }

  @Test
  void removedDropsLeaveTheirDaysFree() throws Exception {
    done(shards.leaders.save(0, batch("first", 0), TIMEOUT));
    done(shards.leaders.save(0, batch("second", 1), TIMEOUT));
    done(shards.leaders.retract(0, batch("first", 0), Optional.empty(), false, TIMEOUT));
    done(shards.eraseRow("march", 2, false, TIMEOUT));
    done(shards.leaders.expire(0, YearMonth.of(2020, 2), false, TIMEOUT));

    done(open(dated("january", "2020-01-01..2020-01-31")));
    done(open(dated("march", "2020-03-01..2020-03-31")));
    assertThat(open(dated("february", FEBRUARY)).text()).contains("has drops of");
    done(shards.leaders.retract(0, batch("second", 1), Optional.empty(), false, TIMEOUT));
    done(open(dated("february", FEBRUARY)));
  }

  @Test
  void aLoadsOwnDropsDoNotStopASecondSender() throws Exception {
    LoadManifest year = dated("a", "2020-01-01..2020-12-31");
    done(open(year));
    shards.saveAll("a", 0, 1);

    done(open(year));
    // It may also have looked for the load before that was opened, and for drops afterwards.
    assertThat(shards.store(0).openLoad(year, RepeatCheck.DAYS_HAVE_DROPS, EntryRules.STRICT))
        .matches(Load::isOpen);
  }

  private PartitionReply open(LoadManifest manifest) throws InterruptedException {
    return shards.leaders.openLoad(0, manifest, false, ExpectedRevision.NONE, TIMEOUT);
  }

  private static LoadManifest dated(String id, String period) {
    return new LoadManifest(
        id,
        8,
        FakeShards.BATCH_ROWS,
        "%064x".formatted(id.hashCode()),
        false,
        Optional.of(LoadPeriod.parse(period)),
        false);
  }
}
