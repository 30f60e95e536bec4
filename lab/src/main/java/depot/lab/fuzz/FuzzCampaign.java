package depot.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Jazzer's run on one target. It has a JVM of its own, as it rewrites the classes that it sees.
///
/// @param directory keeps the corpus from one campaign to the next, the log, and what is found
record FuzzCampaign(FuzzTarget target, Path directory) {
  private static final int HANG_SECONDS = 20;
  private static final int MAX_FINDINGS = 8;

  /// These sanitizers look for injections into things that depot does not have, and take long to
  /// set up.
  private static final String SANITIZERS =
      Stream.of(
              "ClojureLangHooks",
              "Deserialization",
              "ExpressionLanguageInjection",
              "FilePathTraversal",
              "LdapInjection",
              "NamingContextLookup",
              "ReflectiveCall",
              "RegexRoadblocks",
              "ScriptEngineInjection",
              "ServerSideRequestForgery",
              "SqlInjection",
              "TemplateInjection",
              "UnsafeSanitizer",
              "XPathInjection",
              "XmlParserSsrfGuidance")
          .map("com.code_intelligence.jazzer.sanitizers."::concat)
          .collect(Collectors.joining(":"));

  private static final Pattern STATUS =
      Pattern.compile("^#(\\d+)\\s+(?:INITED|NEW|REDUCE|DONE)\\s+cov: (\\d+) .*corp: (\\d+)");
  private static final Pattern WORD = Pattern.compile("\"[\\w ]{1,30}\":?");

  /// Tokens that mutating single bytes is unlikely to produce.
  private static final List<String> SPECIAL_TOKENS =
      List.of(
          "null",
          "null,",
          "[]",
          "{}",
          "[null]",
          "\"\"",
          "-1",
          "1e999",
          "1e-999",
          "NaN",
          "2147483647",
          "9223372036854775807",
          "\r\n",
          "\u00ef\u00bb\u00bf");

  /// @param edgesAtStart of the control flow, in our code and the parsing libraries, that the seeds
  ///   and any earlier corpus reach
  record Result(long inputs, long edgesAtStart, long edges, long corpus, boolean clean) {}

  Result run(long inputs, int seconds) throws Exception {
    Path corpus = Files.createDirectories(directory.resolve("corpus"));
    List<byte[]> seeds = new ArrayList<>(target.seeds().call());
    for (Path finding : target.findings()) {
      seeds.add(Files.readAllBytes(finding));
    }
    for (int seed = 0; seed < seeds.size(); seed++) {
      Files.write(corpus.resolve("seed-" + seed), seeds.get(seed));
    }
    Files.write(directory.resolve("dictionary"), dictionary(seeds));
    Path log = directory.resolve("log");
    Process jazzer =
        new ProcessBuilder(command(inputs, seconds))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      boolean survived = jazzer.waitFor() == 0;
      List<String> lines = Files.readAllLines(log, ISO_8859_1);
      return result(
          lines, survived && lines.stream().noneMatch(line -> line.startsWith("== Java")));
    } finally {
      jazzer.destroy();
    }
  }

  private static List<String> dictionary(List<byte[]> seeds) {
    Stream<String> words =
        seeds.stream()
            .flatMap(seed -> WORD.matcher(new String(seed, ISO_8859_1)).results())
            .map(match -> match.group());
    HexFormat escapes = HexFormat.of().withPrefix("\\x");
    return Stream.concat(SPECIAL_TOKENS.stream(), words)
        .distinct()
        .map(word -> '"' + escapes.formatHex(word.getBytes(ISO_8859_1)) + '"')
        .toList();
  }

  private List<String> command(long inputs, int seconds) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx512m",
        "-XX:+UseSerialGC",
        "-XX:-OmitStackTraceInFastThrow",
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-ReduceAllocationMerges",
        "-XX:+EnableDynamicAgentLoading",
        "--enable-native-access=ALL-UNNAMED",
        "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
        "-D%s=%s".formatted(FuzzHarness.TARGET_PROPERTY, target.name()),
        "-cp",
        System.getProperty("java.class.path"),
        "com.code_intelligence.jazzer.Jazzer",
        "--target_class=" + FuzzHarness.class.getName(),
        "--instrumentation_includes=depot.**:de.siegmar.**:dev.hardwood.**:tools.jackson.core.json.**",
        "--instrumentation_excludes=depot.lab.**",
        "--custom_hook_includes=depot.**:dev.hardwood.**",
        "--disabled_hooks=" + SANITIZERS,
        "--keep_going=" + MAX_FINDINGS,
        "-dict=dictionary",
        "-max_len=" + FuzzTarget.MAX_INPUT_BYTES,
        "-timeout=" + HANG_SECONDS,
        "-runs=" + inputs,
        "-max_total_time=" + seconds,
        "corpus");
  }

  private static Result result(List<String> log, boolean clean) {
    List<Matcher> lines = log.stream().map(STATUS::matcher).filter(Matcher::find).toList();
    if (lines.isEmpty()) {
      return new Result(0, 0, 0, 0, false);
    }
    Matcher last = lines.getLast();
    return new Result(
        Long.parseLong(last.group(1)),
        Long.parseLong(lines.getFirst().group(2)),
        Long.parseLong(last.group(2)),
        Long.parseLong(last.group(3)),
        clean);
  }
}
