package depot.cli.plans;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Input that is legal, but is probably not what the user meant.
class DoubtfulInputTest {
  private static final String DROPS = "lat,lon\n40.5,-74.5\n34.5,-118.5\n";

  @TempDir private Path root;

  @Test
  void noOutputOverwritesAnInput() throws IOException {
    Path drops = Files.writeString(root.resolve("drops.csv"), DROPS);
    Path out = Files.createDirectory(root.resolve("out"));
    Path sites = Files.writeString(out.resolve("sites.csv"), DROPS);
    Path link = Files.createSymbolicLink(root.resolve("link.csv"), sites);

    for (List<Object> arguments :
        List.<List<Object>>of(
            List.of("plan", sites, "-k=1", "--out", out),
            List.of("plan", link, "-k=1", "--out", out),
            List.of("plan", out, "-k=1", "--out", out),
            List.of("plan", drops, "-k=1", "--fixed", sites, "--out", out),
            List.of("plan", drops, "-k=1", "--sites=" + sites, "--out", out),
            List.of("score", sites, drops, "--out", out),
            List.of("score", out, drops, "--out", out),
            List.of("score", sites, drops, "--rejects", sites))) {
      CommandRun.depot(arguments.toArray()).complains("it is an input");
      assertThat(sites).hasContent(DROPS);
    }
    CommandRun.depot("plan", drops, "-k=1", "--seconds=0", "--out", root).exits(0);
    CommandRun.depot("plan", drops, "-k=1", "--seconds=0", "--out", root).exits(0);
  }

  @Test
  void columnsXAndYThatLookLikeDegreesAreRefusedUnlessTheyBeginAtTheOrigin() throws IOException {
    String degrees = "X,Y\n-74.01,40.71\n-118.24,34.05\n";
    plan(degrees).complains("look like degrees", "--columns lon=x,lat=y");
    plan(degrees + "-74.5,40.5\n".repeat(9) + "0,0\n").complains("look like degrees");
    String scattered = "0.5,1.5\n1.5,0.5\n0.1,0.2\n";
    String lagos = "3.38,6.52\n";
    for (String strays :
        List.of("0.5,1.5\n", "0,0\n".repeat(9), scattered, lagos + "0.001,0.001\n".repeat(9))) {
      plan(degrees + strays).complains("look like degrees");
    }
    assertThat(warnings("x,y\n" + scattered)).contains("look like degrees");
    assertThat(warnings("x,y\n" + scattered + "7.5,1.5\n20.5,30\n")).contains("look like degrees");
    assertThat(warnings(degrees, "--columns=lon=x,lat=y")).isEmpty();
    assertThat(warnings(degrees, "--columns=x=X,y=Y")).isEmpty();
    assertThat(warnings("x,y\n583960.5,4507523.5\n1.5,2.5\n")).isEmpty();
    assertThat(warnings("x,y\n0.25,0.5\n0.75,0.5\n")).isEmpty();
  }

  /// As when two exports are joined, or a title lists the columns.
  @Test
  void aSecondHeaderInAnotherOrderIsNotSetAside() throws IOException {
    String rejects = "--rejects=" + root.resolve("bad.csv");
    String rows = "a,10,20\n".repeat(100);
    plan("id,lat,lon\n" + rows + "id,Longitude,Latitude\n" + rows, rejects)
        .complains("drops.csv:102", "another order");
    plan("Columns: id, lat, lon\nid,lon,lat\n" + rows, rejects)
        .complains("drops.csv:2", "another order");
    assertThat(plan("id,lat,lon\n" + rows + "id,lat,lon\n" + rows, rejects).exits(0).out())
        .contains("Set 1 bad row", "200 drops");
  }

  @Test
  void aQuotedFieldThatSwallowsRowsIsReported() throws IOException {
    String swallowed = "lat,lon,note\n1,2,a\n3,4,\"Rose Cottage\n%s5,6,pipe 12\"\n";
    plan(swallowed.formatted("7,8,parcel\n".repeat(889)))
        .complains("drops.csv:3: a quoted field runs on to line 893", "891 lines count as one row");
    plan(swallowed.formatted("")).complains("2 lines count as one row");
    assertThat(warnings("lat,lon,note\n1,2,\"" + "words\n".repeat(10) + "\"\n"))
        .contains("11 lines count as one row");
    assertThat(warnings("lat,lon,note\n1,2,\"Flat 2,\n10 High St\nLeeds\"\n3,4,b\n")).isEmpty();
  }

  private String warnings(String csv, String... more) throws IOException {
    List<String> lines = plan(csv, more).exits(0).err().lines().toList();
    return String.join("\n", lines.stream().filter(line -> line.startsWith("warning")).toList());
  }

  private CommandRun plan(String csv, String... more) throws IOException {
    Path file = Files.writeString(root.resolve("drops.csv"), csv);
    var arguments =
        new ArrayList<Object>(
            List.of("plan", file, "-k=1", "--seconds=0", "--out", root.resolve("plan")));
    arguments.addAll(List.of(more));
    return CommandRun.depot(arguments.toArray());
  }
}
