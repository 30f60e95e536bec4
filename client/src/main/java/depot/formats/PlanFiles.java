package depot.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.geometry.Space;
import depot.plan.Capacity;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/// A plan as a directory of files.
public final class PlanFiles {
  public static final String PLAN = "plan.json";
  public static final String CERTIFICATE = "certificate.csv";
  public static final String ASSIGNMENT = "assignment.csv";
  public static final String DISCS = "discs.csv";
  public static final String KERNELS = "kernels.txt";
  public static final String CANDIDATES = "candidate-sites.csv";
  public static final String SITES = "sites.csv";
  public static final String GEOJSON = "sites.geojson";
  public static final String MAP = "map.html";
  public static final String COLUMNS = "columns.json";
  public static final String CURVE = "curve.csv";
  public static final String CURVE_PLOT = "curve.svg";

  /// Every file that writing a plan may replace or delete. `plan.json` is the first.
  public static final List<String> NAMES =
      List.of(
          PLAN, CERTIFICATE, DISCS, KERNELS, CANDIDATES, SITES, GEOJSON, MAP, COLUMNS, ASSIGNMENT);

  private static final List<String> OPTIONAL_NAMES =
      List.of(GEOJSON, CANDIDATES, DISCS, KERNELS, ASSIGNMENT);

  /// A plan of one round counts no drops for its sites.
  private static final Pattern START_OF_SITES =
      Pattern.compile(".*,(drops,radius|townDistance,unit)|x(,[yzw]){0,3}(,fixed)?,id\\b");

  private static final Pattern START_OF_GEOJSON =
      Pattern.compile("(?s).*\"properties\":\\{\"id\":[^\n]*\"unit\":\"m\"");

  private static final String LAST_COLUMNS_OF_DISCS = ",size,hole,weight";

  private PlanFiles() {}

  public static boolean holdsPlan(Path directory) {
    return Files.isRegularFile(directory.resolve(PLAN))
        && Files.isRegularFile(directory.resolve(CERTIFICATE));
  }

  /// The files with the [#NAMES] in a directory, but for an `assignment.csv` that no plan wrote.
  /// Users give that name to the output of `depot assign`.
  public static List<Path> reservedIn(Path directory) {
    return NAMES.stream()
        .map(directory::resolve)
        .filter(file -> !file.endsWith(ASSIGNMENT) || isAssignmentOfPlan(file))
        .toList();
  }

  /// Refuses to replace a user's own `assignment.csv` with that of a question's plan.
  public static void requireRoomFor(Question question, Path directory) {
    Path file = directory.resolve(ASSIGNMENT);
    if (question.rules().find(Capacity.class).isPresent()
        && Files.exists(file)
        && !isAssignmentOfPlan(file)) {
      throw new BadInputException(
          file.toString(),
          "it is not part of a plan, and a plan with a capacity would replace it; rename it");
    }
  }

