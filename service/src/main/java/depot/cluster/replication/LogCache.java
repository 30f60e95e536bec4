package depot.cluster.replication;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;

/// Ratis keeps in the heap every log file that it replays, until it next closes one itself. A
/// replica that has copied a long log would run out of memory, and no public call prevents it.
final class LogCache {
  private LogCache() {}

  /// Lets Ratis evict the entries up to `index`, which must be in closed, synced files.
  static void allowEviction(RaftLog log, long index) {
    var evictable = (RaftLogIndex) field(field(log, "fileLogWorker"), "safeCacheEvictIndex");
    evictable.updateToMax(index, _ -> {});
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no " + name, e);
    }
  }
}
