package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannerMembershipTest {
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private PlanArchive archive;

  @BeforeEach
  void openArchive(@TempDir Path directory) {
    archive =
        new PlanArchive(
            network.topologyOf("n0"), network.peersOf("n0"), new FakeCatalog(), directory, 1 << 30);
  }

  @Test
  void aFormerMemberWithAnOldMapGetsNoSchedule() throws Exception {
    var former = new PlannerMembership(new RemovedUnawares(), archive);
    assertThat(former.isPlanningMember()).isTrue();

    former.reconcileNames("old");

    assertThat(former.hasReservedName()).isFalse();
    assertThat(names()).isEmpty();
    network.removed.clear();
    assertThatThrownBy(former::confirm).hasMessageContaining("n1 is a member");
  }

  @Test
  void aNameIsFreeWhileItsPlannerIsNoMember() throws Exception {
    var staying = new PlannerMembership(network.topologyOf("n0"), archive);
    var leaving = new PlannerMembership(network.topologyOf("n1"), archive);
    leaving.reconcileNames("old");

    network.removed.add("n1");
    staying.reconcileNames("nightly");
    leaving.reconcileNames("old");
    assertThat(names()).containsExactly("nightly");
    assertThat(leaving.hasReservedName()).isFalse();

    network.removed.clear();
    leaving.reconcileNames("old");
    assertThat(names()).containsExactly("nightly", "old");
    assertThat(leaving.hasReservedName()).isTrue();
  }

  private List<String> names() throws ArchiveUnavailableException {
    return archive.before(Long.MAX_VALUE, null, 1).scheduleNames();
  }

  private final class RemovedUnawares implements Topology {
    @Override
    public Member self() {
      return network.member("n1").orElseThrow();
    }

    @Override
    public ClusterMap map() {
      return network;
    }

    @Override
    public void doubt() {}

    @Override
    public boolean confirmPartitions() {
      network.removed.add("n1");
      return true;
    }
  }
}
