package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `depot compare` over files.
class CompareTest {
  @TempDir Path directory;
  private Path drops;
  private Path out;

  @BeforeEach
  void writeDrops() throws IOException {
    drops = Files.createDirectory(directory.resolve("drops"));
    out = directory.resolve("out");
    Files.writeString(drops.resolve("0.csv"), "x,y,kg\n0,0,1\n10,0,2\n100,0,3\n");
    Files.writeString(drops.resolve("1.csv"), "x,y,kg\n200,0,4\n");
  }

  @Test
  void bothPlansAreMeasuredByWeightAndTheirDepotsPaired() throws IOException {
    Path first = score("first", "0,0,=1+1\n104,0,B\n0,500,C\n", "--weight-column", "kg");
    Path second = score("second", "200,0,D\n0,0,A\n100,0,B\n");

    String text =
        depot("compare", first, second, drops, "--bands", "10,4", "--out", out).exits(0).out();

    assertThat(text)
        .contains("4 drops, by their weight of 10", "1 stayed, 1 opened and 1 closed")
        .containsPattern("Within 4 +40.00% +80.00% +\\+40.00 points")
        .containsPattern("Within 10 +60.00% +100.00%")
        .containsPattern("Greatest demand +7 +4 +-42.9%");
    JsonNode figures = JsonMapper.shared().readTree(out.resolve("comparison.json"));
    assertThat(figures.at("/plans/0/totalDistance").asDouble()).isEqualTo(20 + 12 + 384);
    assertThat(figures.at("/plans/1/totalDistance").asDouble()).isEqualTo(20);
    assertThat(Files.readAllLines(out.resolve("changes.csv")).stream().skip(1))
        .containsExactly(
            "moved,4.0,1,,B,7,104.0,0.0,2,,B,3,100.0,0.0",
            "opened,,,,,,,,0,,D,4,200.0,0.0",
            "closed,,2,,C,0,0.0,500.0,,,,,,",
            "stayed,0.0,0,,'=1+1,3,0.0,0.0,1,,A,3,0.0,0.0");
  }

  @Test
  void theDropsAreThoseInTheSecondPlansScope() throws IOException {
    Path all = score("all", "0,0,A\n");
    Path some = score("some", "0,0,A\n", "--only", "0");

    assertThat(depot("compare", all, some, drops).exits(0).out())
        .contains("the same 3 drops", "different partitions", "Within 20 ", "Within 100 ");
    assertThat(depot("compare", some, all, drops).exits(0).out()).contains("the same 4 drops");
  }

  @Test
  void badInputWritesNothing() throws IOException {
    Path plan = score("plan", "0,0,A\n");
    Path onEarth = Files.writeString(directory.resolve("earth.csv"), "lat,lon\n40,-74\n");

    assertThat(depot("compare", plan, plan, drops, "--bands", "10km", "--out", out).exits(2).err())
        .contains("has a unit");
    assertThat(depot("compare", plan, plan, onEarth, "--out", out).exits(2).err())
        .contains("space");
    assertThat(depot("compare", plan, plan, "--out", out).exits(2).err()).contains("--url");
    assertThat(out).doesNotExist();
  }

  private Path score(String name, String sites, Object... options) throws IOException {
    Path file = Files.writeString(directory.resolve(name + ".csv"), "x,y,name\n" + sites);
    Path plan = directory.resolve(name);
    depot(
            Stream.concat(Stream.of("score", file, drops, "--out", plan), Stream.of(options))
                .toArray())
        .exits(0);
    return plan;
  }
}
