package depot.search.schedule;

import depot.search.Worker;
import depot.search.schedule.WorkerGroup.Member;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A job in parts, each of which is a [WorkerTask] on a thread of its own. All take each step
/// together.
///
/// Every step returns a reply for every part. If a worker fails or is late, this process runs its
/// task again from the first message, as a backup task does in MapReduce. So a worker can cost
/// time, and cannot leave a part undone.
public final class SharedJob {
  /// Workers are late once none has answered for as long as a backup would take, or for this long.
  private static final double MIN_SILENCE_SECONDS = 0.04;

  private static final long POLL_MILLIS = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Reply(byte[] bytes, double arrivalSeconds) {}

  private static final class Part {
    final Member member;
    final List<byte[]> messages = new ArrayList<>();

    /// No seed decides it: planners with the same seed may use one worker in turn.
    final long task = ThreadLocalRandom.current().nextLong();

    /// Null while a worker has the part.
    @Nullable TaskHost host;

    CompletableFuture<byte[]> call = new CompletableFuture<>();
    CompletableFuture<Reply> reply = new CompletableFuture<>();

    /// From the start of each step to its reply, in all.
    double seconds;

    Part(Member member) {
      this.member = member;
    }

    boolean isAnswered() {
      return reply.state() == CompletableFuture.State.SUCCESS
          && TaskHost.isReplyTo(messages.getLast(), reply.resultNow().bytes());
    }
  }

  private final ParallelLoop loop;
  private final List<Part> parts;
  private final int firstOwnPart;
  private final Supplier<WorkerTask> newTask;
  private final double startSeconds;

  /// @param members the workers, and then one of the search's own threads for each host
  SharedJob(
      ParallelLoop loop, List<Member> members, List<TaskHost> hosts, Supplier<WorkerTask> newTask) {
    this.loop = loop;
    this.newTask = newTask;
    parts = members.stream().map(Part::new).toList();
    firstOwnPart = parts.size() - hosts.size();
    for (int thread = 0; thread < hosts.size(); thread++) {
      parts.get(firstOwnPart + thread).host = hosts.get(thread);
    }
    startSeconds = now();
  }

  /// The share of the work that each part should have.
  public double[] shares() {
    double total = parts.stream().mapToDouble(part -> part.member.speed).sum();
    return parts.stream().mapToDouble(part -> part.member.speed / total).toArray();
  }

  /// Gives each part its next message, and returns the replies in the order of the parts.
  ///
  /// @param messages is called on several threads. A message ends at its position
  public List<ByteBuffer> step(IntFunction<ByteBuffer> messages) {
    double stepStart = now();
    var arrivals = new Semaphore(0);
    List<Part> local = parts.stream().filter(part -> part.host != null).toList();
    List<Part> unanswered;
    try {
      loop.forEach(parts.size(), index -> send(parts.get(index), messages.apply(index), arrivals));
      loop.forEach(local.size(), index -> answerHere(local.get(index)));
      await(arrivals, parts.size() - local.size());
      unanswered = parts.stream().filter(part -> !part.isAnswered()).toList();
    } finally {
      parts.forEach(part -> part.call.cancel(true));
    }
    loop.forEach(unanswered.size(), index -> answerHere(unanswered.get(index)));
    parts.forEach(part -> part.seconds += part.reply.resultNow().arrivalSeconds() - stepStart);
    return parts.stream().map(part -> TaskHost.bodyOf(part.reply.resultNow().bytes())).toList();
  }

  /// Ends the job, and learns each thread's speed from the work that its part turned out to be.
  public void finish(IntToLongFunction workOfPart) {
    double ownSeconds = parts.stream().skip(firstOwnPart).mapToDouble(part -> part.seconds).sum();
    long ownWork = IntStream.range(firstOwnPart, parts.size()).mapToLong(workOfPart).sum();
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      if (index < firstOwnPart && part.host != null) {
        part.member.noteSpeed(0);
      } else if (part.seconds > 0 && ownSeconds > 0 && ownWork > 0) {
        part.member.noteSpeed(workOfPart.applyAsLong(index) / part.seconds * ownSeconds / ownWork);
      }
    }
  }

  private void send(Part part, ByteBuffer body, Semaphore arrivals) {
    part.messages.add(TaskHost.frame(part.task, part.messages.size(), body));
    Worker worker = part.member.worker;
    if (worker != null && part.host == null) {
      part.call = worker.call(part.messages.getLast());
      part.reply = part.call.thenApply(bytes -> new Reply(bytes, now()));
      var _ = part.reply.whenComplete((_, _) -> arrivals.release());
    }
  }

  private void answerHere(Part part) {
    TaskHost host = part.host;
    if (host == null) {
      host = new TaskHost(newTask.get());
      part.host = host;
      for (byte[] earlier : part.messages.subList(0, part.messages.size() - 1)) {
        var _ = host.answer(earlier, loop::abortIfOver);
      }
    }
    byte[] bytes = host.answer(part.messages.getLast(), loop::abortIfOver);
    part.reply = CompletableFuture.completedFuture(new Reply(bytes, now()));
  }

  private void await(Semaphore arrivals, int count) {
    double lastArrival = now();
    try {
      for (int left = count; left > 0; ) {
        loop.abortIfOver();
        if (arrivals.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
          left--;
          lastArrival = now();
        } else if (now() - lastArrival
            > Math.max(MIN_SILENCE_SECONDS, lastArrival - startSeconds)) {
          return;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for workers");
    }
  }

  private double now() {
    return loop.scheduler().secondsElapsed();
  }
}
