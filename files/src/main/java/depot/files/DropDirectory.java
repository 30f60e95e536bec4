package depot.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.formats.SiteFormats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// The files of drops that a directory stands for. Each entry is read, or is known to hold no
/// drops, or else the directory is refused: none is left out on a guess.
public final class DropDirectory {
  /// Markers such as `_SUCCESS`, documents, checksums, and what Windows leaves behind.
  private static final Pattern WITHOUT_DROPS =
      Pattern.compile(
          String.join(
              "|",
              "_([A-Z_]+|(common_)?metadata|(committed|started)_[^.]*)",
              "(?i:(readme|licen[cs]e)(\\.txt)?|.*\\.md)",
              "(?i:(md5|sha\\d+)sums|.*\\.(crc|md5|sha\\d+))",
              "(?i:thumbs\\.db|desktop\\.ini)"));

  /// What GDAL and QGIS write beside a table, under its name.
  private static final Pattern SIDECAR = Pattern.compile("(.*)\\.(?i:prj|qpj|csvt|cpg|qmd|qml)");

  /// What Hadoop, Spark, macOS and fsck keep beside the data.
  private static final Set<String> WORKING_DIRECTORIES =
      Set.of("_temporary", "_logs", "__MACOSX", "lost+found");

  private static final String BACKUP_MANIFEST = "backup.json";
  private static final Pattern BACKUP_FILE =
      Pattern.compile("backup\\.json|\\d+\\.(receipts|loads|erasures)");
  private static final Pattern ROAD_MAP_FILE = Pattern.compile("maps\\.json|[0-9a-f]{64}\\.roads");

  /// Whatever columns follow those two, and also after a spreadsheet has saved it again.
  private static final Pattern HEADER_OF_ASSIGN =
      Pattern.compile("(?s).*([,;\t|])\"?site\"?\\1\"?distance\"?(\\1\"?(leftOut|site[A-Z]).*)?");

  private DropDirectory() {}

  /// @throws BadInputException naming an entry that may hold drops and would not be read
  public static List<DropFile> files(Path directory) throws IOException {
    // It may be a part of a table, such as `year=2026`, or Iceberg's `data`.
    for (Path part = directory.toRealPath();
        part.getParent() != null && nameOf(part).matches("(?s)data|.*=.*");
        part = part.getParent()) {
      requirePlainFiles(part.getParent());
    }
    List<DropFile> files = filesBelow(directory);
    if (files.isEmpty()) {
      throw new BadInputException(
          directory.toString(),
          PlanFiles.holdsPlan(directory)
              ? "it holds a plan, and no drops"
              : "there is no CSV, Parquet or GeoJSON file in it");
    }
    requireNoAssignmentAmong(files);
    return files;
  }

  /// Other things are often kept beside tables of drops: an area in GeoJSON, or a directory of old
  /// copies. So those are read only where there is no table. Directories such as `year=2026` are
  /// always part of the table.
  private static List<DropFile> filesBelow(Path directory) throws IOException {
    requirePlainFiles(directory);
    var tables = new ArrayList<DropFile>();
    var geoJson = new ArrayList<DropFile>();
    var directories = new ArrayList<Path>();
    List<Path> entries = list(directory);
    DatabricksCommits.requireOnlyCommitted(entries);
    for (Path entry : entries) {
      DropFile file = DropFile.of(entry);
      String name = nameOf(entry);
      if (name.startsWith(".")) {
        continue;
      }
      if (!Files.exists(entry)) {
        throw new BadInputException(
            entry.toString(), "it is a link that leads nowhere; mend it, or remove it");
      } else if (Files.isDirectory(entry)) {
        if (!WORKING_DIRECTORIES.contains(name)) {
          directories.add(entry);
        }
      } else if (!WITHOUT_DROPS.matcher(name).matches()
          && !isSidecar(name, entries)
          && !isDepotsOwn(directory, file)) {
        if (!file.isPipe()
            && PlanFiles.resemblesTableOfPlan(name.replaceFirst("\\.gz$", ""), file.start())) {
          throw new BadInputException(
              entry.toString(),
              "it looks like a file of a plan, though no plan beside it has it; name the files that you mean, or move it away");
        } else if (file.stem().isPresent()) {
          (file.isGeoJson() ? geoJson : tables).add(file);
        } else if (file.isPipe() || Files.size(entry) > 0) {
          throw ForeignFormat.refusal(entry.toString(), file.start().getBytes(ISO_8859_1))
              .map(foreign -> foreign.withAdvice("or name the files that you mean"))
              .orElseGet(() -> notRead(entry, "its name is not that of CSV, Parquet or GeoJSON"));
        }
      }
    }
    var files = new ArrayList<>(tables);
    var named = new ArrayList<>(tables);
    for (Path entry : directories) {
      List<DropFile> below = filesBelow(entry);
      boolean isPart = nameOf(entry).contains("=") || DropFile.of(entry).stem().isPresent();
      if (!below.isEmpty() && !isPart && !tables.isEmpty()) {
        throw notRead(entry, "it is a directory beside files of drops");
      } else if (!below.isEmpty() && !isPart && nameOf(entry).startsWith("_")) {
        throw notRead(entry, "its name begins with '_'");
      }
      if (!below.isEmpty() && DropFile.of(entry).stem().isPresent()) {
        named.add(DropFile.of(entry));
      }
      files.addAll(below);
    }
    var _ = withoutTwins(named);
    if (!files.isEmpty() && !geoJson.isEmpty()) {
      throw notRead(geoJson.getFirst().path(), "it is GeoJSON beside other files of drops");
    }
    return files.isEmpty() ? withoutTwins(geoJson) : files;
  }

