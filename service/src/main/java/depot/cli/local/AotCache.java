package depot.cli.local;

import depot.search.VectorSwitch;
import depot.store.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;

/// The JDK's ahead-of-time cache for nodes: their classes, loaded and linked, and the profiles of
/// their hot methods. A node is as correct without it. See journal/decisions/aot-cache.md.
public final class AotCache {
  /// Makes `depot train` the JVM that is recorded.
  public static final String RECORD_OPTION = "--record-in";

  private static final String USE_OPTION = "-XX:AOTCache=";
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private AotCache() {}

  /// Builds the cache of the running `depot.jar`, deletes any others, and returns its file.
  public static Path build() throws IOException, InterruptedException {
    Path jar = LocalClusterSpec.jar();
    var program = new ArrayList<>(LocalClusterSpec.jvmCommand(true));
    program.addAll(List.of("-jar", jar.toString()));
    Path file = fileOf(jar);
    build(program, file);
    try (var siblings = Files.list(jar.toAbsolutePath().getParent())) {
      for (Path old : siblings.filter(it -> isCache(it) && !it.equals(file)).toList()) {
        Files.deleteIfExists(old);
      }
    }
    return file;
  }

  /// Records a training run. The file appears whole or not at all, so builds may run side by side,
  /// and beside nodes that use the file that they replace.
  ///
  /// @param program a command that runs `depot`, without its arguments
  public static void build(List<String> program, Path file)
      throws IOException, InterruptedException {
    Path scratch = Files.createTempDirectory(file.toAbsolutePath().getParent(), "training-");
    try {
      Path output = scratch.resolve("cache.aot");
      Path log = scratch.resolve("log");
      var command = new ArrayList<>(without(program));
      command.removeIf(option -> option.startsWith("-Xlog:aot"));
      command.add(1, "-XX:AOTCacheOutput=" + output);
      command.add(1, "-D" + VectorSwitch.PLAIN_LOOPS_PROPERTY + "=true");
      command.addAll(List.of("train", RECORD_OPTION, scratch.toString()));
      Process process =
          NodeProcesses.withoutTokens(new ProcessBuilder(command))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        if (!process.waitFor(TIMEOUT) || process.exitValue() != 0 || !Files.exists(output)) {
          List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
          throw new IOException(
              "the training run failed, so nodes will start more slowly. Its log ends with%n%s"
                  .formatted(
                      String.join(
                          "\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()))));
        }
      } finally {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().waitFor();
      }
      DurableFiles.sync(output);
      Files.move(output, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      DurableFiles.deleteTree(scratch);
    }
  }

  /// A JVM's command with this cache in place of any other.
  public static List<String> with(Path file, List<String> command) {
    var changed = new ArrayList<>(without(command));
    changed.add(1, USE_OPTION + file);
    return changed;
  }

  /// A JVM's command with no cache, for another class path.
  public static List<String> without(List<String> command) {
    return command.stream().filter(word -> !word.startsWith(USE_OPTION)).toList();
  }

  /// A cluster whose commands have the cache of their jar if there is one, and otherwise none.
  static ClusterFile withCurrent(ClusterFile cluster) throws IOException {
    var caches = new HashMap<Path, Path>();
    var nodes = new ArrayList<ClusterFile.Entry>();
    for (ClusterFile.Entry node : cluster.nodes()) {
      List<String> command = node.command();
      int at = command.indexOf("-jar") + 1;
      if (at > 0 && Files.exists(Path.of(command.get(at)))) {
        Path jar = Path.of(command.get(at));
        Path file = caches.containsKey(jar) ? caches.get(jar) : fileOf(jar);
        caches.put(jar, file);
        command = Files.isReadable(file) ? with(file, command) : without(command);
      }
      nodes.add(node.withCommand(command));
    }
    return cluster.withNodes(nodes);
  }

  /// Stops a node whose command was saved before its jar was replaced, as in a `cluster.json`.
  ///
  /// @throws IllegalArgumentException if this JVM was given the cache of another build
  public static void requireNotStale() throws IOException {
    // A cached class gives the place where the cache was built as its code source.
    Path jar = Path.of(System.getProperty("java.class.path"));
    for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      if (option.startsWith(USE_OPTION)) {
        Path file = Path.of(option.substring(USE_OPTION.length()));
        if (isCache(file) && Files.exists(file) && !file.toString().endsWith(suffixOf(jar))) {
          throw new IllegalArgumentException(
              "%s holds the classes of another build of depot. Delete it, and start again"
                  .formatted(file));
        }
      }
    }
  }

  /// The name has the JDK's version, since a JVM that rejects a cache also does without the JDK's
  /// own. `tools/env.sh` derives the same name.
  static Path fileOf(Path jar) throws IOException {
    return jar.resolveSibling("depot-" + Runtime.version() + suffixOf(jar));
  }

  /// A digest of depot's own jars, whose manifest names the versions of all the others. JDK 25.0.3
  /// does not notice that a jar has changed, and would run the cache's classes in place of its.
  private static String suffixOf(Path jar) throws IOException {
    var jars = new TreeSet<Path>();
    Path libraries = jar.resolveSibling("lib");
    if (Files.isDirectory(libraries)) {
      try (var own = Files.newDirectoryStream(libraries, "depot-*.jar")) {
        own.forEach(jars::add);
      }
    }
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(Files.readAllBytes(jar));
      for (Path library : jars) {
        digest.update(Files.readAllBytes(library));
      }
      return "-%s.aot".formatted(HexFormat.of().formatHex(digest.digest(), 0, 8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static boolean isCache(Path file) {
    return String.valueOf(file.getFileName()).matches("depot-.+-[0-9a-f]{16}\\.aot");
  }
}
