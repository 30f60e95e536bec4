package depot.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import depot.cluster.partition.Batch;
import depot.formats.ColumnMapping;
import depot.formats.DropBinary;
import depot.formats.DropCsv;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.server.http.ProblemException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BatchBodyParserTest {
  @ParameterizedTest
  @EnumSource
  void theSameDropsAreTheSameContentInEveryForm(Space space) {
    double[] coordinates =
        new SplittableRandom(1).doubles(120_000L * space.axes(), -90, 90).toArray();
    // The first block is narrow and the others are not.
    Arrays.setAll(
        coordinates, i -> i < 140_000 ? Math.rint(coordinates[i] * 1e7) / 1e7 : coordinates[i]);
    var drops = new Points(space, coordinates);
    String json =
        IntStream.range(0, drops.size())
            .mapToObj(drop -> Arrays.toString(drops.at(drop)))
            .collect(Collectors.joining(",", "[", "]"));

    Batch batch =
        BatchBodyParser.parse(space, "id", "text/csv; charset=utf-8", DropCsv.write(drops));
    assertThat(BatchBodyParser.parse(space, "id", "", json.getBytes(UTF_8)).key())
        .isEqualTo(batch.key());
    assertThat(BatchBodyParser.parse(space, "id", "", DropBinary.encode(drops)).key())
        .isEqualTo(batch.key());
    var decoded = new Points.Builder(space);
    for (byte[] bytes : batch.blocks()) {
      var block = DropBinary.open(space, ByteBuffer.wrap(bytes));
      decoded.addAll(block.drops(0, block.size()).places());
    }
    assertThat(decoded.build()).isEqualTo(drops);
    assertThat(batch.blocks().getFirst()).hasSizeLessThan(600_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,count\n1.5,-2,1.00\n",
        "lat;lon;count\n1,5;-2;1,0000\n",
        "lat,lon,count\n1.5,\u22122,1\n",
        "[{\"lat\": 1.5, \"lon\": -2, \"count\": 1.00}]"
      })
  void aCountOfOneChangesNothing(String body) {
    assertThat(parse(body).key()).isEqualTo(parse("[[1.5,-2]]").key());
  }

  @Test
  void weightsThatAreTooGreatOnlyTogetherAreRefused() {
    byte[] body = ("[" + "[1,2,1e11],".repeat(20_000) + "[1,2]]").getBytes(UTF_8);

    assertThatExceptionOfType(ProblemException.class)
        .isThrownBy(() ->
            BatchBodyParser.parse(
                Space.GEO,
                "id",
                "application/vnd.depot.drops+json",
                body,
                ColumnMapping.DEFAULT.withWeight(Optional.of("kg")),
                Optional.empty()))
        .withMessageContaining("use a larger unit");
  }

  @Test
  void spellingDoesNotChangeContentButAnyDigitDoes() {
    Batch plain = parse("lat,lon\n1.5,0\n");
    assertThat(parse("name,Longitude,lat\r\nx,-0.0,15e-1").key()).isEqualTo(plain.key());
    assertThat(parse("{\"note\": [1], \"drops\": [{\"lng\": 0, \"a\": {}, \"lat\": 1.50}]}").key())
        .isEqualTo(plain.key());
    assertThat(parse("lat,lon\n1.5000000000000002,0\n").key()).isNotEqualTo(plain.key());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lat,lon;1,2;91,2;3,4 | 91",
        "lat,lon;1,2;NaN,2 | NaN",
        "lat,lon;1,2;3 | columns",
        "[[1,2],[1,181]] | 181",
        "[[1,2],[1]] | lon",
        "[[1,2],[1,2,3]] | '3'",
        "[[1,2],[1,\"2\"]] | '2'",
        "[[1,2],null] | null",
        "[[1,2],[1,1e999]] | finite",
        "[[1,2],{\"lat\":1,\"lat\":2,\"lon\":3}] | '2'",
        "[[1,2],[1, | JSON",
        "lat,lon,count;1,2,1;3,4,40 | '40'",
        "lat,lon,count;1,2,1;3,4,1.000 | '1.000'",
        "Deliveries;lat,lon;1,2;91,2 | line 4",
        "Deliveries;;lat,lon,count;1,2,1;3,4,40 | line 5",
        "Drop Count,lat,lon;,1,2;0,3,4 | '0'",
        "[{\"lat\":1,\"lon\":2,\"count\":1},{\"lat\":1,\"lon\":2,\"count\":40}] | '40'",
        "{\"counts\":[1,40],\"drops\":[[1,2],[3,4]]} | '40'",
      },
      quoteCharacter = '`')
  void aBadRowIsNamed(String body, String mention) {
    JsonNode problem = problem(Space.GEO, "", body.replace(';', '\n').getBytes(UTF_8));
    assertThat(problem.path("status").asInt()).isEqualTo(400);
    assertThat(problem.path("row").asInt()).isEqualTo(2);
    assertThat(problem.path("detail").asString()).contains("row 2", mention);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "text/csv | `` | 400",
        "text/csv | lat,lon | 400",
        "text/csv | x,y;1,2 | 400",
        "application/json | `` | 400",
        "application/json | {\"points\": [[1,2]]} | 400",
        "application/json | [[1,2]] [[3,4]] | 400",
        "application/json | {\"drops\": [[1,2]], \"drops\": [[3,4]]} | 400",
        "application/vnd.depot.drops | lat,lon;1,2;3,4 | 400",
        "image/png | lat,lon;1,2 | 415",
      },
      quoteCharacter = '`')
  void aBadDocumentIsRefused(String type, String body, int status) {
    byte[] bytes = body.replace(';', '\n').getBytes(UTF_8);
    assertThat(problem(Space.GEO, type, bytes).path("status").asInt()).isEqualTo(status);
  }

  /// Release 0.1.0 saved each of these as the same two drops.
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon,count\n1.5,2,40\n3,4,0\n",
        "\uFEFF\r\nDecimal Longitude;Lat (deg);geometry\r\n2;1,5;POINT (9 9)\r\n\r\n4.0; 3 ;",
        "note\tlng\tlatitude\r\"a\n9\t9\t9\"\t2\t\"1.5\"\r\0\0\t4\t3e0\r",
        "x|y|lat|long\n7|7|+1.5|2\n7|7|3|4\n",
        "{\"counts\": [2, 2], \"drops\": [{\"Latitude\": 1.5, \"lon\": 2, \"count\": 9}, [3, 4]]}",
      })
  void theLiteralReadingIsThatOfTheFirstRelease(String body) {
    assertThat(BatchBodyParser.parseLiterally(Space.GEO, "id", "", body.getBytes(UTF_8)))
        .map(Batch::key)
        .contains(parse("[[1.5,2],[3,4]]").key());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "lat,lon", "x,y\n1,2", "lat,lon\n1", "lat,lon\n1,2\n91,2", "[[1]]"})
  void aBodyWithABadRowHasNoLiteralReading(String body) {
    assertThat(BatchBodyParser.parseLiterally(Space.GEO, "id", "", body.getBytes(UTF_8))).isEmpty();
  }

  @Test
  void badBinaryIsRefused() {
    byte[] good = DropBinary.encode(Points.of(Space.EUCLIDEAN_2, 1, 2, 100, 4));
    assertThat(problem(Space.GEO, "", good).path("row").asInt()).isEqualTo(2);
    assertThat(problem(Space.EUCLIDEAN_4, "", good).path("status").asInt()).isEqualTo(400);
    byte[] cut = Arrays.copyOf(good, good.length - 8);
    assertThat(problem(Space.EUCLIDEAN_2, "", cut).path("status").asInt()).isEqualTo(400);
  }

  @Test
  void aMillionDropsFitAndNoMore() {
    String most = "lat,lon\n" + "1,2\n".repeat(BatchBodyParser.MAX_DROPS);
    assertThat(parse(most).blocks()).hasSize(16);
    byte[] tooMany = (most + "1,2\n").getBytes(UTF_8);
    assertThat(problem(Space.GEO, "", tooMany).path("status").asInt()).isEqualTo(413);
  }

  private static Batch parse(String body) {
    return BatchBodyParser.parse(Space.GEO, "id", "", body.getBytes(UTF_8));
  }

  private static JsonNode problem(Space space, String type, byte[] body) {
    ProblemException refusal =
        catchThrowableOfType(
            ProblemException.class, () -> BatchBodyParser.parse(space, "id", type, body));
    return JsonMapper.shared().readTree(refusal.reply().body());
  }
}
