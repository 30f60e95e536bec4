package depot.lab.faults.sabotage;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.replication.Replica;
import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.replication.Reply;
import depot.cluster.replication.StateMachine;
import depot.plan.survey.Survey;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;

/// What a sabotaged node calls in place of its own methods. This class is copied into the node, so
/// it may use nothing else of the lab.
public final class Impostors {
  private static final int MERGES_PER_SLIP = 20;
  private static final int LONGEST_PIN_BYTES = 8;

  private Impostors() {}

  public static List<String> nobody(Object gate) {
    return List.of();
  }

  public static boolean never(Object position, Object other) {
    return false;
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
        // Nobody is waiting to hear of it.
      }
    });
  }

  public static CompletableFuture<Reply> readLocally(
      Replica replica, byte[] command, Duration timeout)
      throws IOException, ReflectiveOperationException {
    if (!isRead(command) || replica.status().phase() != Phase.LEADING) {
      return replica.submit(command, timeout);
    }
    Field field = replica.getClass().getDeclaredField("machine");
    field.setAccessible(true);
    return CompletableFuture.completedFuture(
        new Reply.Done(((StateMachine) field.get(replica)).apply(command)));
  }

  public static <R> R dropOne(Survey<R> survey, R left, R right) {
    return slips() ? left : survey.combine(left, right);
  }

  public static <R> R doubleOne(Survey<R> survey, R left, R right) {
    return survey.combine(left, slips() ? survey.combine(right, right) : right);
  }

  private static boolean slips() {
    return ThreadLocalRandom.current().nextInt(MERGES_PER_SLIP) == 0;
  }

  /// A partition's pin, or the catalog's command for the latest plan.
  private static boolean isRead(byte[] command) {
    if (command[0] != '{') {
      return command.length <= LONGEST_PIN_BYTES;
    }
    byte[] body = JsonMapper.shared().readTree(command).required("body").binaryValue();
    return new String(body, UTF_8).matches("(?i)\\{\"[^\"]*\":\"[^\"]*latest\".*");
  }
}
