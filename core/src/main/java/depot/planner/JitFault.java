package depot.planner;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/// HotSpot's C2 compiler can turn one of two fresh objects into null when it deoptimises, and so
/// give a wrong number with no error. Neither a jar nor running code can turn that optimisation
/// off, so every entry point refuses a JVM that has it on. See
/// journal/decisions/jit-miscompilation.md.
public final class JitFault {
  /// A waiver, which lets depot run in a JVM whose options cannot be changed. It gains no speed
  /// that we could measure. Off, because 4 runs of 18 failed on JDK 25.0.3 with the optimisation
  /// on. Set it to true only on a JDK that is known to be repaired. See
  /// journal/decisions/jit-miscompilation.md.
  private static final String WAIVER = "depot.jitRepaired";

  private static final boolean EXPOSED = !Boolean.getBoolean(WAIVER) && mergesAllocations();

  private JitFault() {}

  /// Why this JVM must not be used, and what to do; empty if it is safe.
  public static Optional<String> objection() {
    return EXPOSED
        ? Optional.of(
            "this JVM's compiler has a fault that can give wrong numbers. Start java with"
                + " -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges, as ./depot does")
        : Optional.empty();
  }

  private static boolean mergesAllocations() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    try {
      return options != null
          && Boolean.parseBoolean(options.getVMOption("ReduceAllocationMerges").getValue());
    } catch (IllegalArgumentException _) {
      // The option is hidden, and at its default, until diagnostic options are unlocked.
      return true;
    }
  }
}
