package depot.lab.fuzz;

import depot.cli.local.ClusterFile;
import depot.files.PolygonValidator;
import depot.formats.BadInputException;
import depot.formats.CertificateCsv;
import depot.formats.DropCsv;
import depot.formats.GeoJsonPolygons;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.formats.QuestionJson;
import depot.formats.SiteFormats;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.spatial.Area;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/// Documents that people write, or can edit.
final class DocumentTargets {
  private static final String CLUSTER_FILE =
      """
      {"space":"geo","partitions":4,"shared":["--seeds","127.0.0.1:7400"],"nodes":[{"id":"n0",
      "url":"http://127.0.0.1:7400","raftPort":7401,"pid":17,"dir":"n0","log":"n0.log",
      "command":["java","node"]}]}
      """;

  private static final byte[] CANDIDATES = DropCsv.write(Points.of(Space.GEO, 1, 2, 3, 4));

  private static final String POLYGONS =
      """
      {"type":"FeatureCollection","features":[{"type":"Feature","geometry":{"type":"GeometryCollection",
      "geometries":[{"type":"MultiPolygon","coordinates":[[[[0,0],[0.8,0,5],[0.8,0.8],[0,0.8],[0,0]],
      [[0.1,0.1],[0.2,0.1],[0.1,0.2],[0.1,0.1]]]]},{"type":"Polygon","coordinates":[[[1,1],[2,1],[1,2],[1,1]]]}]}}]}
      """;

  private DocumentTargets() {}

  static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "question",
            IllegalArgumentException.class,
            DocumentTargets::question,
            () -> FuzzSeeds.texts(FuzzSeeds.questions().toArray(String[]::new))),
        new FuzzTarget(
            "plan",
            BadInputException.class,
            DocumentTargets::plan,
            () -> FuzzSeeds.plans().stream().map(DocumentTargets::documents).toList()),
        new FuzzTarget(
            "polygons",
            BadInputException.class,
            DocumentTargets::clip,
            () -> FuzzSeeds.texts(POLYGONS)),
        new FuzzTarget(
            "roster",
            IllegalArgumentException.class,
            DocumentTargets::clusterFile,
            () -> FuzzSeeds.texts(CLUSTER_FILE)));
  }

  private static void question(byte[] json) {
    byte[] written = QuestionJson.write(QuestionJson.read(json));
    FuzzTarget.require(
        Arrays.equals(written, QuestionJson.write(QuestionJson.read(written))),
        "a question is read back as it was written");
  }

  /// `plan.json` and `certificate.csv`, as far as `depot verify` takes them.
  private static void plan(byte[] input) {
    List<byte[]> documents = FuzzSeeds.parts(input);
    Plan plan =
        PlanJson.read(
            documents.getFirst(),
            name -> name.equals(PlanFiles.CANDIDATES) ? CANDIDATES : documents.getLast());
    var verifier = new Verifier(plan);
    verifier.accept(0, FuzzSeeds.drops(plan.space(), 12));
    verifier.finish(Set.of(0), 1);
    documents(plan);
    SiteFormats.csv(plan);
  }

  private static byte[] documents(Plan plan) {
    return FuzzSeeds.parted(
        List.of(PlanJson.write(plan), CertificateCsv.write(plan.certificate())));
  }

  private static void clip(byte[] json) {
    var area =
        new Area(
            Space.EUCLIDEAN_2,
            GeoJsonPolygons.read("polygons", json, new PolygonValidator()),
            List.of());
    Points drops = FuzzSeeds.drops(Space.EUCLIDEAN_2, 20);
    long inside =
        IntStream.range(0, drops.size())
            .filter(drop -> area.contains(drops.coordinates(), drops.offset(drop)))
            .count();
    FuzzTarget.require(
        Segment.of(drops).clippedTo(area).drops() == inside,
        "clipping keeps the drops of the area");
  }

  private static void clusterFile(byte[] json) throws IOException, ReflectiveOperationException {
    try (var scratch = ScratchDirectory.open()) {
      Files.write(ClusterFile.file(scratch.root()), json);
      ClusterFile clusterFile = ClusterFile.read(scratch.root());
      NullnessCheck.require(clusterFile);
      clusterFile
          .nodes()
          .forEach(node -> FuzzTarget.require(!node.command().isEmpty(), "a node can be run"));
    }
  }
}
