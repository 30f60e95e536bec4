package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Asks seeded mixes of options until every pair has been in one, over files and on a cluster that
/// takes drops meanwhile, and verifies each plan. `MixedRulesTest` has each pair by itself, and an
/// exact solver.
class MixedRulesIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final LocalDate FIRST_DAY = LocalDate.of(2026, 3, 1);
  private static final int DAYS = 10;
  private static final int MAX_MOVED = 3;
  private static final int BATCHES_PER_PLAN = 12;
  private static final int DROPS_PER_BATCH = 3;

  private enum Option {
    RADIUS,
    SEVERAL_K,
    ROADS,
    COVER,
    CAPACITY,
    SHORTER_TRIPS,
    FROM,
    MAX_MOVED,
    FIXED,
    CANDIDATES,
    AT_DROPS,
    AREA,
    WINDOW
  }

  private static final Set<Set<Option>> REFUSED =
      Set.of(
          EnumSet.of(Option.SEVERAL_K, Option.CAPACITY),
          EnumSet.of(Option.SEVERAL_K, Option.FROM),
          EnumSet.of(Option.SEVERAL_K, Option.MAX_MOVED),
          EnumSet.of(Option.ROADS, Option.AT_DROPS));

  private static final Set<Set<Option>> ALTERNATIVES =
      Set.of(
          EnumSet.of(Option.RADIUS, Option.SEVERAL_K),
          EnumSet.of(Option.CANDIDATES, Option.AT_DROPS));

  private static final Set<Option> TONIGHT =
      EnumSet.of(
          Option.RADIUS,
          Option.ROADS,
          Option.COVER,
          Option.CAPACITY,
          Option.SHORTER_TRIPS,
          Option.MAX_MOVED,
          Option.CANDIDATES);

  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir private Path directory;
  private TestCluster cluster;
  private ClusterConnection connection;
  private Points places;
  private Path drops;
  private Path map;
  private int batches;

  @BeforeEach
  void start() throws IOException {
    map = directory.resolve("andorra.roads");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", map).exits(0);
    List<String> rows =
        Files.readAllLines(EXAMPLES.resolve("andorra-drops.csv")).stream().skip(1).toList();
    places =
        new Points(
            Space.GEO,
            rows.stream()
                .flatMap(row -> Stream.of(row.split(",", 3)).limit(2))
                .mapToDouble(Double::parseDouble)
                .toArray());
    drops =
        write(
            "0.csv",
            "lat,lon,day",
            IntStream.range(0, places.size())
                .mapToObj(row -> text(row) + "," + FIRST_DAY.plusDays(row % DAYS)));
    write(
        "plots.csv",
        "lat,lon",
        IntStream.range(0, places.size() / 10).mapToObj(row -> text(10 * row)));
    write("fixed.csv", "lat,lon", Stream.of(text(7)));
    Files.writeString(
        directory.resolve("west.json"),
        "{\"type\": \"Polygon\", \"coordinates\": [[[1, 42], [1.65, 42], [1.65, 43], [1, 43], [1, 42]]]}");
    cluster = TestCluster.up(directory.resolve("cluster"), 3, 2);
    connection = cluster.connect();
    depot("roads", "add", map, "--name=andorra", url()).exits(0);
    depot("ingest", drops, "--date-column=day", url()).exits(0);
  }

  @AfterEach
  void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void everyMixIsAnsweredAndVerified() throws Exception {
    for (Set<Option> pair : REFUSED) {
      plan(pair, EXAMPLES.resolve("andorra-depots.csv"), out(), url())
          .complains("cannot be combined");
    }
    Set<Set<Option>> unasked = pairsOf(EnumSet.allOf(Option.class));
    unasked.removeAll(REFUSED);
    unasked.removeAll(ALTERNATIVES);
    for (Set<Option> mix = TONIGHT; !unasked.isEmpty(); mix = mostNew(unasked)) {
      unasked.removeAll(pairsOf(mix));
      overFiles(mix);
      onTheCluster(mix, false);
    }
    onTheCluster(TONIGHT, true);
    onTheCluster(EnumSet.of(Option.ROADS, Option.COVER, Option.SHORTER_TRIPS), true);
    onTheCluster(
        EnumSet.of(Option.COVER, Option.CAPACITY, Option.SHORTER_TRIPS, Option.MAX_MOVED), true);
  }

  private void overFiles(Set<Option> mix) throws IOException {
    Path before = directory.resolve("before");
    if (startsFromAPlan(mix)) {
      plan(free(mix), before, before, drops, "--date-column=day", "--seconds=0.3").exits(0);
    }
    Set<Option> asked = EnumSet.copyOf(mix);
    if (startsFromAPlan(mix)) {
      asked.add(Option.FROM);
    }
    plan(asked, before, out(), drops, "--date-column=day", "--seconds=0.5").exits(0);
    verify(mix, drops, "--date-column=day");
    if (mix.containsAll(EnumSet.of(Option.ROADS, Option.CAPACITY))) {
      dealsEachSiteItsWeight();
    }
  }

  private void dealsEachSiteItsWeight() throws IOException {
    Path assigned = directory.resolve("assigned.csv");
    depot("assign", out(), drops, "--date-column=day", "--roads", map, "--out", assigned).exits(0);
    List<List<String>> rows =
        Files.readAllLines(assigned).stream().map(row -> List.of(row.split(",", -1))).toList();
    List<String> header = rows.getFirst();
    Plan plan = PlanFiles.read(out());
    Plan.SiteStatistics stated = Objects.requireNonNull(plan.statistics());
    for (int site = 0; site < plan.sites().size(); site++) {
      String id = Long.toString(plan.labels().get(site).id());
      List<List<String>> own =
          rows.stream().filter(row -> row.get(header.indexOf("site")).equals(id)).toList();
      assertThat(
              own.stream()
                  .mapToDouble(row -> Double.parseDouble(row.get(header.indexOf("siteWeight"))))
                  .sum())
          .isCloseTo(stated.weightsInThousandths()[site] / 1000.0, within(1e-6));
      assertThat(
              own.stream()
                  .mapToDouble(row -> Double.parseDouble(row.get(header.indexOf("distance"))))
                  .max()
                  .orElse(0))
          .isLessThanOrEqualTo(stated.radii()[site]);
    }
    depot("compare", out(), out(), drops, "--date-column=day", "--roads", map).exits(0);
    depot("territories", out(), "--roads", map, "--out", directory.resolve("areas.geojson"))
        .complains("no territories");
  }

  /// A limit on moves with no sites to start from counts from the last plan of the series.
  private void onTheCluster(Set<Option> mix, boolean losesPlanner) throws Exception {
    Path before = directory.resolve("before");
    if (startsFromAPlan(mix)) {
      plan(free(mix), before, before, url(), "--seconds=0.5").exits(0);
    }
    var planning =
        new FutureTask<>(
            () -> plan(mix, before, out(), url(), losesPlanner ? "--seconds=4" : "--seconds=1"));
    Thread.startVirtualThread(planning);
    String planner = awaitPlanner(planning);
    if (losesPlanner && !planner.isEmpty()) {
      cluster.kill(planner);
    }
    for (int batch = 0; batch < BATCHES_PER_PLAN; batch++) {
      Points again = places.select(random.ints(DROPS_PER_BATCH, 0, places.size()).toArray());
      var _ =
          new PartitionClient(connection)
              .save(1, "batch-" + batches++, Drops.of(again).on(FIRST_DAY.plusDays(2)));
    }
    planning.get().exits(0);
    verify(mix, url());
    if (startsFromAPlan(mix)) {
      Plan plan = PlanFiles.read(out());
      assertThat(Objects.requireNonNull(plan.movement()).fromPlan())
          .isEqualTo(mix.contains(Option.FROM) ? 0 : PlanFiles.read(before).id());
    }
    if (losesPlanner && !planner.isEmpty()) {
      cluster.start(planner);
      cluster.awaitHealthy();
    }
  }

  /// Empty if the plan was made before any was seen.
  private String awaitPlanner(FutureTask<?> planning) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> connection.getJson("/v1/requests").at("/requests/0/planner").asString(""),
            node -> !node.isEmpty() || planning.isDone());
  }

  private void verify(Set<Option> mix, Object... source) {
    var command =
        new ArrayList<Object>(
            List.of("verify", mix.contains(Option.SEVERAL_K) ? out().resolve("8") : out()));
    command.addAll(List.of(source));
    if (mix.contains(Option.ROADS)) {
      command.add("--roads=" + map);
    }
    assertThat(depot(command.toArray()).exits(0).out()).as("%s", mix).contains("Verified");
  }

  private CommandRun plan(Set<Option> mix, Path before, Path out, Object... more) {
    var command = new ArrayList<Object>(List.of("plan", "--out", out, "--epsilon=3"));
    command.add(
        mix.contains(Option.RADIUS)
            ? mix.contains(Option.ROADS) ? "--radius=20min" : "--radius=6km"
            : mix.contains(Option.SEVERAL_K) ? "-k=5,8" : "-k=8");
    for (Option option : mix) {
      command.addAll(
          switch (option) {
            case RADIUS, SEVERAL_K -> List.of();
            case ROADS -> List.of("--roads", map);
            case COVER -> List.of("--cover=95%");
            case CAPACITY ->
                List.of(
                    "--capacity="
                        + places.size() / (mix.contains(Option.WINDOW) ? 3 * DAYS : 3)
                        + (mix.contains(Option.WINDOW) ? "/day" : ""));
            case SHORTER_TRIPS -> List.of("--shorten-trips=10%");
            case FROM -> List.of("--from", before);
            case MAX_MOVED -> List.of("--max-moved=" + MAX_MOVED);
            case FIXED -> List.of("--fixed", directory.resolve("fixed.csv"));
            case CANDIDATES -> List.of("--sites", directory.resolve("plots.csv"));
            case AT_DROPS -> List.of("--sites=drops");
            case AREA -> List.of("--within", directory.resolve("west.json"));
            case WINDOW ->
                List.of("--since=" + FIRST_DAY.plusDays(1), "--until=" + FIRST_DAY.plusDays(DAYS));
          });
    }
    command.addAll(List.of(more));
    return depot(command.toArray());
  }

  private static boolean startsFromAPlan(Set<Option> mix) {
    return mix.contains(Option.FROM) || mix.contains(Option.MAX_MOVED);
  }

  private static Set<Option> free(Set<Option> mix) {
    Set<Option> free = EnumSet.copyOf(mix);
    free.removeAll(EnumSet.of(Option.FROM, Option.MAX_MOVED));
    return free;
  }

  /// Of some random mixes that may be asked, the one with most of these pairs.
  private Set<Option> mostNew(Set<Set<Option>> unasked) {
    return Stream.generate(() ->
            Stream.of(Option.values())
                .filter(_ -> random.nextBoolean())
                .collect(Collectors.toCollection(() -> EnumSet.noneOf(Option.class))))
        .filter(mix ->
            pairsOf(mix).stream()
                .noneMatch(it -> REFUSED.contains(it) || ALTERNATIVES.contains(it)))
        .limit(200)
        .max(
            Comparator.comparingLong(
                mix -> pairsOf(mix).stream().filter(unasked::contains).count()))
        .orElseThrow();
  }

  private static Set<Set<Option>> pairsOf(Set<Option> mix) {
    var pairs = new HashSet<Set<Option>>();
    mix.forEach(one ->
        mix.stream()
            .filter(other -> other != one)
            .forEach(other -> pairs.add(EnumSet.of(one, other))));
    return pairs;
  }

  private String text(int place) {
    return places.coordinate(place, 0) + "," + places.coordinate(place, 1);
  }

  private Path write(String name, String header, Stream<String> rows) throws IOException {
    return Files.write(directory.resolve(name), Stream.concat(Stream.of(header), rows).toList());
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private String url() {
    return cluster.nodes().stream()
        .map(node -> cluster.url(node).toString())
        .collect(Collectors.joining(",", "--url=", ""));
  }
}
