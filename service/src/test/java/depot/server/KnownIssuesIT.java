package depot.server;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Open bugs that one real node shows. Each test that writes has a partition of its own.
class KnownIssuesIT {
  private static NodeWithTokens node;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    node = new NodeWithTokens(directory);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  /// The same two files could as well be two deliveries to one place.
  @Test
  void aRowOfTwoOverlappingExportsCountsOnce() throws IOException {
    node.ingest(1, "lat,lon\n1,1\n2,2").exits(0);

    String said = node.ingest(1, "lat,lon\n2,2\n3,3").exits(0).out();

    expectFailure("KL5a", "Saved 2 new rows", () -> assertThat(said).contains("Saved 1 new row"));
  }

  /// The same two files could as well be one that is sent again.
  @Test
  void aSecondDayWithTheSameRowsCounts() throws IOException {
    node.ingest(2, "lat,lon\n1,1\n2,2").exits(0);

    CommandRun second = node.ingest(2, "lat,lon\n1,1\n2,2").exits(0);

    expectFailure(
        "K7",
        "No row was new",
        () -> assertThat(second.out() + second.err()).contains("Saved 2 new rows"));
  }

  @Test
  void aNewRowWithinAFloatOfAnEarlierFileIsSaved() throws IOException {
    node.ingest(7, "lat,lon\n50.0000001,2").exits(0);

    CommandRun second = node.ingest(7, "lat,lon\n50.0000016,2");

    assertThat(second.exits(0).out()).contains("Saved 1 new row");
  }

  @Test
  void soIsOneWithOtherDecimals() throws IOException {
    node.ingest(7, "lat,lon\n51.0000001,3").exits(0);

    int code = node.ingest(7, "lat,lon\n51.00000162,3").code();

    expectFailure("TG8", "but was: 1", () -> assertThat(code).isZero());
  }

  /// The first load is opened as release 0.2.0 did, and the second has another parser's last bit.
  @Test
  void aLoadWithoutFingerprintsIsFoundToOtherDigitsWithTheIngestToken() throws IOException {
    String load = "/v1/partitions/4/loads/" + "ab".repeat(16);
    String manifest = "{\"rows\": 1, \"sha256\": \"%s\"}".formatted("ab".repeat(32));
    assertThat(node.send("ingest", "PUT", load, manifest).statusCode()).isEqualTo(200);
    assertThat(
            node.send("ingest", "PUT", load + "/batches/0", "[[%s,2]]".formatted(100.0 / 3))
                .statusCode())
        .isEqualTo(200);

    String said = node.ingest(4, "lat,lon\n%s,2".formatted(Math.nextUp(100.0 / 3))).out();

    expectFailure("TG4b", "Saved 1 new row", () -> assertThat(said).doesNotContain("Saved 1"));
  }

  /// A body with no digest is taken only on loopback.
  @Test
  void aDamagedBodyWithoutADigestIsRefused() {
    String damaged = "[[1,2]]".replace('2', '3');

    int status = node.send("ingest", "PUT", "/v1/partitions/5/batches/bare", damaged).statusCode();

    expectFailure("KL6", "but was: 200", () -> assertThat(status).isEqualTo(408));
  }

  @Test
  void aLoadThatCanNeverFinishDoesNotStayOpen() throws IOException {
    node.ingest(3, "lat,lon,kg\n1,1,399999999999", "--weight-column=kg").exits(0);
    String load = "/v1/partitions/3/loads/heavy";
    String manifest =
        "{\"rows\": 2, \"batchRows\": 1, \"sha256\": \"%s\"}".formatted("ab".repeat(32));
    assertThat(node.send("ingest", "PUT", load, manifest).statusCode()).isEqualTo(200);
    assertThat(node.send("ingest", "PUT", load + "/batches/0", "[[2,2]]").statusCode())
        .isEqualTo(200);
    assertThat(node.send("ingest", "PUT", load + "/batches/1", "[[3,3]]").body()).contains("weigh");

    String state =
        NodeWithTokens.json(node.get("ingest", "/v1/loads?partition=3"))
            .findValuesAsString("state")
            .toString();

    expectFailure(
        "K43", "not to contain: \"open\"", () -> assertThat(state).doesNotContain("open"));
  }
}
