package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.common.PipeSpool;
import depot.files.DropFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// LD13.
class KeptPipesTest {
  private final List<String> notes = new ArrayList<>();

  @TempDir private Path temporary;

  @Test
  void theSameLinesAreReadInTheOrderOfTheInterruptedRun() throws IOException {
    interrupt("x,y\n1,2\n3,4\n");
    Path copy = spool("");
    try (var packed = new GZIPOutputStream(Files.newOutputStream(copy))) {
      packed.write("x,y\n3,4\n1,2\n".getBytes(UTF_8));
    }

    KeptPipes again = adopt(copy, "monday");

    assertThat(copy).hasContent("x,y\n1,2\n3,4\n");
    again.keep();
    again.forgetAll();
    assertThat(files()).containsExactly(copy);
  }

  @Test
  void otherLinesAreReadAsTheyAreAndTheEarlierCopyIsNamed() throws IOException {
    interrupt("x,y\n1,2\n1,2\n3,4\n");
    Path kept = files().getFirst();
    Path copy = spool("x,y\n3,4\n3,4\n1,2\n");

    KeptPipes refused = adopt(copy, "monday");
    refused.keep();
    refused.forgetOwn();

    assertThat(copy).hasContent("x,y\n3,4\n3,4\n1,2\n");
    assertThat(notes).singleElement().asString().contains(kept.toString());
    assertThat(files()).containsExactlyInAnyOrder(kept, copy);
  }

  @Test
  void aPipeThatFinishesLeavesTheCopyOfOtherLinesUnderItsId() throws IOException {
    interrupt("x,y,region\n1,2,0\n");
    Path east = files().getFirst();
    Path west = spool("x,y,region\n3,4,1\n");

    KeptPipes finished = adopt(west, "monday");
    finished.keep();
    finished.forgetAll();

    assertThat(files()).containsExactlyInAnyOrder(east, west);
  }

  @Test
  void anotherCommandsCopyIsLeftAlone() throws IOException {
    interrupt("x,y\n1,2\n3,4\n");
    Path copy = spool("x,y\n3,4\n1,2\n");

    adopt(copy, "tuesday").forgetAll();

    assertThat(copy).hasContent("x,y\n3,4\n1,2\n");
    assertThat(files()).hasSize(2);
  }

  private void interrupt(String output) throws IOException {
    Path copy = spool(output);
    adopt(copy, "monday").keep();
    Files.delete(copy);
  }

  private Path spool(String output) throws IOException {
    return Files.writeString(
        Files.createTempDirectory(temporary, PipeSpool.DIRECTORY_PREFIX).resolve("pipe"), output);
  }

  private KeptPipes adopt(Path copy, String load) throws IOException {
    var kept = new KeptPipes();
    kept.adoptEarlier(List.of(new DropFile(Path.of("-"), copy)), List.of(load), notes::add);
    return kept;
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(temporary)) {
      return all.filter(Files::isRegularFile).toList();
    }
  }
}
