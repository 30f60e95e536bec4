package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.plan.Coverage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `depot verify --share` and `--join` over files.
class VerifyInSharesTest {
  @TempDir Path directory;
  private Path drops;
  private Path plan;

  @BeforeEach
  void writeDrops() throws IOException {
    drops = Files.createDirectory(directory.resolve("drops"));
    plan = directory.resolve("plan");
    var random = new SplittableRandom(1);
    for (int file = 0; file < 4; file++) {
      var csv = new StringBuilder("lat,lon,kg,day\n");
      for (int row = 0; row < 60; row++) {
        csv.append(
            "4%s.%s,-9%s.%s,%s,2026-0%s-15\n"
                .formatted(
                    file,
                    random.nextInt(100, 999),
                    random.nextInt(4),
                    random.nextInt(100, 999),
                    random.nextInt(1, 9),
                    random.nextInt(1, 5)));
      }
      Files.writeString(drops.resolve(file + ".csv"), csv);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-k 4 --sites drops",
        "-k 4 --cover 90%",
        "-k 4 --capacity 1.5x",
        "--radius 150km --only 1,2,3",
        "-k 4 --date-column day --date-format yyyy-MM-dd --since 2026-03-01"
      })
  void theJoinSaysWhatOneVerifierSays(String question) throws IOException {
    plan(question + " --weight-column kg");
    shares(5);
    assertThat(verdict(join().exits(0))).isEqualTo(verdict(depot("verify", plan, drops).exits(0)));

    Path last = drops.resolve("3.csv");
    Files.writeString(last, Files.readString(last).replace("\n43.", "\n47."));
    shares(5);
    assertThat(verdict(join().exits(1))).isEqualTo(verdict(depot("verify", plan, drops).exits(1)));
  }

  @Test
  void aMissingDoubledOrDamagedShareFailsTheJoin() throws IOException {
    plan("-k 3");
    assertThat(join().exits(1).out()).contains("holds no share");
    shares(3);
    Path second = plan.resolve("shares/2-of-3.share");
    byte[] whole = Files.readAllBytes(second);

    Path copy = Files.copy(second, plan.resolve("shares/again.share"));
    assertThat(join().exits(1).out()).contains("is the same share as");
    Files.delete(copy);

    Files.delete(second);
    assertThat(join().exits(1).out()).contains("lacks 1 of the 3 shares, such as 2/3");

    Files.write(second, Arrays.copyOf(whole, whole.length / 2));
    assertThat(join().exits(1).out()).contains("damaged");
    whole[120] ^= 1;
    Files.write(second, whole);
    assertThat(join().exits(1).out()).contains("damaged");
  }

  @Test
  void aForeignShareFailsTheJoin() throws IOException {
    plan("-k 3");
    shares(2);
    Path some = drops.resolve("0.csv");
    assertThat(depot("verify", plan, some, "--join").exits(1).out()).contains("other drops");
    depot("verify", plan, drops, "--join", "--rows", 240).exits(0);
    depot("verify", plan, "--join", "--rows", 241).exits(2);

    depot("verify", plan, some, "--share", "2/2").exits(0);
    assertThat(join().exits(1).out()).contains("a share of other drops");

    shares(2);
    depot("verify", plan, drops, "--share", "3/3").exits(0);
    assertThat(join().exits(1).out()).contains("is one of 3 shares");

    plan("-k 3");
    assertThat(join().exits(1).out()).contains("a share of another plan");
  }

  @Test
  void sharesDoNotVouchForAnotherAssignment() throws IOException {
    plan("-k 4 --capacity 1.5x");
    shares(2);
    Path assignment = plan.resolve("assignment.csv");
    String farSouth = Files.readString(assignment).replaceAll("(?<=[\n,])4(?=\\d\\.)", "1");
    Files.writeString(assignment, farSouth);

    assertThat(depot("verify", plan, drops).exits(1).out()).contains("gives no depot");
    assertThat(join().exits(1).out()).contains("a share of another plan");
  }

  @Test
  void sharesAreNumberedFromOne() {
    for (String share : List.of("0/4", "5/4", "3", "1/0")) {
      assertThat(depot("verify", plan, drops, "--share", share).exits(2).err()).contains("1 to N");
    }
  }

  @Test
  void theRangesOfAClustersSharesAdjoinAndTheLastHasNoEnd() {
    var whole =
        List.of(
            new ClusterDrops.Range(new Coverage.Entry(0, 1, 10), 0, 10),
            new ClusterDrops.Range(new Coverage.Entry(7, 1, 2), 0, 2));

    assertThat(
            IntStream.rangeClosed(1, 3)
                .mapToObj(number -> ClusterDrops.ranges(whole, new Share(number, 3), 3))
                .flatMap(List::stream)
                .map(it ->
                    "%s:%s-%s"
                        .formatted(
                            it.partition(), it.from(), it.to() == Long.MAX_VALUE ? "" : it.to())))
        .containsExactly("0:0-3", "0:3-4", "0:4-7", "0:7-8", "0:8-", "7:0-");
  }

  private void plan(String question) {
    depot(
            Stream.concat(
                    Stream.of("plan", drops, "--seconds", 0, "--out", plan),
                    Stream.of(question.split(" ")))
                .toArray())
        .exits(0);
  }

  private void shares(int count) {
    for (int number = 1; number <= count; number++) {
      assertThat(depot("verify", plan, drops, "--share", number + "/" + count).exits(0).out())
          .doesNotContain("Verified");
    }
  }

  private CommandRun join() {
    return depot("verify", plan, "--join");
  }

  /// A sum's last digits depend on the order of its terms.
  private static List<String> verdict(CommandRun run) {
    return run.out()
        .lines()
        .filter(line -> !line.startsWith("Reading the columns"))
        .map(line -> line.replaceAll("(\\.\\d{3})\\d+", "$1"))
        .toList();
  }
}
