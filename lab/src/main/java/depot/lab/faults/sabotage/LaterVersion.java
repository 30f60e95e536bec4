package depot.lab.faults.sabotage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// Future versions of depot, made from the shipped one. Version n supports the format level that is
/// n above the shipped program's newest, and the level before that. Once the cluster has reached a
/// level, every entry of a partition's log is written so that no earlier version can parse it.
public final class LaterVersion {
  /// The level is kept in three bits of an entry.
  public static final int MAX_VERSION = 7;

  private static final String LEADERS = "depot.cluster.partition.LeaderForwarder";

  static final List<BytecodeEdit> EDITS =
      List.of(
          new BytecodeEdit.Result(
              "depot.cluster.catalog.Member", "<init>", "supported", "laterLevels"),
          new BytecodeEdit.Result(LEADERS, "aboveFormatLevel", "formatLevel", "noteLevel"),
          new BytecodeEdit.Result(LEADERS, "submit", "encode", "writeAtClusterLevel"),
          new BytecodeEdit.Result(
              "depot.cluster.partition.CommandFormat", "decode", "wrap", "readLaterLevels"));

  private LaterVersion() {}

  /// A node's command, changed to run a version; 0 is the shipped one.
  ///
  /// @param classes where the edited classes are, or are to be written
  public static List<String> command(List<String> original, int version, Path classes)
      throws IOException {
    if (version == 0) {
      return original;
    }
    if (!Files.exists(classes)) {
      ProgramVariant.copy(PlantedMethods.class.getName(), classes);
      ProgramVariant.writeClasses(EDITS, classes);
    }
    List<String> command = ProgramVariant.preferring(classes, original);
    command.add(1, "-D%s=%s".formatted(PlantedMethods.VERSION_PROPERTY, version));
    return command;
  }
}
