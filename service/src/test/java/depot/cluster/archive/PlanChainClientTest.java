package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.LeaderTime;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlanChainClientTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aReadEndsEvenIfItsCallToTheCatalogDoesNot() {
    var reply = new CompletableFuture<Optional<byte[]>>();
    var chain =
        new PlanChainClient(
            new Catalog() {
              @Override
              public Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
                return reply.join();
              }

              @Override
              public Optional<LeaderTime> leaderTime(Duration timeout) {
                return Optional.empty();
              }
            });

    assertThatThrownBy(() -> chain.read(new PlanChainCommand.Latest(null), Duration.ofMillis(20)))
        .isInstanceOf(ArchiveUnavailableException.class)
        .hasMessageContaining("within 20 ms");
    reply.complete(Optional.empty());
  }
}
