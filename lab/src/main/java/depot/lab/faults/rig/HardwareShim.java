package depot.lab.faults.rig;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/// Builds `hardware.c`, which needs Linux and a C compiler but no privileges.
final class HardwareShim {
  private HardwareShim() {}

  /// Makes a process preload the shim.
  static void plugIn(ProcessBuilder launcher, Path library, Path disk, Path hardware) {
    launcher.environment().put("LD_PRELOAD", library.toString());
    launcher.environment().put("DEPOT_DISK", disk.toString());
    launcher.environment().put("DEPOT_HARDWARE", hardware.toString());
  }

  /// The library to preload.
  static Path compile(Path directory) throws IOException, InterruptedException {
    Path library = directory.resolve("hardware.so");
    Process compiler =
        new ProcessBuilder(
                "cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library.toString(), "-ldl")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (var source = Objects.requireNonNull(HardwareShim.class.getResourceAsStream("hardware.c"));
        var input = compiler.getOutputStream()) {
      source.transferTo(input);
    }
    if (compiler.waitFor() != 0) {
      throw new IOException(
          "cc could not build " + library + "; the fault suite needs Linux and gcc");
    }
    return library;
  }
}
