package depot.lab.simulation;

import depot.lab.simulation.jdk.JdkHooks;
import java.io.File;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.foreign.Arena;
import java.lang.management.ThreadMXBean;
import java.net.http.HttpClient;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/// What depot's classes call in a simulation, in place of the JDK's method of the same name. These
/// depend on which simulated process calls, or must not count the calls that libraries make when
/// they are first used.
public final class SimulatedCalls {
  private static final long DISK_BYTES = 1L << 40;

  /// Names the replaced method's class. A first parameter of that class is the receiver.
  @Retention(RetentionPolicy.RUNTIME)
  @interface Replaces {
    Class<?> value();
  }

  private SimulatedCalls() {}

  @Replaces(System.class)
  public static long nanoTime() {
    return process().readClock();
  }

  @Replaces(System.class)
  public static long currentTimeMillis() {
    return JdkHooks.currentTimeMillis();
  }

  /// A simulated thread never hangs while it computes.
  @Replaces(ThreadMXBean.class)
  public static long getThreadCpuTime(ThreadMXBean threads, long id) {
    return JdkHooks.nanoTime();
  }

  /// In place of a class's field `OF_PROCESS`.
  public static Object ofProcess(Class<?> type) throws ReflectiveOperationException {
    return process().singleton(type);
  }

  /// For a generator that was given none.
  public static long seed() {
    return EventLoop.current().nextRandom();
  }

  @Replaces(SecureRandom.class)
  public static void nextBytes(SecureRandom generator, byte[] bytes) {
    EventLoop.current().random().nextBytes(bytes);
  }

  @Replaces(UUID.class)
  public static UUID randomUUID() {
    return new UUID((seed() & ~0xF000L) | 0x4000L, (seed() >>> 2) | Long.MIN_VALUE);
  }

  @Replaces(Math.class)
  public static double random() {
    return EventLoop.current().random().nextDouble();
  }

  @Replaces(Collections.class)
  public static void shuffle(List<?> list) {
    Collections.shuffle(list, EventLoop.current().random());
  }

  @Replaces(HttpClient.class)
  public static HttpClient.Builder newBuilder() {
    return SimulatedHttpClient.builder(process());
  }

  @Replaces(FileChannel.class)
  public static FileChannel open(Path path, OpenOption... options) throws IOException {
    return process().closeOnKill(FileChannel.open(path, options));
  }

  /// Takes the simulated disk's time, and syncs nothing.
  @Replaces(FileChannel.class)
  public static void force(FileChannel file, boolean metadata) throws IOException {
    process().pause(process().machine().syncNanos());
    // Like a sync, this fails if the channel is closed or the thread was interrupted.
    var _ = file.size();
  }

  @Replaces(Arena.class)
  @SuppressWarnings("MustBeClosedChecker")
  public static Arena ofShared() {
    return process().closeOnKill(Arena.ofShared());
  }

  @Replaces(File.class)
  public static long getUsableSpace(File directory) {
    return DISK_BYTES / 2;
  }

  @Replaces(File.class)
  public static long getTotalSpace(File directory) {
    return DISK_BYTES;
  }

  private static SimulatedProcess process() {
    return EventLoop.current().running();
  }
}
