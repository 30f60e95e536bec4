package depot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Uses the packaged jar as a user would: as a module, with nothing else.
class LibraryIT {
  private static final Path ROOT = Path.of(System.getProperty("depot.root"));

  @TempDir private Path directory;

  private record Result(int exitCode, String output) {}

  @Test
  void theManualsExampleRunsOnTheModulePathWithTheJarAlone() throws Exception {
    var example =
        Pattern.compile("## A first plan\n.*?```java\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(ROOT.resolve("docs/reference/library.md")));
    assertThat(example.find()).as("the manual has an example in Java").isTrue();

    var command =
        Pattern.compile("Run it with `java ([^`]*)`")
            .matcher(Files.readString(ROOT.resolve("docs/reference/library.md")));
    assertThat(command.find()).as("the manual says how to run it").isTrue();
    Files.writeString(directory.resolve("Example.java"), example.group(1));

    Result result =
        run(
            "java",
            Pattern.compile(" ")
                .splitAsStream("-Duser.language=en " + command.group(1))
                .map(word -> word.startsWith("core/") ? ROOT.resolve(word).toString() : word)
                .toArray(String[]::new));

    assertThat(result.output())
        .matches("50 sites reach .* km, within a factor of 1\\.\\d+ .*\n\\[]\n");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void aJvmWithTheCompilersFaultIsRefusedUnlessItIsSaidToBeRepaired() throws Exception {
    Files.writeString(
        directory.resolve("Example.java"),
        "import module depot.core; void main() { KCenter.of(Points.of(Space.GEO, 0, 0)); }");
    String path = "--module-path=" + jarOf(KCenter.class);

    Result refused = run("java", path, "--add-modules=depot.core", "Example.java");
    Result waived =
        run("java", "-Ddepot.jitRepaired=true", path, "--add-modules=depot.core", "Example.java");

    assertThat(refused.output()).contains("IllegalStateException", "-XX:-ReduceAllocationMerges");
    assertThat(waived).isEqualTo(new Result(0, ""));
  }

  @Test
  void theInternalsAreNotExported() throws Exception {
    assertThat(launch("depot.planner.Planner planner; void main() {}").output())
        .contains("package depot.planner is not visible");
  }

  /// The check for missing tags is off: it would demand `@return` on every accessor.
  @Test
  void theJavadocBuildsWithoutWarnings() throws Exception {
    Result result =
        run(
            "javadoc",
            "-quiet",
            "-Werror",
            "-Xdoclint:all,-missing",
            "--module-path=" + jarOf(Nullable.class),
            "--source-path=" + ROOT.resolve("core/src/main/java"),
            "--module=depot.core",
            "-d",
            directory.toString());

    assertThat(result).isEqualTo(new Result(0, ""));
    assertThat(directory.resolve("depot.core/depot/KCenter.html")).exists();
  }

  private Result launch(String source) throws Exception {
    Path file = Files.writeString(directory.resolve("Example.java"), source);
    return run(
        "java",
        "-Duser.language=en",
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-ReduceAllocationMerges",
        "--module-path=" + jarOf(KCenter.class),
        "--add-modules=depot.core",
        file.toString());
  }

  private static Path jarOf(Class<?> type) throws URISyntaxException {
    Path jar = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    assertThat(jar).hasExtension("jar");
    return jar;
  }

  private Result run(String tool, String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", tool).toString());
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeAll(List.of("CLASSPATH", "JAVA_TOOL_OPTIONS"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }
}
