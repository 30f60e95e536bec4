package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.client.LoadClient;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.store.LoadQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadRoutesTest {
  private static final int PARTITIONS = 40;

  @ParameterizedTest
  @CsvSource({"499, 32", "50, 32", "501, 1", "499, 0"})
  void thePagesOfTheListAreSmallWhateverTheSendersAndHoldEveryLoadOnce(int loads, int senders) {
    List<List<Load>> all =
        IntStream.range(0, PARTITIONS).mapToObj(it -> loadsOf(it, loads, senders)).toList();
    var listed = new ArrayList<Load>();

    for (boolean more = true; more; ) {
      int first = listed.isEmpty() ? 0 : listed.getLast().partition();
      String after = listed.isEmpty() ? "" : listed.getLast().id();
      LoadRoutes.Page page =
          LoadRoutes.gather(
              first,
              PARTITIONS,
              partition ->
                  all.get(partition).stream()
                      .filter(load -> partition > first || load.id().compareTo(after) > 0)
                      .limit(LoadQuery.MAX_LOADS_PER_PAGE)
                      .toList());
      assertThat(page.loads().size() * (1 + senders)).isLessThan(25_000);
      listed.addAll(page.loads());
      more = page.more();
      assertThat(!more || LoadClient.mayHaveNextPage(page.loads())).isTrue();
    }

    assertThat(listed).isEqualTo(all.stream().flatMap(List::stream).toList());
  }

  private static List<Load> loadsOf(int partition, int loads, int senders) {
    var rows = new LinkedHashMap<String, Long>();
    IntStream.range(0, senders).forEach(sender -> rows.put("sender-" + sender, 1L));
    return IntStream.range(0, loads)
        .mapToObj(id -> new LoadManifest("load-" + (1000 + id), 99, 1, "0".repeat(64), false))
        .map(manifest -> new Load(partition, manifest, Load.State.OPEN, senders, rows))
        .toList();
  }
}
