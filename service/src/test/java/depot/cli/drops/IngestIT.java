package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.Run;
import depot.cli.common.Exit;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class IngestIT {
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir private Path root;

  @Test
  void noRowCountsTwiceUnlessThatIsAskedFor() throws IOException {
    try (var cluster = TestCluster.up(root.resolve("cluster"), 1, 1, "--single-copy")) {
      long saved = 0;
      for (int size : List.of(5, 40, 5_000)) {
        List<String> rows = rows(size);
        assertThat(ingest(cluster, "0.csv", rows).exits(0).out()).doesNotContain("before");
        assertThat(ingest(cluster, "renamed.csv", rows).exits(0).out()).contains("sent before");
        List<String> edited = joined(rows(1), rows.subList(1, size));
        for (List<String> changed :
            List.of(
                edited,
                joined(rows, rows(1)),
                joined(rows, rows(100 * size)),
                joined(rows(100 * size), rows).subList(size < 100 ? 99 * size : 0, 101 * size),
                joined(edited, rows(3 * size)),
                rows.subList(1, size - 1),
                rows.stream().sorted().toList())) {
          assertThat(ingest(cluster, "0.csv", changed).exits(Exit.FAILED).err())
              .contains("0.csv repeats rows of a different file", "--label");
        }
        ingest(cluster, "0.csv", rows, "--label=tuesday").exits(0);
        ingest(cluster, "0.csv", rows, "--label=tuesday").exits(0);
        saved += 2L * size;
      }
      List<String> twins = rows(100);
      assertThat(ingest(cluster, "a.csv", twins, write("b.csv", twins)).exits(Exit.FAILED).err())
          .contains("a.csv repeats rows of", "b.csv");
      assertThat(cluster.status().partitions().getFirst().drops()).contains(saved);
    }
  }

  @Test
  void sortedFilesOfTheSameAddressesAreNotTakenForCopies() throws IOException {
    List<String> addresses = rows(5_000).stream().sorted().toList();
    try (var cluster = TestCluster.up(root.resolve("cluster"), 1, 1, "--single-copy")) {
      for (int day = 0; day < 40; day++) {
        List<String> visited = addresses.stream().filter(_ -> random.nextInt(4) == 0).toList();
        assertThat(ingest(cluster, "0.csv", visited).exits(0).out()).doesNotContain("before");
      }
    }
  }

  private Run ingest(TestCluster cluster, String name, List<String> rows, Object... more)
      throws IOException {
    var usual =
        Stream.<Object>of("ingest", "--partition=0", "--url", cluster.url(), write(name, rows));
    return Run.depot(Stream.concat(usual, Stream.of(more)).toArray());
  }

  private Path write(String name, List<String> rows) throws IOException {
    return Files.write(root.resolve(name), joined(List.of("lat,lon"), rows));
  }

  private List<String> rows(int count) {
    return Stream.generate(() ->
            random.nextInt(30, 50)
                + "."
                + random.nextInt(99_999)
                + ",-90."
                + random.nextInt(99_999))
        .limit(count)
        .toList();
  }

  private static List<String> joined(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
