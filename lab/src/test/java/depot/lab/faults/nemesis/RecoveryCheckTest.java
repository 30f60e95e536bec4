package depot.lab.faults.nemesis;

import static java.util.Optional.empty;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.membership.ClusterStatus.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryCheckTest {
  @ParameterizedTest
  @CsvSource({"true, 93", "false, 1"})
  void theCatalogIsJudgedByItsCommittedEntriesAndNotByThoseInFlight(boolean hasAll, long lag) {
    List<Copy> followers = List.of(follower("a", true, 0), follower("b", hasAll, lag));
    var catalog =
        new Group(empty(), "healthy", Optional.of("c"), empty(), empty(), empty(), followers);

    assertThat(RecoveryCheck.caughtUp(catalog, new HashMap<>())).isEqualTo(hasAll);
  }

  private static Copy follower(String node, boolean caughtUp, long lag) {
    return new Copy(node, "following", empty(), caughtUp, Optional.of(lag), empty(), empty());
  }
}
