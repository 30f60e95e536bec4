package depot.cli;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadInputTest {
  @TempDir Path directory;

  /// A tilde stands for a line break.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          lat,lon~1,2~NaN,3~                     | 3 | lat 'NaN' is not a finite number
          lat,lon~1,-Infinity~                   | 2 | lon '-Infinity' is not a finite number
          lat,lon~1,1e999~                       | 2 | lon '1e999' is not a finite number
          lat,lon~1,2~~91,2~                     | 4 | lat '91' is outside ±90
          lon,lat~180.0001,2~                    | 2 | lon '180.0001' is outside ±180
          lat,lon~1,12f~                         | 2 | '12f'
          lat,lon~1,0x1p3~                       | 2 | '0x1p3'
          lat,lon~1,~                            | 2 | lon ''
          lat,lon~1,2~ ,2~                       | 3 | lat ' '
          lat,lon~1,2~lat,lon~3,4~               | 3 | lat 'lat'
          lat,lon~1,2,3~                         | 2 | found 3 in '1,2,3'
          lat,lon,note~1,2,a~3,4~                | 3 | found 2 in '3,4'
          lat,lon~1.25,2.25~3.2                  | 3 | found 1 in '3.2'
          lat,lon~1.25,2.25~3.25,-               | 3 | '-'
          lat,lon~1.25,-74.25~3.25,-7            | 3 | seems cut off at '3.25,-7'
          lat,lon,note~1,2,"never closed~3,4,a~  | 2 | quotes are broken in '1,2,"never closed'
          lat,lon,note~1,2,"a~3,4,"b"~           | 2 | quotes are broken
          x,y~1,2~                               | 1 | of space euclidean:2
          40.7,-74.0~1,2~                        | 1 | it has no header: '40.7,-74.0'
          lat,lo                                 | 1 | the header 'lat,lo'
          lat,lon,latitude~1,2,3~                | 1 | names lat twice
          ``                                     | 1 | it is empty
          """)
  void aBadFileIsNamedWithItsLineAndValue(String csv, int line, String complaint)
      throws IOException {
    Path good = write("0.csv", "lat,lon~1,2~");
    Path bad = write("1.csv", csv);

    depot("plan", good, bad, "-k", 1, "--out", out()).complains(bad + ":" + line + ": ", complaint);
    assertThat(out()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -k 0                            | k must be from 1 to 100000, not 0
          -k -3                           | not -3
          -k 100001                       | not 100001
          -k many                         | 'many'
          -k 1 --seconds NaN              | seconds must be
          -k 1 --epsilon 0                | epsilon must be
          -k 1 --threads 0                | threads must be
          -k 1 --sites towns              | 'towns'
          -k 1 --colour                   | '--colour'
          -k 1 --url http://localhost:1   | either
          -k 1 absent.csv                 | absent.csv: there is no such file
          --seconds 1                     | '-k=K'
          """)
  void aBadOptionIsNamedWithItsValue(String options, String complaint) throws IOException {
    Stream<Object> usual = Stream.of("plan", write("0.csv", "x,y~1,2~"), "--out", out());

    depot(Stream.concat(usual, Stream.of(options.split(" "))).toArray()).complains(complaint);
    assertThat(out()).doesNotExist();
  }

  @Test
  void filesWithNoDropsAtAllAreRefused() throws IOException {
    Path empty = write("0.csv", "x,y~");

    depot("plan", empty, write("1.csv", "x,y~"), "-k", 1, "--out", out())
        .complains(empty + ":2: ", "no drops");
    assertThat(out()).doesNotExist();
  }

  @Test
  void badInputLeavesAnEarlierPlanAsItWas() throws IOException {
    Path drops = write("0.csv", "x,y~1,2~3,4~");
    depot("plan", drops, "-k", 1, "--seconds", 0, "--out", out()).exits(0);

    depot("plan", drops, write("1.csv", "x,y~1e19,0~"), "-k", 2, "--out", out())
        .complains("'1e19'");
    depot("plan", drops, drops, "-k", 2, "--out", out()).complains("given twice");
    depot("plan", drops, "-k", 2, "--out", drops.resolve("plan")).complains("writable directory");
    depot("verify", out(), write("2.csv", "x,y,z~1,2,3~")).complains("euclidean:3");
    depot("verify", directory, drops).complains("plan.json: there is no such file");
    depot("verify", out(), drops).exits(0);
  }

  @Test
  void aWholeFileWithoutItsLastLineBreakIsReadWithAWarning() throws IOException {
    CommandRun run =
        depot("plan", write("0.csv", "x,y~1.5,2.5~3.5,4.5"), "-k", 2, "--out", out()).exits(0);

    assertThat(run.out()).contains("for 2 drops");
    assertThat(run.err()).contains("warning: ", "0.csv:3: no line break");
  }

  @Test
  void generateRefusesWhatItCannotMakeOrWouldMixUp() {
    depot("generate", "lumpy", "--partitions", 2, "--out", out()).complains("'lumpy'");
    depot("generate", "courier", "--points", 0, "--partitions", 2, "--out", out())
        .complains("not 0");
    depot("generate", "courier", "--partitions", 2, "--only", "1-2", "--out", out())
        .complains("'1-2'");
    assertThat(out()).doesNotExist();

    depot("generate", "drift", "--partitions", 3, "--out", out()).exits(0);
    depot("generate", "drift", "--partitions", 2, "--out", out()).complains("2.csv");
  }

  private Path out() {
    return directory.resolve("out");
  }

  private Path write(String name, String csv) throws IOException {
    return Files.writeString(directory.resolve(name), csv.replace('~', '\n'));
  }
}
