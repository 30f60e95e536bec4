package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Cut files and false figures that still pass.
class KnownMisreadsTest {
  @TempDir Path directory;

  /// What is left of it is a whole file, byte for byte.
  @Test
  void anExportThatDiedAtTheEndOfARowIsRefused() throws IOException {
    String whole = "lat,lon\n1,1\n2,2\n50,50\n";
    Path cut = write("0.csv", whole.substring(0, whole.indexOf("50")));

    int code = depot("plan", cut, "-k=1", "--seconds=0", "--out", out()).code();

    KnownBug.expectFailure("KL5b", "but was: 0", () -> assertThat(code).isEqualTo(2));
  }

  /// The drops that are equally near both depots weigh 10 and 20, so no depot can serve 15.
  @Test
  void aFalseSplitOfTiedWeightIsRejected() throws IOException {
    Path drops = write("0.csv", "x,y,kg\n0,1,10\n0,-1,20\n-5,0,1\n5,0,1\n");
    Path depots = write("depots.csv", "x,y\n-1,0\n1,0\n");
    depot("score", depots, drops, "--weight-column=kg", "--out", out()).exits(0);
    ObjectNode plan = readPlan();
    plan.putObject("demand").put("least", 2).put("median", 2).put("greatest", 2);
    for (JsonNode site : plan.path("sites")) {
      ((ObjectNode) site).put("drops", 2).put("weight", 16).put("nearestDrop", Math.sqrt(2));
    }

    expectToPass(plan, drops);
  }

  @Test
  void aFalseBaseOfARelativeCapacityIsRejected() throws IOException {
    Path drops = write("0.csv", "x,y\n0,0\n1,0\n10,0\n11,0\n");
    depot("plan", drops, "-k=2", "--seconds=0", "--capacity=4x", "--out", out()).exits(0);
    ObjectNode plan = readPlan();
    assertThat(plan.path("capacityMeanOf").asInt()).isEqualTo(4);

    expectToPass(plan.put("capacityMeanOf", 2).put("capacity", 4), drops);
  }

  private void expectToPass(ObjectNode forged, Path drops) throws IOException {
    JsonMapper.shared().writeValue(out().resolve("plan.json"), forged);
    Files.delete(out().resolve("sites.csv"));
    var run = depot("verify", out(), drops);
    KnownBug.expectFailure("K23", "but was: 0", () -> run.exits(1));
  }

  private ObjectNode readPlan() {
    return (ObjectNode) JsonMapper.shared().readTree(out().resolve("plan.json"));
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
