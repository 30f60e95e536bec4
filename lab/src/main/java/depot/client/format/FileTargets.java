package depot.client.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Scratch;
import depot.lab.fuzz.Target;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;

/// Files of drops, read as the commands read them.
public final class FileTargets {
  private static final String CSV =
      "id,north,lon,lat,region\r\n\"a\nb\",1,2.25,3,0\n,91,2,x,7\n\n1,2\n,1e1,-2.50,3,1.0";
  private static final List<Columns> COLUMNS =
      List.of(Columns.USUAL, Columns.parse("lat=north,lon=lon", Optional.of("region")));

  private static final byte[] BUFFER = new byte[BlockReader.BLOCK_BYTES];

  private FileTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "csv-file",
            BadInputException.class,
            input -> read(Samples.choice(input, COLUMNS), Samples.rest(input)),
            () -> Samples.texts("\0" + CSV, "\1" + CSV)),
        new Target(
            "gzip-file",
            BadInputException.class,
            input -> read(Columns.USUAL, input),
            () -> List.of(gzip(CSV), Samples.join(gzip("lat,lon\n1,2\n"), gzip("3,4\n")))),
        new Target(
            "wkb",
            BadInputException.class,
            input -> Wkb.ordinate(input, 2),
            () ->
                List.of(
                    HexFormat.of().parseHex("01010000a0e6100000" + "000000000000f03f".repeat(3)))),
        new Target(
            "parquet-file",
            BadInputException.class,
            input -> read(Columns.USUAL, input),
            FileTargets::fixtures));
  }

  /// On the caller's thread, so that what it allocates is seen.
  private static void read(Columns columns, byte[] bytes) throws IOException {
    try (var scratch = Scratch.open()) {
      DropFile file = DropFile.of(scratch.write("drops", bytes));
      try (Feed feed = Feed.open(file, new Feed.Manner(columns, true, _ -> {}))) {
        for (var piece = feed.next(BUFFER); piece.isPresent(); piece = feed.next(BUFFER)) {
          Table table = piece.get().parse().get();
          for (Points drops : table.byPartition(table.drops(), 0).values()) {
            Target.require(drops.objection().isEmpty(), "every drop that is read is of its space");
          }
        }
      } catch (IOException e) {
        throw BadInputException.unreadable("drops", e);
      }
    }
  }

  private static List<byte[]> fixtures() throws IOException {
    Path directory =
        Path.of(System.getProperty("depot.root", ""), "service/src/test/resources/parquet");
    var seeds = new ArrayList<byte[]>();
    for (String name :
        List.of(
            "duckdb-uncompressed",
            "duckdb-snappy",
            "duckdb-zstd",
            "duckdb-gzip",
            "duckdb-geometry",
            "geometry-type",
            "arrow-groups",
            "arrow-indexed",
            "decimal-and-text",
            "dirty",
            "geo-native",
            "geo-dirty")) {
      seeds.add(Files.readAllBytes(directory.resolve(name + ".parquet")));
    }
    return seeds;
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
