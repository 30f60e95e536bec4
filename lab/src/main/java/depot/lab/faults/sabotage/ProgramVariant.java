package depot.lab.faults.sabotage;

import depot.cli.local.AotCache;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.spi.ToolProvider;

/// The program that the nodes of one run execute: the shipped jar, behind some edited classes.
///
/// @param smallFiles checkpoints and log files are a small part of their usual size, so that
///   minutes of light traffic flush, merge, trim and copy as often as hours of heavy traffic would;
///   and the JVM skips its second compiler, which would spend more time on each restart than the
///   node does
public record ProgramVariant(boolean smallFiles, Optional<PlantedBug> sabotage) {
  static final String RAFT = "depot.raft.";

  private static final List<BytecodeEdit> SMALL_FILE_EDITS =
      List.of(
          new BytecodeEdit.Constant(
              RAFT + "replica.CheckpointPolicy", "logBytesWorthACheckpoint", 16L << 20, 32L << 10),
          new BytecodeEdit.Constant(
              RAFT + "ratis.RatisSettings", "configureForGroup", 4L << 20, 128L << 10));

  public void writeClasses(Path directory) throws IOException {
    var edits = new ArrayList<BytecodeEdit>(smallFiles ? SMALL_FILE_EDITS : List.of());
    sabotage.ifPresent(bug -> edits.addAll(bug.edits));
    writeClasses(edits, directory);
  }

  static void writeClasses(List<BytecodeEdit> edits, Path directory) throws IOException {
    copy(PlantedMethods.class.getName(), directory);
    for (BytecodeEdit edit : edits) {
      Path file = copy(edit.className(), directory);
      Files.write(file, edit.applyTo(Files.readAllBytes(file)));
    }
  }

  /// How to change nodes' commands to run this variant, whose files go in a directory. If the
  /// shipped program has an AOT cache, the variant gets one too. A planted bug could break the
  /// training run, so it gets none.
  ///
  /// @param planner the shipped command of a planner
  public UnaryOperator<List<String>> build(Path directory, List<String> planner)
      throws IOException, InterruptedException {
    Path classes = directory.resolve("classes");
    writeClasses(classes);
    if (!smallFiles || sabotage.isPresent() || AotCache.without(planner).equals(planner)) {
      return shipped -> command(shipped, classes);
    }
    Path jar = directory.resolve("edits.jar");
    Path cache = directory.resolve("edits.aot");
    writeJar(classes, jar);
    AotCache.build(command(planner.subList(0, planner.indexOf("node")), jar), cache);
    return shipped -> AotCache.with(cache, command(shipped, jar));
  }

  /// The JVM archives classes only from jars.
  static void writeJar(Path classes, Path jar) {
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.err, System.err, "-cf", jar.toString(), "-C", classes.toString(), ".");
  }

  /// A node's command, changed to prefer the classes in a directory.
  public List<String> command(List<String> shipped, Path directory) {
    if (!smallFiles && sabotage.isEmpty()) {
      return shipped;
    }
    List<String> command = preferring(directory, shipped);
    if (smallFiles) {
      command.add(1, "-XX:TieredStopAtLevel=1");
    }
    return command;
  }

  /// A command that runs a jar or a class path, with a directory put first on that path. It has no
  /// AOT cache, whose classes the JVM would prefer.
  static List<String> preferring(Path directory, List<String> original) {
    var command = new ArrayList<>(AotCache.without(original));
    int jar = command.indexOf("-jar");
    if (jar >= 0) {
      command.set(jar, "-cp");
      command.add(jar + 2, "depot.cli.Main");
      command.add(jar, "--enable-native-access=ALL-UNNAMED");
    }
    int path = command.indexOf("-cp") + 1;
    command.set(path, directory + File.pathSeparator + command.get(path));
    return command;
  }

  static Path copy(String className, Path directory) throws IOException {
    String name = className.replace('.', '/') + ".class";
    Path file = directory.resolve(name);
    if (!Files.exists(file)) {
      Files.createDirectories(file.getParent());
      try (var original = ProgramVariant.class.getResourceAsStream("/" + name)) {
        Files.copy(Objects.requireNonNull(original, name), file);
      }
    }
    return file;
  }
}
