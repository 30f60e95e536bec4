package depot.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.QuestionJson;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.spatial.Area;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;

/// Small real values, for seeds.
public final class FuzzSeeds {
  private static final int MAX_PARTS = 12;

  private FuzzSeeds() {}

  /// Of four decimals, which segments and binary batches pack narrowly, and with some repeats.
  public static Points drops(Space space, int count) {
    var random = new SplittableRandom(count);
    var coordinates = new double[count * space.axes()];
    for (int i = 0; i < coordinates.length; i++) {
      boolean repeat = i / space.axes() % 5 == 4;
      coordinates[i] = repeat ? coordinates[i - space.axes()] : random.nextInt(-3_000, 9_000) / 1e4;
    }
    return new Points(space, coordinates);
  }

  /// Near the limits of what a space allows.
  public static Points extremes(Space space) {
    var coordinates = new double[3 * space.axes()];
    for (int axis = 0; axis < space.axes(); axis++) {
      coordinates[axis] = -space.limit(axis);
      coordinates[space.axes() + axis] = Space.MIN_MAGNITUDE;
      coordinates[2 * space.axes() + axis] = Math.PI;
    }
    return new Points(space, coordinates);
  }

  public static List<Points> ofEverySpace() {
    return Arrays.stream(Space.values())
        .flatMap(space -> Stream.of(drops(space, 6), extremes(space)))
        .toList();
  }

  /// An area that contains some of the [#drops].
  public static Area area(Space space) {
    var within = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 2, 0, 0, 2, 0, 0)));
    var exclude = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 0.5, 0, 0, 0.5, 0, 0)));
    return new Area(space, List.of(within), List.of(exclude));
  }

  public static PartitionSnapshot holding(Space space) {
    return PartitionSnapshot.of(
        3, 2, List.of(Segment.of(drops(space, 200)), Segment.of(extremes(space))));
  }

  public static List<String> questions() {
    return """
    {"k":2,"seconds":0,"name":"nightly","sites":"drops","threads":1}
    {"k":1,"seconds":0,"factor":1.5,"epsilon":0.5,"allowPartial":true,"fresh":true,"oneRound":true}
    {"k":1,"seconds":0,"space":"geo","fixed":[[0,0]],"sites":[[0.5,0.5],[0.1,0.8]],"only":[0]}
    {"k":1,"seconds":0,"space":"geo","sites":{"base64":"AAAAAAAA8D8AAAAAAAAAAA=="}}
    {"radius":"50km","seconds":0,"space":"geo","exclude":{"type":"Polygon","coordinates":[[[0,0],[1,0],[0,0.5],[0,0]]]}}
    {"score":[[0.2,0.1]],"space":"geo","within":{"type":"Polygon","coordinates":[[[0,0],[2,0],[0,2],[0,0]]]}}
    """
        .lines()
        .toList();
  }

  /// The planner's answers to [#questions], on the sphere.
  public static List<Plan> plans() {
    var holding = PartitionSnapshot.of(0, 1, List.of(Segment.of(drops(Space.GEO, 12))));
    var plans = new ArrayList<Plan>();
    try (var pool = new ForkJoinPool(1)) {
      var drops = new LocalDropSource(Space.GEO, List.of(holding), pool);
      for (String question : questions()) {
        PlanOutcome outcome =
            new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
                .answer(
                    QuestionJson.read(question.getBytes(UTF_8)),
                    Deadline.after(0, System::nanoTime),
                    null,
                    _ -> {});
        plans.add(((PlanOutcome.Issued) outcome).plan());
      }
    }
    return plans;
  }

  public static List<byte[]> texts(String... texts) {
    return Arrays.stream(texts).map(text -> text.getBytes(UTF_8)).toList();
  }

  public static byte[] join(byte[] head, byte[] tail) {
    return ByteBuffer.allocate(head.length + tail.length).put(head).put(tail).array();
  }

  /// An input whose first byte makes a [#choice].
  public static byte[] choosing(int choice, byte[] rest) {
    return join(new byte[] {(byte) choice}, rest);
  }

  public static <T> T choice(byte[] input, List<T> choices) {
    return choices.get(input.length == 0 ? 0 : Byte.toUnsignedInt(input[0]) % choices.size());
  }

  public static Space space(byte[] input) {
    return choice(input, List.of(Space.values()));
  }

  /// What follows the [#choice].
  public static byte[] rest(byte[] input) {
    return Arrays.copyOfRange(input, Math.min(1, input.length), input.length);
  }

  /// Several texts in one input are separated by zero bytes.
  public static List<byte[]> parts(byte[] input) {
    return Arrays.stream(new String(input, ISO_8859_1).split("\0", MAX_PARTS))
        .map(part -> part.getBytes(ISO_8859_1))
        .toList();
  }

  public static byte[] parted(List<byte[]> parts) {
    return parts.stream().reduce((head, tail) -> join(head, choosing(0, tail))).orElseThrow();
  }
}
