package depot.lab.faults.traffic;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.workload.Workload;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// Draws the other questions: fixed depots, candidates, a radius, a score, some partitions and
/// polygons, alone and together. Each has an answer, and is written as a plan repeats it.
final class WhatIfGenerator {
  private static final JsonMapper JSON = JsonMapper.shared();
  private static final int PLACES_OF_A_KIND = 100;

  private final int partitions;
  private final boolean onMap;
  private final FarDrops farDrops;

  /// Usual places and far ones. The candidates are always all of them, so the checker knows them
  /// even for a plan whose request it cannot tell.
  private final Points places;

  WhatIfGenerator(Workload workload, FarDrops farDrops) {
    this.partitions = workload.partitions();
    this.onMap = workload.space() == Space.GEO;
    this.farDrops = farDrops;
    Points first = workload.partition(0);
    Points usual = first.select(IntStream.range(0, first.size()).limit(PLACES_OF_A_KIND).toArray());
    places =
        Stream.generate(new FarDrops(workload.space())::plant)
            .limit(PLACES_OF_A_KIND)
            .reduce(usual, Points::concat);
  }

  ObjectNode draw(RandomGenerator random) {
    ObjectNode question = JSON.createObjectNode().put("threads", 2);
    question
        .put("seconds", random.nextInt(8) == 0 ? 0.5 : 0)
        .put("allowPartial", random.nextBoolean());
    int k = random.nextBoolean() ? 1 + random.nextInt(30) : farDrops.planted() + 40;
    // Few different sets, so that plans often start from earlier ones.
    ArrayNode depots = every(10 + random.nextInt(2));
    int kind = random.nextInt(5);
    switch (kind) {
      case 0 -> question.set("score", depots);
      case 1 -> question.put("radius", onMap ? 300e3 : 0.5);
      case 2 -> question.put("k", k).set("sites", every(1));
      default -> question.put("k", k).put("sites", random.nextBoolean() ? "drops" : "anywhere");
    }
    if (kind == 3 || (kind != 0 && random.nextInt(3) == 0)) {
      question.set("fixed", depots);
    }
    if (kind == 4 || random.nextInt(3) == 0) {
      narrow(question, random);
    }
    return question;
  }

  /// The polygons leave out some far drops and, once there are many others, some usual ones.
  private void narrow(ObjectNode question, RandomGenerator random) {
    boolean some = random.nextBoolean();
    if (some) {
      random.ints(2, 0, partitions).distinct().sorted().forEach(question.putArray("only")::add);
    }
    if (!some || random.nextBoolean()) {
      question.set("within", onMap ? box(-180, -20, 180, 90) : box(-1, -1, 62, 1e3));
    }
    if (!some && farDrops.planted() > 4) {
      question.set("exclude", onMap ? box(-100, -5, -95, 60) : box(0.4, -1, 0.5, 2));
    }
  }

  private ArrayNode every(int step) {
    ArrayNode points = JSON.createArrayNode();
    for (int place = 0; place < places.size(); place += step) {
      Arrays.stream(places.at(place)).forEach(points.addArray()::add);
    }
    return points;
  }

  static ObjectNode box(double west, double south, double east, double north) {
    double[][] ring = {{west, south}, {east, south}, {east, north}, {west, north}, {west, south}};
    return JSON.createObjectNode()
        .put("type", "MultiPolygon")
        .set("coordinates", JSON.valueToTree(new double[][][][] {{ring}}));
  }
}
