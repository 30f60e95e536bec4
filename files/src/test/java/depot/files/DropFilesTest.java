package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import depot.formats.BadInputException;
import depot.formats.CsvBlockReader;
import depot.formats.DropCsv;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DropFilesTest {
  @TempDir Path directory;
  private final List<String> warnings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon\n1.5,-2\n3,4\n",
        "\uFEFFLongitude,Latitude\r\n-2,1.5\r\n4,3\r\n",
        "\"LAT\",note,lng\r\"1.5\",\"a,\"\"b\"\"\n9,9\",-2\r3,5\" box,4\r",
        "\n lat (deg), long ,x,y\n +1.5 ,-2e0,,\n\n3.,4,no,no\n\n",
        "lat,lon\n1.5,-2.0\n3,4.0",
        "lat,lon,note\n1.5,-2,a\n3,4,b"
      })
  void theUsualWaysOfWritingTwoDropsAreUnderstood(String csv) throws IOException {
    Points expected = Points.of(Space.GEO, 1.5, -2, 3, 4);

    assertThat(DropCsv.read("body", csv.getBytes(UTF_8))).isEqualTo(expected);
    assertThat(read(write("drops.csv", csv))).isEqualTo(expected);
    assertThat(warnings).hasSize(csv.matches("(?s).*[\r\n]") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void blocksNeverCutARowAndCountEveryLine(String lineBreak) throws IOException {
    var random = new SplittableRandom(2);
    List<String> notes =
        List.of("", "5\" box", "\"\"", "\"a\"\"~7,8,\"\"~\"", "\"~1,2,~3,4,~\"", "\"\"\"~\"");
    var csv = new StringBuilder("note,x,y~");
    var expected = new Points.Builder(Space.EUCLIDEAN_2);
    while (csv.length() < 3 * CsvBlockReader.BLOCK_BYTES) {
      double[] point = {random.nextGaussian() * 1e15, random.nextDouble()};
      csv.append(notes.get(random.nextInt(notes.size())));
      csv.append(',').append(point[0]).append(',').append(point[1]).append('~');
      expected.add(point, 0);
    }
    String text = csv.toString().replace("~", lineBreak);

    assertThat(read(write("good.csv", text))).isEqualTo(expected.build());
    Path bad = write("bad.csv", text + ",1,oops" + lineBreak + text);
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(bad))
        .withMessage(bad + ":" + (text.lines().count() + 1) + ": y 'oops' is not a finite number");
  }

  @Test
  void everyCutWithinARowOfFixedDecimalsIsRefused() throws IOException {
    String whole = "lat,lon\n40.7127753,-74.0059728\n34.0522342,-118.2436849";

    for (int length = whole.lastIndexOf('\n') + 2; length < whole.length(); length++) {
      Path cut = write("cut.csv", whole.substring(0, length));
      assertThatExceptionOfType(BadInputException.class)
          .isThrownBy(() -> read(cut))
          .withMessageStartingWith(cut + ":3: ");
    }
    assertThat(read(write("whole.csv", whole)).size()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1,-74.00601\n2,-74.0061\n3,-118.2437", "1,120\n3,123", "1,1.5e-10\n3,2.5e-11"})
  void everyCutThatLeavesANumberShorterThanTheOthersIsRefused(String rows) throws IOException {
    String whole = "lat,lon\n" + rows;

    for (int length = whole.lastIndexOf('\n') + 2; length < whole.length(); length++) {
      Path cut = write("cut.csv", whole.substring(0, length));
      assertThatExceptionOfType(BadInputException.class)
          .isThrownBy(() -> read(cut))
          .withMessageStartingWith(cut + ":" + whole.lines().count() + ": ");
    }
    assertThat(read(write("whole.csv", whole + "\n")).size()).isEqualTo(rows.lines().count());
  }

  @Test
  void decimalMarksAreComparedAcrossBlocks() throws IOException {
    String whole = "1;2\n".repeat(CsvBlockReader.BLOCK_BYTES / 2);
    Path mixed = write("mixed.csv", "x;y\n512.345;1\n" + whole + "0,5;1\n");

    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(mixed))
        .withMessageContainingAll("'512.345' on line 2", "'0,5'");
  }

  @Test
  void aNumberedFileKeepsItsNumberAndAnotherTakesOneThatIsFree() throws IOException {
    Path seventeen = write("17.csv", "");
    Path north = write("north.csv", "");
    Path one = write("01.csv", "");

    assertThat(DropFiles.of(List.of(seventeen, north)).byPartition()).containsOnlyKeys(17, 1);
    assertThat(DropFiles.of(List.of(seventeen, north, one)).byPartition())
        .isEqualTo(Map.of(17, DropFile.of(seventeen), 2, DropFile.of(north), 1, DropFile.of(one)));
    assertThat(DropFiles.of(List.of(directory)).byPartition()).containsOnlyKeys(1, 17, 2);
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> DropFiles.of(List.of(north, directory)))
        .withMessageContaining("twice");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Points read(Path file) {
    var chunks = new ConcurrentSkipListMap<Long, Points>();
    Space space =
        DropFiles.of(List.of(file))
            .read(4, chunk -> chunks.put(chunk.number(), chunk.drops().places()), warnings::add);
    return chunks.values().stream().reduce(Points.of(space), Points::concat);
  }
}