  private static boolean isAssignmentOfPlan(Path file) {
    try {
      return Files.isRegularFile(file) && hasHeader(file, AssignmentCsv.LAST_COLUMNS);
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  /// Whether a file belongs to the plan beside it. Not every plan has all the [#NAMES], and a
  /// user's own file may have one of the others.
  public static boolean isOfPlan(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    Path plan = file.resolveSibling(PLAN);
    if (!Files.isRegularFile(file)) {
      return false;
    } else if (name.equals(COLUMNS)) {
      return jsonOrNothing(file).has("countColumn");
    } else if (!Files.isRegularFile(plan)) {
      return false;
    } else if (name.equals(ASSIGNMENT)) {
      return isAssignmentOfPlan(file);
    }
    if (!OPTIONAL_NAMES.contains(name)) {
      return NAMES.contains(name);
    }
    JsonNode json = jsonOrNothing(plan);
    if (!json.has("space")) {
      // A plan that is damaged may have had any of them. With no certificate, it is no plan.
      return holdsPlan(file.resolveSibling(""));
    }
    return switch (name) {
      // A node serves the header of this file even for a plan without discs.
      case DISCS ->
          json.at("/certificate/discs").asInt(0) > 0 || hasHeader(file, LAST_COLUMNS_OF_DISCS);

      case KERNELS -> json.at("/certificate/kernels").asBoolean(false);
      case CANDIDATES ->
          json.at("/question/sites").asString("").equals(StreamingQuestionParser.CANDIDATES);
      default -> json.path("space").asString("").equals(Space.GEO.toString());
    };
  }

  /// Whether a file may be a table of some plan, which need not be beside it. Two of the names say
  /// so by themselves; the others could well be those of a user's drops.
  ///
  /// @param start the file's first few thousand characters
  public static boolean resemblesTableOfPlan(String name, String start) {
    return switch (name) {
      case CANDIDATES, CERTIFICATE -> true;
      case DISCS -> hasHeader(start.lines(), LAST_COLUMNS_OF_DISCS);
      case ASSIGNMENT -> hasHeader(start.lines(), AssignmentCsv.LAST_COLUMNS);
      case SITES -> START_OF_SITES.matcher(start).lookingAt();
      case GEOJSON -> beginsLikeGeoJsonOfSites(start);
      default -> false;
    };
  }

  /// Whether the start of a file of any name is like that of a plan's `sites.geojson`.
  public static boolean beginsLikeGeoJsonOfSites(String start) {
    return START_OF_GEOJSON.matcher(start).lookingAt();
  }

  private static boolean hasHeader(Path file, String lastColumns) throws IOException {
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      return hasHeader(lines, lastColumns);
    }
  }

  private static boolean hasHeader(Stream<String> lines, String lastColumns) {
    return lines.limit(1).anyMatch(header -> header.endsWith(lastColumns));
  }

  private static JsonNode jsonOrNothing(Path file) throws IOException {
    try {
      return JsonValue.JSON.readTree(Files.readAllBytes(file));
    } catch (JacksonException malformed) {
      return MissingNode.getInstance();
    }
  }

  /// Replaces any plan in the directory. `plan.json` goes away before the other files change and
  /// comes back last, so wherever it is found, the files beside it are whole and are its own.
  public static void write(Plan plan, Path directory) throws IOException {
    write(plan, Map.of(), directory);
  }

  /// @param companions more files, by name, that come and go with the plan
  public static void write(Plan plan, Map<String, byte[]> companions, Path directory)
      throws IOException {
    requireRoomFor(plan.question(), directory);
    SequencedMap<String, byte[]> files = siteFiles(plan);
    files.putAll(companions);
    files.putAll(contentsOf(plan));
    Files.createDirectories(directory);
    try {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        DraftFile draft = draft(directory, file.getKey());
        try (OutputFile out = draft.open()) {
          out.write(file.getValue());
        }
        var _ = draft.synced();
      }
      var earlier = new ArrayList<>(List.of(directory.resolve(PLAN)));
      for (String name : OPTIONAL_NAMES) {
        if (!files.containsKey(name) && isOfPlan(directory.resolve(name))) {
          earlier.add(directory.resolve(name));
        }
      }
      for (Path file : earlier) {
        Files.deleteIfExists(file);
      }
      for (String name : files.keySet()) {
        Files.move(draft(directory, name).path(), directory.resolve(name), ATOMIC_MOVE);
      }
    } finally {
      for (String name : files.keySet()) {
        draft(directory, name).close();
      }
    }
  }

  /// All the files from which a plan is [#read], by name. `plan.json` is the last.
  public static SequencedMap<String, byte[]> contentsOf(Plan plan) {
    SequencedMap<String, byte[]> files = CertificateCsv.files(plan.certificate());
    AssignmentCsv.write(plan).ifPresent(csv -> files.put(ASSIGNMENT, csv));
    if (plan.question().siting() instanceof Siting.Among among) {
      files.put(CANDIDATES, DropCsv.write(among.candidates()));
    }
    files.put(PLAN, PlanJson.write(plan));
    return files;
  }

  /// @throws IOException if `plan.json` cannot be read
  /// @throws BadInputException if another file cannot, or one is malformed or contradicts itself
  public static Plan read(Path directory) throws IOException {
    return PlanJson.read(
        Files.readAllBytes(directory.resolve(PLAN)), name -> readFile(directory.resolve(name)));
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  /// The names of the files of sites that are in the directory but are not this plan's.
  public static List<String> mismatchedSiteFiles(Plan plan, Path directory) throws IOException {
    var mismatched = new ArrayList<String>();
    for (Map.Entry<String, byte[]> file : siteFiles(plan).entrySet()) {
      Path path = directory.resolve(file.getKey());
      byte[] found = Files.exists(path) ? Files.readAllBytes(path) : file.getValue();
      if (!Arrays.equals(found, file.getValue())
          && !(file.getKey().equals(SITES)
              && Arrays.equals(found, SiteFormats.unguardedCsv(plan)))) {
        mismatched.add(file.getKey());
      }
    }
    return mismatched;
  }

  private static SequencedMap<String, byte[]> siteFiles(Plan plan) {
    var files = new LinkedHashMap<String, byte[]>();
    files.put(SITES, SiteFormats.csv(plan));
    if (plan.space() == Space.GEO) {
      files.put(GEOJSON, SiteFormats.geoJson(plan));
    }
    return files;
  }

  private static DraftFile draft(Path directory, String name) {
    return new DraftFile(
        directory.resolve(".%s.%s.draft".formatted(name, ProcessHandle.current().pid())));
  }
}
