package depot.files;

import depot.formats.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Databricks writes a job's parts straight into their directory, between the markers `_started_7`
/// and `_committed_7`. The latter lists the parts that the job added and removed. The others stay
/// for days, and repeat rows.
final class DatabricksCommits {
  private static final Pattern PART = Pattern.compile("-tid-(\\d+)-");
  private static final String STARTED = "_started_";
  private static final String COMMITTED = "_committed_";

  private DatabricksCommits() {}

  /// @param entries all those of one directory
  /// @throws BadInputException if its markers show that a part does not count
  static void requireOnlyCommitted(List<Path> entries) throws IOException {
    List<Path> parts = entries.stream().filter(DatabricksCommits::isPart).toList();
    if (parts.isEmpty()) {
      return;
    }
    var added = new HashSet<String>();
    var removed = new HashSet<String>();
    for (Path entry : entries) {
      if (nameOf(entry).startsWith(COMMITTED) && !nameOf(entry).contains(".")) {
        read(entry, added, removed);
      }
    }
    for (Path part : parts) {
      if (removed.contains(nameOf(part)) || (isMarked(part) && !added.contains(nameOf(part)))) {
        throw new BadInputException(
            part.toString(),
            "Databricks did not commit it, or has replaced it, so it may repeat rows; run VACUUM, or name the files that you mean");
      }
    }
  }

  private static boolean isPart(Path entry) {
    String name = nameOf(entry);
    return !name.startsWith(".")
        && PART.matcher(name).find()
        && DropFile.of(entry).stem().isPresent();
  }

  /// The markers of an old job are deleted, and all of its parts that remain then count.
  private static boolean isMarked(Path part) {
    Matcher job = PART.matcher(nameOf(part));
    return job.find()
        && (Files.exists(part.resolveSibling(STARTED + job.group(1)))
            || Files.exists(part.resolveSibling(COMMITTED + job.group(1))));
  }

  private static void read(Path commit, Set<String> added, Set<String> removed) throws IOException {
    try {
      JsonNode lists = JsonMapper.shared().readTree(Files.readAllBytes(commit));
      lists.path("added").forEach(name -> added.add(name.asString()));
      lists.path("removed").forEach(name -> removed.add(name.asString()));
    } catch (JacksonException _) {
      throw new BadInputException(
          commit.toString(),
          "it says which files count, but is damaged; name the files that you mean");
    }
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }
}
