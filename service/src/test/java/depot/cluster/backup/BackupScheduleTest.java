package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.ArchRuleDefinition;
import depot.cluster.FakeNetwork;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackupScheduleTest {
  @Test
  void noBackupIsDatedByOneMachinesClock() {
    ArchRuleDefinition.noClasses()
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(InstantSource.class, Clock.class)
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackagesOf(Backups.class));
  }

  @Test
  @SuppressWarnings("NullAway") // It gets no further than the map.
  void aFormerMemberClaimsNoStore() {
    var network = new FakeNetwork(3, 1);

    var store = new MemoryStore();
    var former =
        new BackupSources(
            "c",
            network.topologyOf("n0"),
            null,
            store,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    network.removed.add("n0");

    assertThatThrownBy(() -> former.claimStore("c")).hasMessageContaining("no longer a member");
    assertThat(store.objects).isEmpty();
  }

  @Test
  void aRemovalIsStoredInItsFirstRoundHoweverLongTheBackupHasFailed() throws InterruptedException {
    BackupJob take = new BackupJob.Take(false);
    BackupJob removal = new BackupJob.StoreRemovals(List.of(0));
    var unstored = new ArrayDeque<BackupJob>();
    var ran = new ArrayList<BackupJob>();
    var schedule =
        new BackupSchedule(
            List.of(() -> Optional.ofNullable(unstored.poll()), () -> Optional.of(take)),
            job -> {
              ran.add(job);
              return job.equals(take)
                  ? TaskState.of(TaskState.Phase.FAILED, "full")
                  : TaskState.DONE;
            });
    for (int round = 0; round < 20; round++) {
      schedule.runIfDue();
    }
    unstored.add(removal);
    schedule.runIfDue();

    assertThat(ran).containsExactly(take, take, take, take, take, removal);
    assertThat(schedule.problem()).contains("full");
  }
}
