package depot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// What the documents point at exists.
class DocumentsTest {
  private static final Path ROOT = Path.of(System.getProperty("depot.root")).toAbsolutePath();
  private static final List<String> MODULES =
      List.of("core", "client", "files", "osm", "service", "lab");

  /// Names that look like our classes but are not: the JDK's classes, HTTP headers and so on.
  private static final Set<String> EXTERNAL_NAMES =
      Set.of(
          "CrossOriginProtection",
          "Example",
          "ExecStart",
          "Host",
          "IllegalArgumentException",
          "Latitude",
          "Link",
          "Location",
          "NullPointerException",
          "Origin",
          "OutOfMemoryError",
          "RejectedExecutionException",
          "StrictMath");

  @Test
  void everyPromiseNamesATest() throws IOException {
    List<String> promises = matches(ROOT.resolve("docs/guarantees.md"), "(?m)^(\\| .*)$");

    assertThat(promises.subList(1, promises.size()))
        .isNotEmpty()
        .allMatch(row -> row.matches(".*`\\w+(Test|IT)\\.\\w+`.*"));
  }

  @Test
  void everyKnownIssueThatWasReproducedNamesATest() throws IOException {
    Path page = ROOT.resolve("docs/known-issues.md");
    String issues = matches(page, "(?s)# Known issues(.*)## Seen, but never").getFirst();

    assertThat(issues.lines().filter(row -> row.matches("\\| (?!What happens).*")))
        .isNotEmpty()
        .allMatch(row -> row.matches(".*(`\\w+(Test|IT)\\.|lab: `)\\w+` \\|"));
    var openCases = new ArrayList<String>();
    try (var files = Files.newDirectoryStream(ROOT.resolve("lab/tests/known_issues"), "*.py")) {
      for (Path file : files) {
        openCases.addAll(matches(file, "(?m)^@open_bug\\(\"(\\w+)\""));
      }
    }
    assertThat(matches(page, "lab: `(\\w+)`")).hasSameElementsAs(openCases);
  }

  @Test
  void everyTestThatADocumentNamesExists() throws IOException {
    var tests = new ArrayList<String>();
    for (Path source : sources("test")) {
      String test = "(?s)@(?:Test|ParameterizedTest|Property)\\b.*?void (\\w+)\\(";
      matches(source, test).forEach(method -> tests.add(stem(source) + "." + method));
    }

    for (Path document : currentDocuments()) {
      assertThat(matches(document, "`(\\w+(?:Test|IT)\\.\\w+)`"))
          .filteredOn(named -> !tests.contains(named))
          .as("tests that %s names, and that do not exist", document)
          .isEmpty();
    }
  }

  @Test
  void everyLinkLeadsToAFile() throws IOException {
    for (Path document : documents()) {
      assertThat(matches(document, "]\\(([^)#:\\s]+)[)#]"))
          .as("the links of %s", document)
          .allMatch(link -> Files.exists(document.resolveSibling(link)));
    }
  }

  @Test
  void everyLinkToASectionFindsIt() throws IOException {
    for (Path document : documents()) {
      for (String link : matches(document, "]\\(((?:[^)#:\\s]+\\.md)?#[^)]+)\\)")) {
        int hash = link.indexOf('#');
        Path page = hash == 0 ? document : document.resolveSibling(link.substring(0, hash));
        assertThat(anchors(page))
            .as("the link %s of %s", link, document)
            .contains(link.substring(hash + 1));
      }
    }
  }

  @Test
  void everyClassThatADocumentNamesExists() throws IOException {
    var known = new HashSet<>(EXTERNAL_NAMES);
    known.addAll(matches(ROOT.resolve("deploy/alerts.yml"), "alert: (\\w+)"));
    for (String kind : List.of("main", "test")) {
      for (Path source : sources(kind)) {
        known.addAll(matches(source, "\\b(?:class|record|interface|enum) ([A-Z]\\w*)"));
      }
    }

    for (Path document : currentDocuments()) {
      assertThat(matches(document, "`([A-Z][a-z]\\w*)(?:\\.[\\w.…]+)?(?:\\([^`]*\\))?`"))
          .filteredOn(name -> !known.contains(name))
          .as("classes that %s names, and that do not exist", document)
          .isEmpty();
    }
  }

  @Test
  void theJournalsIndexListsEveryEntry() throws IOException {
    Path index = ROOT.resolve("journal/README.md");
    List<Path> listed = matches(index, "]\\((.+?)\\)").stream().map(index::resolveSibling).toList();

    assertThat(files(ROOT.resolve("journal"), ".md"))
        .filteredOn(entry -> !entry.equals(index) && !listed.contains(entry))
        .as("entries that %s lacks; run tools/journal-index", index)
        .isEmpty();
  }

  private static List<String> anchors(Path page) throws IOException {
    var anchors = new ArrayList<>(matches(page, "<a id=\"(.+?)\">"));
    for (String heading : matches(page, "(?m)^#+ (.*)$")) {
      anchors.add(heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'));
    }
    return anchors;
  }

  /// An entry of the journal names the classes and tests of its own day.
  private static List<Path> currentDocuments() throws IOException {
    return documents().stream().filter(it -> !it.startsWith(ROOT.resolve("journal"))).toList();
  }

  private static List<Path> documents() throws IOException {
    var documents = new ArrayList<Path>();
    for (String name : List.of("README", "ARCHITECTURE", "CHANGELOG", "CONTRIBUTING")) {
      documents.add(ROOT.resolve(name + ".md"));
    }
    for (String directory :
        List.of("docs", "design", "journal", "independent-check", "lab/fleet")) {
      documents.addAll(files(ROOT.resolve(directory), ".md"));
    }
    documents.add(ROOT.resolve("lab/fault-suite.md"));
    return documents;
  }

  private static List<Path> sources(String kind) throws IOException {
    var sources = new ArrayList<Path>();
    for (String module : MODULES) {
      sources.addAll(files(ROOT.resolve(module, "src", kind), ".java"));
    }
    return sources;
  }

  private static List<Path> files(Path directory, String suffix) throws IOException {
    try (Stream<Path> tree = Files.walk(directory)) {
      return tree.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private static List<String> matches(Path file, String pattern) throws IOException {
    var found = Pattern.compile(pattern).matcher(Files.readString(file));
    return found.results().map(match -> match.group(1)).toList();
  }

  private static String stem(Path source) {
    return String.valueOf(source.getFileName()).replace(".java", "");
  }
}
