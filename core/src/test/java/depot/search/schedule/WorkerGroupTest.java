package depot.search.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.Deadline;
import depot.search.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// The clock advances by a millisecond whenever it is read.
@Timeout(60)
class WorkerGroupTest {
  /// Replies with the sum of its task's messages.
  private static final class RunningSum implements WorkerTask {
    private int sum;

    @Override
    public ByteBuffer answer(boolean first, ByteBuffer message, Runnable checkpoint) {
      sum = (first ? 0 : sum) + message.getInt();
      return number(sum);
    }
  }

  private final AtomicLong nanos = new AtomicLong();
  private final List<CompletableFuture<byte[]>> stalledCalls = new ArrayList<>();

  @Test
  void theTaskOfAWorkerThatStallsIsRunAgainHereAndItsCallIsCancelled() {
    run(100, List.of(sound(), stallingAfter(2)), WorkerGroupTest::checkSums);

    assertThat(stalledCalls).singleElement().matches(CompletableFuture::isCancelled);
  }

  @Test
  void soAreThoseOfAllWorkers() {
    run(100, List.of(stallingAfter(0), stallingAfter(0)), WorkerGroupTest::checkSums);

    assertThat(stalledCalls).hasSize(2);
  }

  @Test
  void aWorkerThatRestartsInMidTaskIsNotBelieved() {
    run(100, List.of(sound(), message -> sound().call(message)), WorkerGroupTest::checkSums);
  }

  @Test
  void norIsOneThatRepeatsAnEarlierReply() {
    var replies = new ArrayList<CompletableFuture<byte[]>>();
    Worker repeating =
        message -> {
          replies.add(sound().call(message));
          return replies.getFirst();
        };

    run(100, List.of(sound(), repeating), WorkerGroupTest::checkSums);
  }

  @Test
  void norIsOneThatHasBegunAnotherTask() {
    Worker shared = sound();

    run(100, List.of(shared, message -> shared.call(message.clone())), WorkerGroupTest::checkSums);
  }

  @Test
  void aWaitEndsWithTheSearch() {
    var steps = new ArrayList<List<ByteBuffer>>();

    scheduler(0.03, List.of(stallingAfter(0)))
        .runAbortably(loop ->
            steps.add(
                new WorkerGroup(loop, RunningSum::new)
                    .begin(2)
                    .orElseThrow()
                    .step(_ -> number(1))));

    assertThat(steps).isEmpty();
    assertThat(stalledCalls).singleElement().matches(CompletableFuture::isCancelled);
  }

  @Test
  void aWorkerThatIsAlwaysLateGetsLessAndThenNothing() {
    var shares = new ArrayList<Double>();

    run(
        100,
        List.of(stallingAfter(0)),
        group -> {
          for (Optional<SharedJob> job = group.begin(2); job.isPresent(); job = group.begin(2)) {
            shares.add(job.get().shares()[0]);
            job.get().step(_ -> number(1));
            job.get().finish(_ -> 1);
          }
        });

    assertThat(shares.reversed()).hasSizeBetween(2, 4).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aWorkerThatDoesMoreInTheSameTimeGetsMore() {
    run(
        100,
        List.of(sound(), sound()),
        group -> {
          SharedJob job = group.begin(3).orElseThrow();
          job.step(_ -> number(1));
          job.finish(part -> part == 0 ? 1 : 100);

          double[] shares = group.begin(3).orElseThrow().shares();
          assertThat(shares[1]).isGreaterThan(2 * shares[0]);
        });
  }

  @Test
  void aJobTooSmallToDivideUsesNoWorker() {
    run(100, List.of(sound()), group -> assertThat(group.begin(1)).isEmpty());
  }

  private static void checkSums(WorkerGroup group) {
    SharedJob job = group.begin(3).orElseThrow();
    for (int step = 1; step <= 4; step++) {
      assertThat(job.step(part -> number(part + 1)))
          .map(ByteBuffer::getInt)
          .containsExactly(step, 2 * step, 3 * step);
    }
  }

  private void run(double seconds, List<Worker> workers, Consumer<WorkerGroup> search) {
    var _ =
        scheduler(seconds, workers)
            .compute(loop -> {
              search.accept(new WorkerGroup(loop, RunningSum::new));
              return true;
            });
  }

  private Scheduler scheduler(double seconds, List<Worker> workers) {
    return new Scheduler(
        1, Deadline.after(seconds, () -> nanos.addAndGet(1_000_000)), 0, () -> workers);
  }

  private static ByteBuffer number(int value) {
    return WorkerTask.allocate(Integer.BYTES).putInt(value);
  }

  private static Worker sound() {
    return new TaskHost(new RunningSum()).onCallersThread(() -> {});
  }

  private Worker stallingAfter(int answers) {
    Worker sound = sound();
    int[] left = {answers};
    return message -> {
      if (left[0]-- > 0) {
        return sound.call(message);
      }
      stalledCalls.add(new CompletableFuture<>());
      return stalledCalls.getLast();
    };
  }
}
