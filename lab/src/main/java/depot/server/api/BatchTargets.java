package depot.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.DropBinary;
import depot.formats.DropCsv;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.server.http.ProblemException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Fuzzing of what a client sends about partitions.
public final class BatchTargets {
  private BatchTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        batch(
            "csv-batch",
            "text/csv",
            DropCsv::write,
            "\0\uFEFFid,\"Latitude\",lng,note\r\n1,40.7,-74e0,\"a,\"\"b\"\"\n\"\r\n\r\n2, 1 ,+.5,\r\n"),
        batch(
            "json-batch",
            "application/json",
            BatchTargets::json,
            "\0{\"a\":[1,{}],\"drops\":[{\"latitude\":1e1,\"lng\":-2,\"id\":\"\\u00e9\"},[0,0]]}"),
        batch("binary-batch", "", DropBinary::encode),
        batch(
            "weighted-batch",
            "",
            places ->
                DropBinary.encode(
                    Drops.weighted(
                        places,
                        IntStream.range(0, places.size()).mapToDouble(it -> it + 0.5).toArray()))),
        new FuzzTarget(
            "page-cursor",
            ProblemException.class,
            input ->
                DropPages.cursor(FuzzSeeds.space(input), new String(FuzzSeeds.rest(input), UTF_8)),
            () -> FuzzSeeds.texts("\u000040.7,-7.4E-5")));
  }

  private static FuzzTarget batch(
      String name, String type, Function<Points, byte[]> format, String... more) {
    var seeds = new ArrayList<>(FuzzSeeds.texts(more));
    for (Points drops : FuzzSeeds.ofEverySpace()) {
      seeds.add(FuzzSeeds.choosing(drops.space().ordinal(), format.apply(drops)));
    }
    return new FuzzTarget(
        name,
        ProblemException.class,
        input -> parse(FuzzSeeds.space(input), type, FuzzSeeds.rest(input)),
        () -> seeds);
  }

  private static void parse(Space space, String type, byte[] body) {
    for (byte[] bytes : BatchBodyParser.parse(space, "id", type, body).blocks()) {
      var block = DropBinary.open(space, ByteBuffer.wrap(bytes));
      Drops drops = block.drops(0, block.size());
      Segment segment = Segment.of(drops);
      segment.check();
      FuzzTarget.require(segment.drops() == drops.size(), "an accepted batch can be stored");
    }
  }

  private static byte[] json(Points drops) {
    return IntStream.range(0, drops.size())
        .mapToObj(drop -> Arrays.toString(drops.at(drop)))
        .toList()
        .toString()
        .getBytes(UTF_8);
  }
}
