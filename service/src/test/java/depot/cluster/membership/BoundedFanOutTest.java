package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BoundedFanOutTest {
  @Test
  void aCallIsAwaitedOnlyUntilTheAnswersAreEnough() throws InterruptedException {
    CompletableFuture<String> slow =
        new CompletableFuture<String>().completeOnTimeout("slow", 400, TimeUnit.MILLISECONDS);
    var frozen = new CompletableFuture<String>();
    try {
      assertThat(
              BoundedFanOut.mapUntil(
                  List.of(frozen, slow),
                  reply -> Optional.of(reply.join()),
                  answers -> answers.getLast().isPresent()))
          .containsExactly(Optional.empty(), Optional.of("slow"));
    } finally {
      frozen.complete("late");
    }
  }
}
