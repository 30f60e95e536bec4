package depot.lab.faults.sabotage;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.JsonCodec;
import depot.index.Segment;
import depot.query.PartitionQuery;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.StateMachine;
import depot.store.BatchKey;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/// What a node with a planted bug calls in place of its own methods. This class is copied into the
/// node, so it may use nothing else of the lab.
public final class PlantedMethods {
  private static final int MERGES_PER_FAULT = 20;
  private static final int MAX_PIN_BYTES = 8;

  /// See [LaterVersion].
  static final String VERSION_PROPERTY = "lab.laterVersion";

  private static final int VERSION = Integer.getInteger(VERSION_PROPERTY, 0);
  private static final int LEVEL_SHIFT = 4;
  private static final AtomicInteger CLUSTER_LEVEL = new AtomicInteger();

  private PlantedMethods() {}

  public static List<String> nobody(Object gate) {
    return List.of();
  }

  public static Segment allDrops(Object table, long version, Segment drops) {
    return drops;
  }

  public static Integer oneKey(int key) {
    return 0;
  }

  /// The receipt of a batch, unless an expiry has come since.
  public static Optional<?> unexpiredReceipt(Object contents, Object id)
      throws ReflectiveOperationException {
    Class<?> expiries = Class.forName("depot.store.Expiry");
    Field month = contents.getClass().getDeclaredField("expiredBefore");
    month.setAccessible(true);
    var key = (BatchKey) call(expiries, expiries, "key", month.get(contents));
    var expiry = (Optional<?>) call(contents.getClass(), contents, "find", key.id());
    var receipt = (Optional<?>) call(contents.getClass(), contents, "find", id);
    return receipt.isPresent()
            && expiry.isPresent()
            && versionOf(receipt.get()) < versionOf(expiry.get())
        ? Optional.empty()
        : receipt;
  }

  private static long versionOf(Object receipt) throws ReflectiveOperationException {
    return (long) call(receipt.getClass(), receipt, "version");
  }

  private static Object call(Class<?> type, Object receiver, String name, Object... arguments)
      throws ReflectiveOperationException {
    Method method =
        Stream.of(type.getDeclaredMethods())
            .filter(it -> it.getName().equals(name))
            .findAny()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(receiver, arguments);
  }

  public static Thread startIdle(Thread.Builder builder, Runnable task) {
    return builder.start(Thread::yield);
  }

  public static boolean never(Object position, Object other) {
    return false;
  }

  public static boolean always(Object receiver, Object other) {
    return true;
  }

  public static Optional<?> onlyFirst(Optional<?> first, Object otherwise) {
    return first;
  }

  public static boolean reached(Object witness, long term, long index) {
    return true;
  }

  public static Duration anHour(Duration instead) {
    return Duration.ofHours(1);
  }

  public static void skip(Object receiver, long index) {}

  public static boolean pretendToLock(Object lock, long time, TimeUnit unit) {
    return true;
  }

  public static void pretendToUnlock(Object lock) {}

  public static void syncLater(FileChannel file, boolean metadata) {
    Thread.startVirtualThread(() -> {
      try {
        file.force(metadata);
      } catch (IOException closedMeanwhile) {
        // The planted bug ignores the result.
      }
    });
  }

  public static CompletableFuture<RaftReply> readLocally(
      Replica replica, byte[] command, Duration timeout)
      throws IOException, ReflectiveOperationException {
    Field field = replica.getClass().getDeclaredField("machine");
    field.setAccessible(true);
    var machine = (StateMachine) field.get(replica);
    return isRead(machine, command) && replica.status().phase() == Phase.LEADING
        ? CompletableFuture.completedFuture(new RaftReply.Done(machine.apply(command)))
        : replica.submit(command, timeout);
  }

  public static <R> R dropOne(PartitionQuery<R> query, R left, R right) {
    return isFaultyMerge() ? left : query.combine(left, right);
  }

  public static <R> R doubleOne(PartitionQuery<R> query, R left, R right) {
    return query.combine(left, isFaultyMerge() ? query.combine(right, right) : right);
  }

  public static FormatLevels laterLevels(FormatLevels shipped) {
    return new FormatLevels(shipped.newest() + VERSION - 1, shipped.newest() + VERSION);
  }

  public static int noteLevel(int level) {
    CLUSTER_LEVEL.accumulateAndGet(level, Math::max);
    return level;
  }

  /// Puts the number of levels above the shipped program's in the high bits of the format byte.
  public static byte[] writeAtClusterLevel(byte[] entry) {
    int later = Math.max(0, CLUSTER_LEVEL.get() - FormatLevels.supported().newest());
    entry[0] |= (byte) (later << LEVEL_SHIFT);
    return entry;
  }

  /// Takes those bits out again, unless they name a level that this version does not know.
  public static ByteBuffer readLaterLevels(ByteBuffer entry) {
    if (!entry.hasRemaining() || entry.get(0) >> LEVEL_SHIFT > VERSION) {
      return entry;
    }
    ByteBuffer copy = ByteBuffer.allocate(entry.remaining()).put(entry).flip();
    return copy.put(0, (byte) (copy.get(0) % (1 << LEVEL_SHIFT)));
  }

  public static int newestOfAny(Collection<Member> nodes) {
    return nodes.stream().mapToInt(node -> node.formatLevels().newest()).max().orElseThrow();
  }

  public static void requireNothing(Object levels, int level, String node) {}

  private static boolean isFaultyMerge() {
    return ThreadLocalRandom.current().nextInt(MERGES_PER_FAULT) == 0;
  }

  /// A partition's pin, or the catalog's command for the latest plan.
  static boolean isRead(StateMachine machine, byte[] command) {
    if (!(machine instanceof CatalogState)) {
      return command.length <= MAX_PIN_BYTES;
    }
    byte[] body = JsonCodec.decode(command, JsonNode.class).required("body").binaryValue();
    return new String(body, UTF_8).startsWith("{\"command\":\"latest\"");
  }
}
