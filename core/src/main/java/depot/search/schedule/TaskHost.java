package depot.search.schedule;

import depot.search.Worker;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/// A worker's end of a [WorkerGroup]. It answers the messages of its latest task, in their order,
/// and refuses all others.
///
/// ```
/// message = task:8 step:4 body      little-endian; the reply repeats the task and the step
/// ```
public final class TaskHost {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final WorkerTask work;
  private long task;

  /// Zero while no task can go on.
  private int nextStep;

  public TaskHost(WorkerTask work) {
    this.work = work;
  }

  /// @param checkpoint see [WorkerTask#answer]
  /// @return no bytes if the message neither begins a task nor is the next of this one
  public synchronized byte[] answer(byte[] message, Runnable checkpoint) {
    ByteBuffer bytes = ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
    long itsTask = bytes.getLong();
    int step = bytes.getInt();
    if (step != 0 && (itsTask != task || step != nextStep)) {
      return new byte[0];
    }
    task = itsTask;
    nextStep = 0;
    byte[] reply = frame(task, step, work.answer(step == 0, bytes, checkpoint));
    nextStep = step + 1;
    return reply;
  }

  /// A worker in this process, which answers before its call returns.
  public Worker onCallersThread(Runnable checkpoint) {
    return message -> CompletableFuture.completedFuture(answer(message, checkpoint));
  }

  /// @param body ends at its position
  static byte[] frame(long task, int step, ByteBuffer body) {
    var framed = new byte[HEADER_BYTES + body.position()];
    ByteBuffer.wrap(framed)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(task)
        .putInt(step)
        .put(body.flip());
    return framed;
  }

  static boolean isReplyTo(byte[] message, byte[] reply) {
    return reply.length >= HEADER_BYTES
        && Arrays.equals(message, 0, HEADER_BYTES, reply, 0, HEADER_BYTES);
  }

  static ByteBuffer bodyOf(byte[] framed) {
    return ByteBuffer.wrap(framed).order(ByteOrder.LITTLE_ENDIAN).position(HEADER_BYTES);
  }
}
