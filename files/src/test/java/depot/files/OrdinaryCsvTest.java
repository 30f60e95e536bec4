package depot.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.DropCsv;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Files as people, spreadsheets, GIS tools and databases save them. `~` is a line break.
class OrdinaryCsvTest {
  private static final Points PAIR = Points.of(Space.GEO, 60, 10, 60.5, 11);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lat,lon~60,10~60.5,11",
        "lat,lon~60N,10 E~n60.5,11.0e~",
        "lat;lon~N 60;10E~60,5 N;11E~",
        "lat,lon~60,10~   ~60.5,11~\t~",
        "lat,lon,n~,,~60,10,a~\"\",\"\",\"\"~60.5,11,b~,,~,,",
        "lat;lon~60;10~;~60,5;11~;;;~",
        "Deliveries in May~lat,lon~60,10~60.5,11~",
        "\"Report 5, north\",,~Made 2027-01-04,,~,,~~lat,lon,n~60,10,a~60.5,11,b~",
        "# 12\" pipes~\"unclosed~lat\tlon~60\t10~60.5\t11~",
        "sep=,~lat,lon~60,10~60.5,11~",
        "\uFEFFsep=;\r~lat;lon\r~60;10\r~60,5;11\r~",
        "\"sep=^\"~lat^lon~60^10~60.5^11~",
        "stop,WKT~a,POINT (10 60)~b,point(11 60.5)~",
        "WKT;lat;lon~MULTIPOINT ((10 60));60;10~MULTIPOINT ((11 60.5));60.5;11~",
        "WKT\tstop~POINT (10 60)\t~POINT (11 60.5)\tb~",
        "x,y,WKT~,,POINT (10 60)~,,POINT (11 60.5)~",
        "Stops~stop,where~a,POINT (10 60)~b,POINT (11 60.5)",
        "WKT;n~POINT Z (10 60 5);a~POINT ZM (11 60.5 5 1);b~",
        "WKT,n~\"MULTIPOINT ((10 60))\",a~MULTIPOINT (11 60.5),b~",
        "geom~SRID=4326;POINT(10 60)~SRID=4258;POINT(11 60.5)~",
        "geom~0101000020E610000000000000000024400000000000004E40~\\x000000000140260000000000004"
            + "04e400000000000~",
        ".geo~\"{\"\"type\"\":\"\"Point\"\",\"\"coordinates\"\":[10,60]}\"~POINT (11 60.5)~",
        "geometry~\"c(10, 60)\"~\"c(11, 60.5)\"~",
        "X,Y,WKT~10,60,POINT (10 60)~11,60.5,POINT (11 60.5)~",
        "lat,lon,WKT~60,10,POINT (10.0004 60.0004)~60.5,11,~",
        "lat,lon,depot_point~60,10,POINT (1 2)~60.5,11,POINT (1 2)~"
      })
  void theseAreTheSameTwoDrops(String csv) throws IOException {
    assertThat(read(csv, ColumnMapping.DEFAULT)).isEqualTo(PAIR);
  }

  @Test
  void southAndWestAreNegative() throws IOException {
    Path file = Files.writeString(directory.resolve("0.csv"), "lon,lat\n3.25° W,S12.5\n");
    var read = new ArrayList<Points>();

    DropFiles.of(List.of(file)).read(1, chunk -> read.add(chunk.drops().places()), _ -> {});

    assertThat(read).first().isEqualTo(Points.of(Space.GEO, -12.5, -3.25));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          Title~~lat,lon~60,10~91,10~                       @ drops.csv:5: lat '91'
          Title~Breite,Laenge~60,10~                        @ drops.csv:2: the header 'Breite,Laenge'
          60,10~61,10~lat,lon~62,10~                        @ :1: '60,10' reads as a row
          a,POINT (10 60)~b,POINT (11 60)~                  @ its first line is a row
          a,b~POINT (10 60),POINT (11 60)~                  @ 'a' and 'b' both hold geometries
          n,at~a,"(60.1, 10.2)"~                            @ does not say which is the latitude
          WKT~POINT (10 60)~"LINESTRING (0 0, 1 1)"~        @ :3: the geometry is a linestring
          lat,lon~-60S,10E~                                 @ lat '-60S'
          lat,lon~N60S,10E~                                 @ lat 'N60S'
          lat,lon~91S,10E~                                  @ lat '91S'
          x,y~600N,1000E~                                   @ x '600N'
          n,lat,lon~"TV 55\\" box",60,10~                    @ a backslash does not escape a quote
          WKT~POINT (10 60)~POINT EMPTY~                    @ :3: the geometry is empty
          WKT~POINT (10 60)~POINT (11 6                     @ :3: the geometry is malformed
          WKT~POINT (555776 6651832)~                       @ --columns x=NAME.x,y=NAME.y
          WKT~SRID=4807;POINT (0.1 54)~                     @ 'EPSG:4807' is not one that depot can convert
          lat,lon,WKT~60,10,POINT (10 60)~60,10,POINT (10.01 60)~ @ :3: its columns say 60.0,10.0 but its geometry says 60.0,10.01
          x,y,WKT~500000,6000000,POINT (500900 6000000)~    @ its columns say
          X,Y,WKT~10.5,60,POINT (10.5 60)~11.5,61,POINT (11.5 60)~ @ :3: its columns say 61.0,11.5
          x,y,WKT~3,4,POINT (10 60)~3,5,POINT (11 60.5)~    @ --columns x=x,y=y, or the geometry with --columns lon=WKT.x,lat=WKT.y
          geom;x;y~POINT (10 60);555776,5;6651832~          @ --columns lon=geom.x,lat=geom.y
          from_lat,from_lng,depot~60,10,POINT (5 5)~        @ also places in 'depot'
          WKT,n~POINT (10 60),"Big~POINT (11 60),5"~        @ stray quote
          lat,lon,a,b~1,1,x,"Big~2,2,x~pipe 5"~             @ stray quote
          a,lat,lon,b~x,1,1,"Big~2,2~pipe 5"~               @ stray quote
          lat,lon~40.7128,-74.0060~34.0522,-118.24          @ seems cut off
          lat,lon~40.71,-74.006~40.7,-73.99~34.0522,-11     @ seems cut off
          lat,lon~40,-74~34,-1                              @ seems cut off
          lat,lon~40,-74~34,-118.                           @ seems cut off
          lat,lon~40.7128,-7                                @ seems cut off
          """)
  void whatCouldBeMisreadIsRefusedWithItsCause(String csv, String complaint) {
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(csv, ColumnMapping.DEFAULT))
        .withMessageContaining(complaint);
  }

  @Test
  void aTypographicMinusAndAnEmptyPartAreRead() throws IOException {
    assertThat(read("lat;lon~\u221233,9;\u221270~", ColumnMapping.DEFAULT))
        .isEqualTo(Points.of(Space.GEO, -33.9, -70));
    assertThat(read("name,WKT~", ColumnMapping.DEFAULT)).isEqualTo(Points.of(Space.GEO));
  }

  @Test
  void oneShortNumberAmongManyDoesNotHideACut() {
    String rows = "lat,lon~40,-74.5~" + "40,-74.123456~".repeat(50);

    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(rows + "40,-74.1", ColumnMapping.DEFAULT))
        .withMessageContaining("seems cut off");
  }

  @Test
  void theUserChoosesAmongGeometriesColumnsAndOrders() throws IOException {
    String csv = "lat,lon,WKT,at~1,2,POINT (10 60),\"(60, 10)\"~3,4,POINT (11 60.5),\"60.5, 11\"~";

    assertThat(read(csv, axes("lon=WKT.x,lat=WKT.y"))).isEqualTo(PAIR);
    assertThat(read(csv, axes("lat=at.x,lon=at.y"))).isEqualTo(PAIR);
    assertThat(read(csv, axes("lat=lat,lon=lon"))).isEqualTo(Points.of(Space.GEO, 1, 2, 3, 4));
    assertThat(read("g~POINT Z (1 2 3)~", axes("x=g.x,y=g.y,z=g.z")))
        .isEqualTo(Points.of(Space.EUCLIDEAN_3, 1, 2, 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          lat,lon,n~60.5,10,"82,872"~        @ 82872
          n,lat,lon~"1,082,872.00",60,10~    @ 1082872
          lat,lon,n~60.5,10,"1,23,456"~      @ 123456
          lat,lon,n~60.5,10,12.000~          @ 12
          n;lat;lon~12.000;60;10~1;60,5;10~  @ 12001
          lat;lon;n~60,5;10;12,0~            @ 12
          lat;lon;n~60,5;10;12 345~          @ 12345
          lat;lon;n~60.5;10;12'345~          @ 12345
          lat|lon|n~60.5|10|1,500~           @ 1500
          lat;lon;n~60,5;10;1,500~           @ -1
          lat;lon;n~60.5;10;1,500~           @ -1
          lat;lon;n~60.5;10;12.000~          @ -1
          lat,lon,n~"60,5",10,"1,500"~       @ -1
          lat,lon,n~60.5,10,"0,750"~         @ -1
          lat,lon,n~60.5,10,"1,50"~          @ -1
          lat,lon,n~60.5,10,1.500~           @ -1
          """)
  void aCountInThousandsIsReadWhereItsMarkCannotBeADecimalOne(String csv, int drops)
      throws IOException {
    ColumnMapping counted = ColumnMapping.DEFAULT.withCount(Optional.of("n"));

    if (drops >= 0) {
      assertThat(read(csv, counted).size()).isEqualTo(drops);
    } else {
      assertThatExceptionOfType(BadInputException.class)
          .isThrownBy(() -> read(csv, counted))
          .withMessageContaining("is not a whole number");
    }
  }

  /// A contradiction is only an objection, so that a batch that is saved keeps its answer.
  @Test
  void aBatchIsReadInItsClustersSpace() {
    byte[] plane = "x,y,WKT\n1,2,POINT (1 2)\n".getBytes(ISO_8859_1);
    byte[] stale = "lat,lon,WKT\n1,2,POINT (9 9)\n".getBytes(ISO_8859_1);
    var read = new ArrayList<Points>();

    assertThat(
            DropCsv.read(
                "batch",
                plane,
                Space.EUCLIDEAN_2,
                ColumnMapping.DEFAULT,
                drops -> read.add(drops.places())))
        .isEmpty();
    assertThat(
            DropCsv.read(
                "batch",
                stale,
                Space.GEO,
                ColumnMapping.DEFAULT,
                drops -> read.add(drops.places())))
        .isPresent();
    assertThat(read)
        .containsExactly(Points.of(Space.EUCLIDEAN_2, 1, 2), Points.of(Space.GEO, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"X,Y", "Y,X"})
  void columnsInDegreesMayAgreeWithTheGeometryInEitherOrder(String names) throws IOException {
    assertThat(read(names + ",WKT~11,60.5,POINT (11 60.5)~", ColumnMapping.DEFAULT))
        .isEqualTo(Points.of(Space.GEO, 60.5, 11));
  }

  @Test
  void filesOfOtherKindsAreNamed() throws IOException {
    assertNamed("\0\0'\n\0\0", "a shapefile", "ogr2ogr");
    assertNamed("SQLite format 3\0" + "\0".repeat(52) + "GPKG", "a GeoPackage", "ogr2ogr");
    assertNamed("\u00d0\u00cf\21\u00e0", "a workbook", "as CSV");
    assertNamed("PK\3\4" + "\0".repeat(26) + "stops.shp", "a zip archive", "unpack");
    assertNamed("<?xml version=\"1.0\"?><kml>", "KML", "ogr2ogr");
  }

  @Test
  void textUnderTheNameOfAWorkbookIsRead() throws IOException {
    Path file = Files.writeString(directory.resolve("export.xls"), "lat\tlon\n1\t2\n", UTF_16);

    assertThat(DropFiles.of(List.of(file)).read(1, _ -> {}, _ -> {})).isEqualTo(Space.GEO);
  }

  private void assertNamed(String bytes, String... phrases) throws IOException {
    Path file = Files.writeString(directory.resolve("places"), bytes, ISO_8859_1);
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> DropFiles.of(List.of(file)).read(1, _ -> {}, _ -> {}))
        .withMessageContainingAll(phrases);
  }

  private static ColumnMapping axes(String columns) {
    return ColumnMapping.parse(columns, Optional.empty());
  }

  private Points read(String csv, ColumnMapping columns) throws IOException {
    Path file = Files.writeString(directory.resolve("drops.csv"), csv.replace('~', '\n'));
    var chunks = new ArrayList<Points>();
    Space space =
        DropFiles.of(List.of(file), columns)
            .read(
                1, chunk -> chunk.drops().singly().forEach(it -> chunks.add(it.places())), _ -> {});
    return chunks.stream().reduce(Points.of(space), Points::concat);
  }
}
