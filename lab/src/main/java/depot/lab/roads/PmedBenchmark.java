package depot.lab.roads;

import depot.KCenter;
import depot.RoadMaps;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Solves OR-Library's p-median graphs as vertex p-center problems, with a second for each unit.
@Command(
    name = "pmed",
    description = "Compares plans by road with the published optima of OR-Library's pmed graphs.",
    mixinStandardHelpOptions = true)
public final class PmedBenchmark implements Callable<Integer> {
  private static final int[] OPTIMA = {
    127, 98, 93, 74, 48, 84, 64, 55, 37, 20, 59, 51, 36, 26, 18, 47, 39, 28, 18, 13, 40, 38, 22, 15,
    11, 38, 32, 18, 13, 9, 30, 29, 15, 11, 30, 27, 15, 29, 23, 13
  };

  @Parameters(description = "The directory of pmed1.txt to pmed40.txt.")
  private Path directory;

  @Option(names = "--seconds")
  private double seconds = 2;

  @Override
  public Integer call() throws IOException {
    int optimal = 0;
    for (int instance = 1; instance <= OPTIMA.length; instance++) {
      Plan plan = solve(directory.resolve("pmed" + instance + ".txt"));
      optimal += plan.radius() == OPTIMA[instance - 1] ? 1 : 0;
      System.out.printf(
          "pmed%s: radius %s, bound %s, optimum %s%n",
          instance, plan.radius(), plan.lowerBound(), OPTIMA[instance - 1]);
    }
    System.out.printf("%s of %s are optimal%n", optimal, OPTIMA.length);
    return optimal == OPTIMA.length ? 0 : 1;
  }

  private Plan solve(Path file) throws IOException {
    int[] numbers =
        Arrays.stream(Files.readString(file).strip().split("\\s+", -1))
            .mapToInt(Integer::parseInt)
            .toArray();
    var roads = new RoadMaps.Builder();
    IntStream.range(0, numbers[0]).forEach(vertex -> roads.addVertex(0, vertex / 100.0, true));
    // Of an edge that is listed twice, the later cost counts.
    var edges = new LinkedHashMap<List<Integer>, Integer>();
    for (int at = 3; at < numbers.length; at += 3) {
      edges.put(
          IntStream.of(numbers[at] - 1, numbers[at + 1] - 1).sorted().boxed().toList(),
          1000 * numbers[at + 2]);
    }
    edges.forEach((ends, millis) ->
        roads
            .addArc(ends.getFirst(), ends.getLast(), millis)
            .addArc(ends.getLast(), ends.getFirst(), millis));
    RoadMap map = roads.build(_ -> {});
    Points drops = map.graph().places(map.stopIndex().stops());
    Plan plan = KCenter.of(drops).solve(Question.of(numbers[2], seconds).withRoads(ByRoad.on(map)));
    List<String> faults = KCenter.verify(plan, drops);
    if (!faults.isEmpty()) {
      throw new IllegalStateException(file + ": " + faults);
    }
    return plan;
  }
}
