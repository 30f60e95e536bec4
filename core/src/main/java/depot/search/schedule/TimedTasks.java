package depot.search.schedule;

import depot.search.Deadline;
import depot.search.Worker;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One [WorkerTask] on each of a search's workers, for work that the search can do without. The
/// first message sets a worker up, and each later one gives it work for a span of time. A reply
/// that is late is ignored, and its worker gets nothing more until it has come.
///
/// For the search's main thread.
public final class TimedTasks implements AutoCloseable {
  /// Workers stop this much before the end of a span, for the messages, or by this share of it.
  private static final double MESSAGE_SECONDS = 0.005;

  private static final double MAX_MESSAGE_SHARE = 0.3;

  /// A reply is awaited for this share of the span beyond its end.
  private static final double GRACE_SHARE = 0.4;

  private static final int MAX_SET_UPS_PER_WORKER = 4;

  private final Scheduler scheduler;
  private final Supplier<ByteBuffer> newSetUp;
  private final Map<Worker, Task> tasks = new HashMap<>();
  private @Nullable ByteBuffer setUp;

  /// @param newSetUp makes the first message, if there is any worker
  public TimedTasks(Scheduler scheduler, Supplier<ByteBuffer> newSetUp) {
    this.scheduler = scheduler;
    this.newSetUp = newSetUp;
  }

  /// The tasks that can take work now. It also starts to set up new workers, and those that failed.
  public List<Task> idle() {
    return scheduler.workers().ready().stream().map(this::taskOn).filter(Task::isAnswered).toList();
  }

  private Task taskOn(Worker worker) {
    Task task = tasks.get(worker);
    if (task == null
        || (task.call.isDone() && !task.isAnswered() && task.setUps < MAX_SET_UPS_PER_WORKER)) {
      task = new Task(worker, task == null ? 1 : task.setUps + 1);
      tasks.put(worker, task);
      setUp = setUp == null ? newSetUp.get() : setUp;
      task.send(setUp.duplicate());
    }
    return task;
  }

  /// At the worker's end: reads the span at the start of a later message.
  public static Scheduler readSpan(ByteBuffer message, LongSupplier nanoClock) {
    return new Scheduler(1, Deadline.after(message.getDouble(), nanoClock), 0);
  }

  @Override
  public void close() {
    tasks.values().forEach(task -> task.call.cancel(true));
  }

  /// The task of one worker.
  public static final class Task {
    private final Worker worker;
    private final int setUps;
    private final long id = ThreadLocalRandom.current().nextLong();
    private int steps;
    private byte[] message = {};
    private CompletableFuture<byte[]> call = new CompletableFuture<>();

    private Task(Worker worker, int setUps) {
      this.worker = worker;
      this.setUps = setUps;
    }

    /// Sends work for the rest of a span, and returns the wait for its reply.
    public Supplier<Optional<ByteBuffer>> start(ByteBuffer work, Scheduler span) {
      double seconds = span.secondsLeft();
      send(
          WorkerTask.allocate(Double.BYTES + work.position())
              .putDouble(seconds - Math.min(MESSAGE_SECONDS, MAX_MESSAGE_SHARE * seconds))
              .put(work.flip()));
      return () -> await(span.deadline().extendedBy(GRACE_SHARE * seconds));
    }

    private void send(ByteBuffer body) {
      message = TaskHost.frame(id, steps++, body);
      call = worker.call(message);
    }

    private boolean isAnswered() {
      return call.state() == CompletableFuture.State.SUCCESS
          && TaskHost.isReplyTo(message, call.resultNow());
    }

    private Optional<ByteBuffer> await(Deadline deadline) {
      try {
        byte[] reply = call.get(deadline.timeLeft().toNanos(), TimeUnit.NANOSECONDS);
        return isAnswered() ? Optional.of(TaskHost.bodyOf(reply)) : Optional.empty();
      } catch (TimeoutException | ExecutionException | CancellationException _) {
        return Optional.empty();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for workers");
      }
    }
  }
}
