package depot.search;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/// Chooses between plain loops and their twins in the Vector API, which give the same bits.
///
/// The twins are a hundred times slower until C2 has compiled them, since every vector is then an
/// object. So searches start on the plain loops, and a background thread rehearses the twins until
/// they allocate nothing. A JVM without the module, or without C2, stays on the plain loops. See
/// journal/decisions/vector-loops.md.
///
/// @param <T> a set of loops, with no state
public final class VectorSwitch<T> {
  /// Arrays are padded to a multiple of this many elements, so that no loop has a tail.
  public static final int MAX_LANES = 16;

  /// A system property that keeps a JVM on the plain loops, and so saves a rehearsal of a second.
  /// It is off because searches are then slower. Set it to true while an AOT cache is recorded,
  /// which cannot hold a module that was loaded late. See journal/decisions/vector-loops.md.
  public static final String PLAIN_LOOPS_PROPERTY = "depot.plainLoops";

  private static final String MODULE = "jdk.incubator.vector";
  private static final int MIN_LANES = 4;

  /// A rehearsal is given up once it has made this much garbage. A few hundred megabytes is usual.
  private static final long MAX_REHEARSAL_BYTES = 8L << 30;

  /// The pause between rehearsals grows by this much for each megabyte of garbage so far. Once the
  /// loops are queued for compilation, more rehearsals only take a core from the compiler.
  private static final long PAUSE_NANOS_PER_MEGABYTE = 200;

  private static final boolean AVAILABLE =
      !Boolean.getBoolean(PLAIN_LOOPS_PROPERTY) && loadModule() && hasUsableLanes();

  private volatile T current;

  /// @param twins called only if the Vector API [#isAvailable]
  /// @param rehearsal makes a task that calls every loop, allocates nothing itself, and returns a
  ///   checksum of all results
  public VectorSwitch(T plain, Supplier<T> twins, Supplier<ToLongFunction<T>> rehearsal) {
    current = plain;
    if (AVAILABLE) {
      Thread.ofPlatform()
          .daemon()
          .name("vector-rehearsal")
          .start(() -> rehearse(twins.get(), rehearsal.get()));
    }
  }

  /// The faster loops, as of now.
  public T get() {
    return current;
  }

  /// Whether this JVM can run loops in the Vector API.
  public static boolean isAvailable() {
    return AVAILABLE;
  }

  /// Rounds up to a multiple of [#MAX_LANES].
  public static int padded(int count) {
    return (count + MAX_LANES - 1) & -MAX_LANES;
  }

  private void rehearse(T twins, ToLongFunction<T> rehearsal) {
    if (!(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)) {
      return;
    }
    long expected = rehearsal.applyAsLong(current);
    long before = threads.getCurrentThreadAllocatedBytes();
    while (before >= 0
        && before < MAX_REHEARSAL_BYTES
        && rehearsal.applyAsLong(twins) == expected) {
      long after = threads.getCurrentThreadAllocatedBytes();
      if (after == before) {
        current = twins;
        return;
      }
      LockSupport.parkNanos(PAUSE_NANOS_PER_MEGABYTE * (after >> 20));
      before = after;
    }
  }

  /// `--add-modules` would print a warning at every start, and the JVM would then not use an AOT
  /// cache's linked classes. So the module is loaded as the JDK loads those of its agents, which
  /// the manifest of depot's own jar allows by `Add-Exports`.
  private static boolean loadModule() {
    try {
      Module module = ModuleLayer.boot().findModule(MODULE).orElse(null);
      if (module == null) {
        Class<?> modules = Class.forName("jdk.internal.module.Modules");
        module = (Module) modules.getMethod("loadModule", String.class).invoke(null, MODULE);
      }
      // A `requires` would give a warning to everyone who compiles against this library.
      VectorSwitch.class.getModule().addReads(module);
      return true;
    } catch (ReflectiveOperationException _) {
      return false;
    }
  }

  private static boolean hasUsableLanes() {
    int lanes = jdk.incubator.vector.IntVector.SPECIES_PREFERRED.length();
    return lanes >= MIN_LANES && MAX_LANES % lanes == 0;
  }
}
