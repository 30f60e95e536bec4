package depot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class UnsafeJvmIT {
  @Test
  void theJarRefusesAJvmWithTheCompilersFaultAndNamesTheOption()
      throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-jar",
                Path.of(System.getProperty("depot.root"), "service/target/depot.jar").toString(),
                "--version")
            .redirectErrorStream(true);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("-XX:-ReduceAllocationMerges");
    assertThat(process.waitFor()).isEqualTo(1);
  }
}
