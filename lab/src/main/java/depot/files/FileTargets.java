package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.CsvBlockReader;
import depot.formats.ParsedRows;
import depot.formats.RowRules;
import depot.formats.Wkb;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.ScratchDirectory;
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
      "id,north,lon,lat,region\r\n\"a\nb\",1,2.25,3,0\n,91,2,x,7\n\n1,2\n,1e1,-2.50,3,1.0\n";
  private static final List<ColumnMapping> COLUMNS =
      List.of(
          ColumnMapping.DEFAULT, ColumnMapping.parse("lat=north,lon=lon", Optional.of("region")));

  private static final byte[] BUFFER = new byte[CsvBlockReader.BLOCK_BYTES];

  private FileTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "csv-file",
            BadInputException.class,
            input -> read(FuzzSeeds.choice(input, COLUMNS), FuzzSeeds.rest(input)),
            () -> FuzzSeeds.texts("\0" + CSV, "\1" + CSV)),
        new FuzzTarget(
            "gzip-file",
            BadInputException.class,
            input -> read(ColumnMapping.DEFAULT, input),
            () -> List.of(gzip(CSV), FuzzSeeds.join(gzip("lat,lon\n1,2\n"), gzip("3,4\n")))),
        new FuzzTarget(
            "wkb",
            BadInputException.class,
            input -> Wkb.parse(input),
            () ->
                List.of(
                    HexFormat.of().parseHex("01010000a0e6100000" + "000000000000f03f".repeat(3)))),
        new FuzzTarget(
            "parquet-file",
            BadInputException.class,
            input -> read(ColumnMapping.DEFAULT, input),
            FileTargets::fixtures));
  }

  /// On the caller's thread, so that what it allocates is seen.
  private static void read(ColumnMapping columns, byte[] bytes) throws IOException {
    try (var scratch = ScratchDirectory.open()) {
      DropFile file = DropFile.of(scratch.write("drops", bytes));
      try (ChunkReader feed =
          ChunkReader.open(
              file,
              new ChunkReader.Options(
                  columns,
                  new RowRules(true, RowRules.Edition.CURRENT, () -> false, EpsgCatalog.INSTANCE),
                  _ -> {},
                  true))) {
        for (var piece = feed.next(BUFFER); piece.isPresent(); piece = feed.next(BUFFER)) {
          ParsedRows table = piece.get().parse().get();
          FuzzTarget.require(
              table.drops().places().firstError().isEmpty(),
              "every drop that is read is of its space");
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
