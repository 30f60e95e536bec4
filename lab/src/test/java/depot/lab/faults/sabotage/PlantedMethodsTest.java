package depot.lab.faults.sabotage;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.ArchiveTargets;
import depot.cluster.catalog.CatalogState;
import depot.cluster.rpc.JsonCodec;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlantedMethodsTest {
  /// Otherwise [PlantedBug#NO_READ_THROUGH_LOG] would leave the catalog as it is.
  @Test
  void ofTheChainsCommandsOnlyLatestIsAnsweredLocally() {
    var catalog = new CatalogState(Map.of(), _ -> {});

    assertThat(ArchiveTargets.commands())
        .filteredOn(body -> PlantedMethods.isRead(catalog, JsonCodec.encode(Map.of("body", body))))
        .map(body -> new String(body, StandardCharsets.UTF_8))
        .singleElement()
        .asString()
        .contains("latest");
  }
}