  private static boolean isSidecar(String name, List<Path> entries) {
    Matcher sidecar = SIDECAR.matcher(name);
    return sidecar.matches()
        && entries.stream()
            .flatMap(entry -> DropFile.of(entry).stem().stream())
            .anyMatch(sidecar.group(1)::equals);
  }

  private static boolean isDepotsOwn(Path directory, DropFile file) throws IOException {
    String name = nameOf(file.path());
    if (name.equals(PlanFiles.CURVE) || name.equals(PlanFiles.CURVE_PLOT)) {
      String header = DropFile.of(directory.resolve(PlanFiles.CURVE)).firstLine();
      if (header.equals(SiteFormats.CURVE_HEADER)) {
        return true;
      }
    }
    return (PlanFiles.holdsPlan(directory) && PlanFiles.isOfPlan(file.path()))
        || (BACKUP_FILE.matcher(name).matches() && Files.exists(directory.resolve(BACKUP_MANIFEST)))
        || (ROAD_MAP_FILE.matcher(name).matches()
            && directory.endsWith("roads")
            && Files.exists(directory.resolveSibling(BACKUP_MANIFEST)))
        || file.firstLine().equals(RejectsFile.HEADER);
  }

  /// What `depot assign` writes repeats the rows of other files, but a user's may look the same.
  private static void requireNoAssignmentAmong(List<DropFile> files) throws IOException {
    var assignments = new ArrayList<DropFile>();
    for (DropFile file : files) {
      if (HEADER_OF_ASSIGN.matcher(file.firstLine()).matches()) {
        assignments.add(file);
      }
    }
    if (!assignments.isEmpty() && assignments.size() < files.size()) {
      throw new BadInputException(
          assignments.getFirst().toString(),
          "it has the columns that 'depot assign' adds, so it may repeat the other files' rows; name the files that you mean");
    }
  }

  private static void requirePlainFiles(Path directory) throws IOException {
    Path metadata = directory.resolve("metadata");
    String kind;
    if (Files.isDirectory(directory.resolve("_delta_log"))) {
      kind = "a Delta";
    } else if (Files.isDirectory(directory.resolve(".hoodie"))) {
      kind = "a Hudi";
    } else if (Files.isDirectory(directory.resolve("_spark_metadata"))) {
      throw new BadInputException(
          directory.toString(),
          "Spark streams into it, so its files may repeat rows of failed attempts; export it as plain Parquet");
    } else if (Files.isDirectory(metadata)
        && list(metadata).stream().anyMatch(file -> nameOf(file).contains(".metadata.json"))) {
      kind = "an Iceberg";
    } else {
      return;
    }
    throw new BadInputException(
        directory.toString(),
        "it is %s table, whose files include deleted rows; export it as plain Parquet"
            .formatted(kind));
  }

  private static BadInputException notRead(Path entry, String reason) {
    return new BadInputException(
        entry.toString(),
        "it may hold drops, but would not be read, as %s; name the files and directories that you mean, or move it away"
            .formatted(reason));
  }

  /// `0.parquet` and `00000000.parquet` are twins too.
  private static List<DropFile> withoutTwins(List<DropFile> files) {
    var byStem = new HashMap<String, DropFile>();
    for (DropFile file : files) {
      DropFile twin = byStem.put(file.stem().orElseThrow().replaceFirst("^0+(?=\\d+$)", ""), file);
      if (twin != null) {
        throw new BadInputException(
            file.toString(),
            "it may hold the same drops as %s; name the files that you mean".formatted(twin));
      }
    }
    return files;
  }

  private static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> listed = Files.list(directory)) {
      return listed.sorted().toList();
    }
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }
}
