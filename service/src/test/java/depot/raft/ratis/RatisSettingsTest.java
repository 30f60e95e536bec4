package depot.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class RatisSettingsTest {
  @Test
  void aDeposedLeaderMayStandAgainAfterTwoSeconds() {
    RaftProperties properties = RatisSettings.create(Path.of("unused"));
    TimeDuration wait = RaftServerConfigKeys.LeaderElection.leaderStepDownWaitTime(properties);
    assertThat(wait.toLong(TimeUnit.MILLISECONDS)).isEqualTo(2000);
  }
}
