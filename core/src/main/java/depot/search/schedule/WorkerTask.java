package depot.search.schedule;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/// What a worker does with its part of a search's step. A task is a series of messages, and the
/// first holds all that it needs. So any thread of any node can repeat it from its messages.
///
/// One object runs many tasks in turn, and may keep its buffers between them. For one thread.
public interface WorkerTask {
  /// @param first whether the message begins a new task
  /// @param checkpoint is run between small pieces of work, and throws if the task is abandoned
  /// @return the reply, which ends at its position
  ByteBuffer answer(boolean first, ByteBuffer message, Runnable checkpoint);

  /// A buffer for a message or a reply.
  static ByteBuffer allocate(int maxBytes) {
    return ByteBuffer.allocate(maxBytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
