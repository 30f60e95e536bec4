package depot.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.DateSource;
import depot.formats.RowRules.Edition;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Files that release 0.2 misread. `~` is a line break. The columns `kg`, `n`, `day` and `p` are
/// read as the weight, the count, the date and the partition.
class MisreadFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          lat,lon~1,-74.1~1,-74.25~1,-74.5~1,-74.0           @ seems cut off
          lat,lon,kg~1,2,5~1,2,75~1,2,120~1,2,125            @ seems cut off
          lat,lon,kg~1,2,5~1,2,7~1,2,1~1,2,                  @ seems cut off
          lat,lon,n~1,2,5~1,2,75~1,2,12~1,2,1                @ seems cut off
          lat,lon,p~1,2,1~1,2,2~1,2,11~1,2,1                 @ seems cut off
          lat,lon,day~1,2,2026/3/9~1,2,2026/3/1              @ seems cut off
          lat,lon,day~1,2,2092-06-01~                        @ 2092-06-01 is over a year from today
          lat,lon,kg~1,2,100000.0078125~                     @ at most three decimals
          lat,lon,kg~1,2,5000.0078125~                       @ at most three decimals
          x,y,kg~555776,5651833,"1,250"~                     @ thousands separator
          WKT,kg~POINT (10.5 60.5),"1,250"~                  @ thousands separator
          WKT\tn~POINT (8 49)\t12.000~POINT (9 49)\t850~     @ thousands separator
          WKT\tn~POINT (8 49)\t12,000~POINT (9 49)\t850~     @ thousands separator
          WKT,n~POINT (8 49),12.000~POINT (9 49),850~        @ thousands separator
          WKT,kg~POINT (8 49),12.000~POINT (9 49),850~       @ thousands separator
          53.0,5.0~54.0,5.0~                                 @ it has no header
          a;53,0;5,0~b;54,0;5,0~                             @ it has no header
          x,y,n~555776,5651833,"2,000"~                      @ not a whole number
          lat,lon,geom,st_astext~49,8,POINT (12 52),POINT (12 52)~ @ its geometry says
          lat,lon,geom,WKT~49,8,POINT (8 49),POINT (12 52)~  @ its geometry says
          lat,lon,geom~49,8,?~49,8,POINT (12 52)~            @ its geometry says
          X,Y,geom,WKT~8.5,49,POINT (12 52),POINT (12 52)~   @ its geometry says
          x,y,geom~3,4,?~3,4,POINT (1 2)~3,5,POINT (1 3)~    @ also degrees in 'geom'
          geom~SRID=3857;POINT(1e12 0)~                      @ POINT(1e12 0)
          geom~SRID=6933;POINT(25000000 0)~                  @ POINT(25000000 0)
          geom~SRID=24878;POINT(650000 5400000)~             @ 'EPSG:24878' is not one
          {"geometry":{"type":"MultiPoint","coordinates":[[1,2],[3,4]]},"properties":{"n":10}} @ have one count
          {"geometry":{"type":"MultiPoint","coordinates":[[1,2]]},"properties":{"lat":5,"lon":6}} @ its geometry says
          """)
  void whatWasMisreadIsRefused(String text, String complaint) throws IOException {
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(text, false))
        .withMessageContaining(complaint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          lat,lon,kg~1,2,3~\uFEFFlon,lat,kg~2,1,3~
          lat,lon,kg~1,2,3~lon,lat,weight~2,1,3~
          lat,lon,kg,order~1,2,3,4~lat,lon,order,weight~1,2,4,3~
          lat,lon~1,2~X,Y~2,1~
          lat,lon~1,2~drop_lng,drop_lat~2,1~
          WKT,kg,order~POINT (1 2),3,4~WKT,order,kg~POINT (1 2),4,3~
          WKT,kg,order~POINT (1 2),3,4~geometry,order,kg~POINT (1 2),4,3~
          lat,lon~1.12345,2.12345lon,lat~2,1~
          """)
  void aSecondHeaderThatMovesAReadColumnIsNotSetAside(String text) {
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(text, true))
        .withMessageContaining("is a second header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          lat,lon,kg,a~1,2,3,x~\uFEFFLatitude,Longitude,KG,b~1,2,4,x~ @ 7000
          lat,lon~1,-74.1~1,-74.25~1,-74.5~1,-74.09          @ 4000
          lat,lon,kg~1,2,5.5~1,2,75.0~1,2,120.5~1,2,1.5      @ 202500
          lat,lon,day~1,2,24/03/2026 1:05:00 p.m.~           @ 1000
          geom~0104000000010000000101000000000000000000F03F0000000000000040~ @ 1000
          `\36{"type":"Point","coordinates":[1,2]}~\36{"type":"Point","coordinates":[1,2]}~` @ 2000
          lat,lon,day~1,2,2026-03-09~1,2,2026-03-01          @ 2000
          x,y,kg~555776,5651833,1.250~1,2,"1,250.5"~         @ 1251750
          lat|lon|kg~n.a.|n.a.|1~49,5|8,5|1,250~             @ 1250
          lat,lon,kg~1,2,12.300000190734863~1,2,2500.10009765625~ @ 2512400
          """)
  void theirNeighboursHaveTheRightWeight(String text, long thousandths) throws IOException {
    assertThat(read(text, true).weight()).isEqualTo(thousandths);
  }

  @Test
  void aStrayFirstRowDoesNotChooseAnotherGeometry() throws IOException {
    String text = "geom,depot~?,POINT (5 5)~" + "POINT (10 60),POINT (5 5)~".repeat(2);

    assertThat(read(text, true).places()).isEqualTo(Points.of(Space.GEO, 60, 10, 60, 10));
  }

  @Test
  void aStrayDateDoesNotChooseTheOrderOfTheOthers() throws IOException {
    String text = "lat,lon,day~" + "1,2,04/03/2026~".repeat(30) + "1,2,14/03/2026~";

    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(text, true))
        .withMessageContaining("--date-format");
    assertThat(read(text + "1,2,15/03/2026~", false).day(0))
        .isEqualTo(LocalDate.of(2026, 3, 4).toEpochDay());
  }

  @Test
  void anOrderMayBeMonthsAhead() throws IOException {
    LocalDate ahead = LocalDate.now(ZoneOffset.UTC).plusMonths(11);

    assertThat(read("lat,lon,day~1,2," + ahead + "~", false).day(0)).isEqualTo(ahead.toEpochDay());
  }

  @ParameterizedTest
  @CsvSource({"183.45, -176.55", "-220.31, 139.69", "499.69, 139.69", "180.0000001, 180"})
  void webMercatorRepeatsBeyondThe180thMeridian(double panned, double lon) throws IOException {
    String text = "geom~SRID=3857;POINT(%s 0)~".formatted(6_378_137 * Math.toRadians(panned));

    assertThat(read(text, false).places().coordinate(0, 1)).isCloseTo(lon, within(1e-6));
  }

  private Drops read(String text, boolean keepRejects) throws IOException {
    List<String> words = List.of(text.split("~", 2)[0].split("\\W+", -1));
    Function<String, Optional<String>> named = name -> Optional.of(name).filter(words::contains);
    ColumnMapping columns =
        ColumnMapping.parse("", named.apply("p"))
            .withCount(named.apply("n"))
            .withWeight(named.apply("kg"))
            .withDates(DateSource.of(named.apply("day"), Optional.empty(), Optional.empty()));
    Path file = Files.writeString(directory.resolve("drops"), text.replace('~', '\n'));
    var chunks = new ArrayList<Drops>();
    DropFiles.of(List.of(file), columns)
        .read(
            1,
            chunk -> chunks.add(chunk.drops()),
            new ReadOptions(keepRejects, _ -> Edition.CURRENT, () -> false, _ -> {}, (_, _) -> {}));
    return chunks.getFirst();
  }
}
