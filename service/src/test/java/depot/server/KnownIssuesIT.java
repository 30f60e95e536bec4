package depot.server;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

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
