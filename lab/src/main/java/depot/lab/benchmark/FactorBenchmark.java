package depot.lab.benchmark;

import depot.formats.QuestionJson;
import depot.geometry.Drops;
import depot.lab.DepotProcess;
import depot.lab.benchmark.BenchmarkCluster.Chunks;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.workload.WeightedCourier;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// `lab/run reach`: the factor that plans of several lengths and kinds reach on one fresh cluster.
@Command(
    name = "reach",
    description =
        "Asks a fresh cluster for a series of plans, verifies them, and prints a line for each.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FactorBenchmark implements Callable<Integer> {
  /// Half the side of a square that holds one place, since places have seven decimals.
  private static final double ERASED_DEGREES = 4e-8;

  /// @param drops those that the cluster had, apart from the traffic's
  private record Answer(String asked, Timed timed, Chunks drops) {}

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 1);

  @Option(names = "--threads", description = "The planner's threads.")
  private int threads = 16;

  // Gains a breakdown of the time; there is nothing to measure. Off, to keep the table short. Turn
  // it on to trace a slow plan. No journal entry covers it.
  @Option(names = "--steps", description = "Also prints where each plan's time went.")
  private boolean showSteps;

  @Option(names = "--weighted", description = "courier-dense, whose drops in towns weigh 171.")
  private boolean weighted;

  @Option(names = "--dated", description = "The drops have dates from 2023 to 2025.")
  private boolean dated;

  @Option(names = "--node-option", description = "An option for every node. May be repeated.")
  private List<String> nodeOptions = new ArrayList<>();

  @Parameters(
      paramLabel = "PLAN",
      description = {
        "Seconds, for a fresh plan with sites anywhere; or with a suffix:",
        "10:drops has sites at drops, 80:two has two threads, 10:kill loses a data node midway,",
        "and 1:warm first ingests one more day, then starts from the last plan.",
        "10:erase first erases one drop, and 10:restart first kills and starts every node.",
        "30:pause asks nothing for that long. 60:cover=99.9%% sets a field of the question."
      })
  private List<String> plans = List.of("1", "10", "60");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (weighted && (dated || !options.workload.equals("courier-dense"))) {
      throw new IllegalArgumentException(
          "--weighted needs --workload courier-dense, and no --dated");
    }
    var workload =
        Workload.named(options.workload, options.drops, options.partitions, options.seed);
    Chunks chunks = chunksOf(workload);
    Path directory = options.newDirectory();
    try (var bench =
        new BenchmarkCluster(
            options,
            options.seed,
            directory,
            (where, space) ->
                DepotProcess.up(
                    where,
                    options.nodes,
                    options.zones,
                    options.partitions,
                    space,
                    nodeOptions.toArray(String[]::new)))) {
      MeasurementPrinter.print(
          "%.0f drops ingested a second",
          weighted || dated ? bench.ingest(chunks) : bench.ingest());
      try (LiveTraffic traffic = bench.startTraffic()) {
        var answers = new ArrayList<Answer>();
        for (String plan : plans) {
          List<String> words = List.of(plan.split(":", -1));
          if (words.contains("erase")) {
            chunks = eraseOneDrop(bench, chunks, directory.resolve("erased.geojson"));
          }
          if (words.contains("pause")) {
            Thread.sleep((long) (1e3 * Double.parseDouble(words.getFirst())));
          } else {
            answers.add(new Answer(plan, ask(bench, words), chunks));
          }
        }
        for (Answer answer : answers) {
          long startNanos = System.nanoTime();
          bench.verify(answer.timed().plan(), traffic, answer.drops());
          print(answer.asked(), answer.timed(), (System.nanoTime() - startNanos) / 1e9);
        }
      }
    }
    return 0;
  }

  private Chunks chunksOf(Workload workload) {
    if (weighted) {
      return new WeightedCourier(workload, options.seed)::chunk;
    }
    return dated
        ? new DatedWorkload(workload)::chunk
        : (partition, chunk) -> Drops.of(workload.chunk(partition, chunk));
  }

  /// Erases the first drop of the first partition, and returns the drops that are left.
  private static Chunks eraseOneDrop(BenchmarkCluster bench, Chunks before, Path polygonFile)
      throws IOException, InterruptedException {
    Drops first = before.get(0, 0);
    double[] place = first.places().at(0);
    Files.writeString(
        polygonFile,
        "{\"type\":\"Polygon\",\"coordinates\":[[[%1$s,%2$s],[%3$s,%2$s],[%3$s,%4$s],[%1$s,%4$s],[%1$s,%2$s]]]}"
            .formatted(
                place[1] - ERASED_DEGREES,
                place[0] - ERASED_DEGREES,
                place[1] + ERASED_DEGREES,
                place[0] + ERASED_DEGREES));
    DepotProcess.run(
        "erase", "--within", polygonFile, "--url", bench.clusterFile().nodes().getFirst().url());
    var rest = new Drops.Builder(first.space(), first.size());
    rest.add(first, 1, first.size());
    Drops left = rest.build();
    return (partition, chunk) -> partition == 0 && chunk == 0 ? left : before.get(partition, chunk);
  }

  private Timed ask(BenchmarkCluster bench, List<String> words)
      throws IOException, InterruptedException {
    double seconds = Double.parseDouble(words.getFirst());
    Question question =
        Question.of(options.k, seconds).withFresh(!words.contains("warm")).withThreads(threads);
    for (String word : words.subList(1, words.size())) {
      switch (word) {
        case "warm" -> bench.ingestOneMoreDay();
        case "kill" -> {
          var _ =
              bench.signalAfter(seconds / 2, "KILL", MainBenchmark.busiestDataNode(bench.status()));
        }
        case "restart" -> MeasurementPrinter.print("restarted in %.1f s", bench.restart());
        case "drops" -> question = question.withSiting(Siting.AT_DROPS);
        case "two" -> question = question.withThreads(2);
        case "erase" -> {}
        default -> question = withField(question, word);
      }
    }
    return bench.measure(question);
  }

  private static Question withField(Question question, String word) {
    String[] field = word.split("=", 2);
    if (field.length < 2) {
      throw new IllegalArgumentException("no plan is of the kind '%s'".formatted(word));
    }
    JsonMapper json = JsonMapper.shared();
    var fields = (ObjectNode) json.readTree(QuestionJson.write(question));
    if (field[1].matches("[0-9.]+|true|false")) {
      fields.set(field[0], json.readTree(field[1]));
    } else {
      fields.put(field[0], field[1]);
    }
    if (fields.has("radius")) {
      fields.remove("k");
    }
    return QuestionJson.read(json.writeValueAsBytes(fields));
  }

  private void print(String asked, Timed timed, double verifySeconds) {
    Plan plan = timed.plan();
    Plan.Movement movement = plan.movement();
    System.out.printf(
        Locale.ROOT,
        "%s %s: %.2f s, %.5g / %.5g = %.4f%s%s%s, verified in %.0f s%s%n",
        options.workload,
        asked,
        timed.seconds(),
        plan.radius(),
        plan.lowerBound(),
        plan.factor(),
        movement == null ? "" : ", " + movement.moved() + " moved",
        plan.leastSites() == 0 ? "" : ", %d sites for %d".formatted(plan.k(), plan.leastSites()),
        Optional.ofNullable(plan.statistics())
            .map(Plan.SiteStatistics::distances)
            .map(trips -> String.format(Locale.ROOT, ", mean %.5g", trips.mean().value()))
            .orElse(""),
        verifySeconds,
        showSteps ? steps(plan) : "");
  }

  static String steps(Plan plan) {
    return plan.steps().stream()
        .map(step -> String.format(Locale.ROOT, "%s %.2f", step.name(), step.seconds()))
        .collect(Collectors.joining(", ", " (", ")"));
  }
}
