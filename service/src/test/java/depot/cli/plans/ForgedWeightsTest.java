package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class ForgedWeightsTest {
  @TempDir Path directory;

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

    assertThat(rejection(plan, drops)).contains("sites numbered [0]");
  }

  /// The second depot counts no tied drop, so none can be its farthest.
  @Test
  void aRadiusThatOnlyAnotherSitesTiedDropHasIsRejected() throws IOException {
    Path drops = write("0.csv", "x,y\n0,9\n-5,0\n5,0\n");
    depot("score", write("depots.csv", "x,y\n-1,0\n1,0\n"), drops, "--out", out()).exits(0);
    ObjectNode plan = readPlan();
    ((ObjectNode) plan.path("sites").get(1)).put("radius", 6);

    assertThat(rejection(plan, drops)).contains("site 1 has a radius of 6");
  }

  @Test
  void aFalseBaseOfARelativeCapacityIsRejected() throws IOException {
    Path drops = write("0.csv", "x,y\n0,0\n1,0\n10,0\n11,0\n");
    depot("plan", drops, "-k=2", "--seconds=0", "--capacity=4x", "--out", out()).exits(0);
    ObjectNode plan = readPlan();
    assertThat(plan.path("capacityMeanOf").asInt()).isEqualTo(4);

    assertThat(rejection(plan.put("capacityMeanOf", 2).put("capacity", 4), drops))
        .contains("mean of a weight of 2, but the drops weigh 4");
    Instant later = Instant.parse(plan.path("issuedAt").asString()).plusSeconds(1);
    Files.writeString(
        out().resolve("plan.json"), plan.put("publishedAt", later.toString()).toString());
    assertThat(depot("verify", out(), drops).exits(4).out())
        .as("for a cluster's plan, of which it may be true")
        .contains("Not checked: the capacity is from the mean");
    assertThat(
            KCenter.verify(
                PlanFiles.read(out()), Points.of(Space.EUCLIDEAN_2, 0, 0, 1, 0, 10, 0, 11, 0)))
        .singleElement()
        .asString()
        .contains("the capacity is from the mean");
  }

  @Test
  void aPlanWithWeightsCannotDenyThem() throws IOException {
    Path drops = write("0.csv", "x,y,kg\n0,0,2\n1,0,3\n");
    depot("plan", drops, "-k=1", "--seconds=0", "--weight-column=kg", "--out", out()).exits(0);

    assertThat(rejection(readPlan().put("weighted", false), drops))
        .contains("weighted must be true");
  }

  @Test
  void aFalseSplitBeyondACoversRadiusIsRejected() throws IOException {
    Path drops = write("0.csv", "x,y,kg\n0,9,10\n0,-9,20\n-2,0,50\n2,0,50\n");
    Path depots = write("depots.csv", "x,y\n-1,0\n1,0\n");
    depot("score", depots, drops, "--weight-column=kg", "--leave-out=30", "--out", out()).exits(0);
    ObjectNode plan = readPlan();
    var beyond = ((ObjectNode) plan.at("/cover/beyond")).putArray("sites");
    beyond.addObject().put("site", 0).put("drops", 1).put("weight", 15);
    beyond.addObject().put("site", 1).put("drops", 1).put("weight", 15);
    JsonMapper.shared().writeValue(out().resolve("plan.json"), plan);

    var run = depot("verify", out(), drops);

    assertThat(run.exits(1).out()).contains("the drops beyond the radius do not weigh 30, or");
  }

  private String rejection(ObjectNode forged, Path drops) throws IOException {
    depot("verify", out(), drops).exits(0);
    JsonMapper.shared().writeValue(out().resolve("plan.json"), forged);
    Files.delete(out().resolve("sites.csv"));
    return depot("verify", out(), drops).exits(1).out();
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
