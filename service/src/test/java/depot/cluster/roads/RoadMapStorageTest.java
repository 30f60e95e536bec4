package depot.cluster.roads;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FormatSamples;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.rpc.JsonCodec;
import depot.formats.RoadMapListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoadMapStorageTest {
  @TempDir private Path directory;
  private final RoadMapTable table = new RoadMapTable();

  @Test
  void aNameMovesToTheNewerMapAndTheOlderOneStays() {
    assertThat(apply(RoadMapTable.Command.READ).maps()).isEmpty();
    assertThat(table.save()).isEmpty();
    var _ = add("a", "us");
    var _ = add("a", "old");
    RoadMapTable.State moved = add("b", "us");

    assertThat(moved.maps())
        .extracting(RoadMapListing::names)
        .containsExactly(List.of("old"), List.of("us"));
    byte[] saved = table.save();
    assertThat(apply(new RoadMapTable.Command(Optional.empty(), Optional.of("a"))).maps())
        .hasSize(1);
    table.restore(saved);
    assertThat(add("b", "us")).isEqualTo(moved);
  }

  @Test
  void aMapBeyondTheLimitTakesNoName() {
    for (int map = 0; map < RoadMapTable.MAX_ENTRIES; map++) {
      var _ = add("map" + map, "us");
    }
    RoadMapTable.State full = apply(RoadMapTable.Command.READ);

    assertThat(add("another", "us")).isEqualTo(full);
  }

  @Test
  void aBlockGoesOnlyIfItIsDamagedOrHasNotBeenWantedSince() throws IOException {
    var clock = new AtomicLong();
    var files = new BlockFiles(directory, () -> true, clock::get);
    String renewed = files.put(new byte[] {1});
    String unwanted = files.put(new byte[] {2});
    clock.set(10);
    assertThat(files.renew(renewed)).isTrue();
    files.deleteIfUnwantedSince(renewed, 5);
    files.deleteIfUnwantedSince(unwanted, 5);
    new BlockFiles(directory, () -> true, clock::get).deleteIfUnwantedSince(renewed, 5);
    assertThat(files.ids()).containsExactly(renewed);

    Files.write(directory.resolve(renewed), new byte[] {3});
    assertThat(files.read(renewed)).isEmpty();
    assertThat(files.renew(renewed)).isFalse();
  }

  @Test
  void theFormatsAreAsSampled() throws IOException {
    FormatSamples.checkCodec("roads entry", RoadMapTable.Command.class);
    FormatSamples.checkCodec("roads checkpoint", RoadMapTable.State.class);
    FormatSamples.checkCodec("roads manifest", MapManifest.class);
  }

  @Test
  void aChangeOfAListThatHasChangedSinceIsIgnored() {
    RoadMapTable.State seen = add("a", "us");
    var again =
        new RoadMapTable.Command(
            Optional.of(seen.maps().getFirst()), Optional.empty(), seen.changes());
    var lateRemoval = new RoadMapTable.Command(Optional.empty(), Optional.of("a"), seen.changes());

    assertThat(apply(again).maps()).isEqualTo(seen.maps());
    assertThat(apply(lateRemoval).maps()).isEqualTo(seen.maps());
    assertThat(table.validate(JsonCodec.encode(again))).isEqualTo(FormatLevels.RELEASE_0_3);
  }

  private RoadMapTable.State add(String hash, String name) {
    return apply(
        new RoadMapTable.Command(
            Optional.of(new RoadMapListing(hash, List.of(name), 1, 1, "", "m")), Optional.empty()));
  }

  private RoadMapTable.State apply(RoadMapTable.Command command) {
    return JsonCodec.decode(
        table.apply(JsonCodec.encode(command), LeaderTime.NONE), RoadMapTable.State.class);
  }
}
