package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `depot assign` writes the same rows in every format, on any number of threads.
class AssignOutputTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"--fresh", "--capacity=1.1x"})
  void manyBlocksKeepTheirOrder(String rule) throws IOException {
    var random = new SplittableRandom(1);
    var rows = new StringBuilder("order,lat,lon,note\n");
    for (int row = 0; row < 14_000; row++) {
      rows.append(
          "%06d,%s,%s,".formatted(row, random.nextInt(999) / 99.0, -random.nextInt(999) / 99.0));
      rows.append(row % 7 == 0 ? "" : "Zoë".repeat(300)).append('\n');
    }
    Path drops = Files.writeString(path("drops.csv"), rows);
    depot("plan", drops, "-k=5", "--seconds=0", rule, "--out", path("plan")).exits(0);

    Path alone = assign("alone.csv", drops, "--threads=1");
    assertThat(Files.readAllLines(alone).stream().skip(1).map(line -> line.substring(0, 6)))
        .hasSize(14_000)
        .isSorted();
    assertThat(Files.mismatch(assign("many.csv", drops, "--threads=5"), alone)).isEqualTo(-1);
    try (var in = new GZIPInputStream(Files.newInputStream(assign("a.csv.gz", drops)))) {
      assertThat(Files.mismatch(Files.write(path("unpacked"), in.readAllBytes()), alone))
          .isEqualTo(-1);
    }
  }

  @Test
  void csvQuotesWhatNeedsIt() throws IOException {
    String header = "note,x,y";
    List<String> notes =
        List.of("\"#1\"", "\"a,b\"", "\"say \"\"hi\"\"\"", "\"two\nlines\"", "-1.5", "");
    Path drops =
        Files.write(
            path("0.csv"),
            Stream.concat(Stream.of(header, "-1-1,0,0"), notes.stream().map(it -> it + ",0,0"))
                .toList());
    depot("plan", drops, "-k=1", "--seconds=0", "--out", path("plan")).exits(0);

    assertThat(Files.readString(assign("a.csv", drops)))
        .isEqualTo(
            header
                + ",site,distance\n'-1-1,0,0,0,0.0\n"
                + String.join(",0,0,0,0.0\n", notes)
                + ",0,0,0,0.0\n");
  }

  private Path assign(String name, Object... more) {
    Stream<Object> usual = Stream.of("assign", path("plan"), "--out", path(name));
    depot(Stream.concat(usual, Stream.of(more)).toArray()).exits(0);
    return path(name);
  }

  private Path path(String name) {
    return directory.resolve(name);
  }
}
