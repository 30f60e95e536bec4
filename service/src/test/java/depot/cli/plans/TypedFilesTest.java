package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Files whose values have types, and tables that keep columns in their directories' names.
class TypedFilesTest {
  private static final String FEATURE =
      "{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[8.5,50.5]},\"properties\":%s}\n";

  @TempDir private Path directory;

  @Test
  void aCapacityThatIsTextIsNotGuessed() throws IOException {
    for (String text : new String[] {"\"12.000\"", "\"12,000\""}) {
      score(depotWith(text), "refused", "--capacity=column").complains("thousands separator");
    }
    for (String clear : new String[] {"12.125", "\"12.5\"", "\"12000\""}) {
      score(depotWith(clear), "clear", "--capacity=column").exits(0);
    }
  }

  @Test
  void norDoesItPassThroughAPlanThatHadNoCapacity() throws IOException {
    score(depotWith("\"12.000\""), "first").exits(0);

    score(directory.resolve("first"), "second", "--capacity=column").complains("12.000?");
  }

  @Test
  void aPlansOwnCapacitiesAreReadAgain() throws IOException {
    score(depotWith("12.125"), "first", "--capacity=column").exits(0);

    score(directory.resolve("first/sites.geojson"), "second", "--capacity=column").exits(0);
  }

  @Test
  void assignWritesTheColumnsThatAreInDirectoriesNames() throws IOException {
    write("table/day=2026-03-04/town=K%C3%B6ln/a.csv", "lat,lon\n50.5,8.5\n");
    write("table/day=2026-03-05/town=50%E9/a.csv", "lat,lon,day\n50.5,8.5,own\n");
    Path feature = write("day=2026-03-06/a.geojsonl", FEATURE.formatted("{}"));
    score(depotWith("1"), "plan").exits(0);

    assertThat(assigned(directory.resolve("table")))
        .containsExactly(
            "lat,lon,day,town,site,distance",
            "50.5,8.5,2026-03-04,Köln,0,0.0",
            "50.5,8.5,own,50%E9,0,0.0");
    assertThat(assigned(feature))
        .containsExactly("lon,lat,day,site,distance", "8.5,50.5,2026-03-06,0,0.0");
  }

  private String[] assigned(Path rows) {
    return depot("assign", directory.resolve("plan"), rows, "--out=-")
        .exits(0)
        .out()
        .lines()
        .toArray(String[]::new);
  }

  private Path depotWith(String capacity) throws IOException {
    return write("depots.geojsonl", FEATURE.formatted("{\"capacity\":" + capacity + "}"));
  }

  private CommandRun score(Path sites, String out) throws IOException {
    return score(sites, out, "--threads=1");
  }

  private CommandRun score(Path sites, String out, String option) throws IOException {
    Path drops = write("drops.csv", "lat,lon\n50.5,8.5\n");
    return depot("score", sites, drops, option, "--out", directory.resolve(out));
  }

  private Path write(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    return Files.writeString(file, text);
  }
}
