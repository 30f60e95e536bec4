package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Who must wait in the queue of strangers, which a flood makes seconds long.
class SlicedEndPointTest {
  private final AtomicInteger queued = new AtomicInteger();
  private final Selector selector = Selector.open();
  private final SocketChannel channel = SocketChannel.open();
  private final SlicedEndPoint socket;

  @SuppressWarnings("NullAway") // No selector is needed: these tests select by hand.
  SlicedEndPointTest() throws IOException {
    SelectionKey key = channel.configureBlocking(false).register(selector, 0);
    var queue =
        new ReentrantLock() {
          @Override
          public void lock() {
            queued.incrementAndGet();
            super.lock();
          }
        };
    socket =
        new SlicedEndPoint(
            channel, null, key, new ScheduledExecutorScheduler(), queue, Optional.empty());
  }

  @AfterEach
  void close() throws IOException {
    channel.close();
    selector.close();
  }

  @Test
  void probesOnOneConnectionNeverQueueHoweverSlowTheMachine() throws InterruptedException {
    for (int probes = 0; probes < 50; probes++) {
      var _ = socket.onSelected();
      socket.giveWayIfDue();
      outlastTheSlice();
      socket.requestBegan(Caller.UNKNOWN);
    }

    assertThat(queued).hasValue(0);
  }

  @Test
  void aStrangerWhoSendsManyRequestsAtOnceQueues() throws InterruptedException {
    for (int requests = 0; requests < 50; requests++) {
      outlastTheSlice();
      socket.requestBegan(Caller.UNKNOWN);
    }

    assertThat(queued).hasPositiveValue();
  }

  @Test
  void aStrangerWhoseInputHoldsNoRequestQueues() throws Exception {
    socket.giveWayIfDue();
    outlastTheSlice();
    for (int records = 0; records < 50; records++) {
      assertThat(socket.fill(ByteBuffer.allocate(0))).isZero();
    }

    socket.needsFillInterest();

    await().atMost(Duration.ofMinutes(1)).until(() -> queued.get() == 1);
  }

  @Test
  void onlyARequestThatSoonFollowsAnotherIsPaced() throws InterruptedException {
    var paced = new AtomicInteger();
    socket.paceStranger(100, paced::incrementAndGet);
    Thread.sleep(Timing.Http.MIN_PROBE_GAP);
    socket.paceStranger(100, paced::incrementAndGet);
    assertThat(paced).hasValue(0);

    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(1))
        .until(() -> {
          socket.paceStranger(100, paced::incrementAndGet);
          return paced.get() > 0;
        });
  }

  @Test
  void aLongRequestQueuesThoughItIsTheFirst() {
    socket.paceStranger(8000, () -> {});

    assertThat(queued).hasValue(1);
  }

  private static void outlastTheSlice() throws InterruptedException {
    Thread.sleep(Timing.Http.READ_SLICE.multipliedBy(2));
  }
}
