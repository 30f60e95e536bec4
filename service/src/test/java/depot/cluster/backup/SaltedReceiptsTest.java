package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.PartitionStore;
import depot.store.RemovalResult;
import depot.store.Salt;
import depot.store.SaveResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Receipts with salts, beside older ones and across two histories.
class SaltedReceiptsTest {
  private SplittableRandom salts = new SplittableRandom(1);
  private boolean salted = true;
  private LocalPartitions cluster;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void digestsDependOnNoRowAndNoPolygon() throws Exception {
    List<Long> first = digestsOfAHistoryAt(1);
    loseEverything();
    salts = new SplittableRandom(1);
    assertThat(digestsOfAHistoryAt(5)).isEqualTo(first);

    loseEverything();
    assertThat(digestsOfAHistoryAt(1)).doesNotContainAnyElementsOf(first);
  }

  private List<Long> digestsOfAHistoryAt(int x) throws Exception {
    save("a", x);
    save("b", x + 1);
    retract("a", x);
    erase("takes one", x + 1);
    erase("takes none", x + 2);
    return List.of(1L, 2L, 3L, 4L, 5L).stream()
        .map(version -> partition().digestAt(version).orElseThrow())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeIsKnownAgainUnderAnotherSaltAndAfterARestore(boolean firstSalted) throws Exception {
    salted = firstSalted;
    save("a", 1);
    save("b", 2);
    save("c", 3);
    retract("a", 1);
    erase("e", 2);
    cluster.restore(cluster.take(4).id());
    salted = true;

    assertThat(save("c", 3)).isEqualTo(new SaveResult.Saved(3, 1));
    assertThat(save("c", 4)).isEqualTo(new SaveResult.Conflict(3, 1));
    assertThat(retract("a", 1)).isEqualTo(new RemovalResult.Removed(4, 1, true));
    assertThat(retract("c", 4)).isEqualTo(new RemovalResult.Conflict(3));
    assertThat(erase("e", 2)).isEqualTo(new RemovalResult.Removed(5, 1, true));
    assertThat(erase("e", 3)).isEqualTo(new RemovalResult.Conflict(5));
    assertThat(retract("c", 3)).isEqualTo(new RemovalResult.Removed(6, 1, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalReachesABackupWhoseChangesWereAllSentAgain(boolean firstSalted) throws Exception {
    salted = firstSalted;
    save("a", 1);
    save("b", 2);
    retract("b", 2);
    erase("old", 7);
    save("c", 3);
    long backup = cluster.take(4).id();
    loseEverything();
    salted = true;
    save("a", 1);
    save("b", 2);
    retract("b", 2);
    erase("old", 7);
    save("c", 3);
    erase("new", 1);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).containsExactly(3.0);
  }

  @Test
  void butNotOneWithOtherRowsUnderTheSameId() throws Exception {
    save("a", 1);
    long backup = cluster.take(4).id();
    loseEverything();
    save("a", 2);
    erase("e", 2);

    assertThatThrownBy(cluster::storeRemovals).hasMessageContaining("this cluster lacks");
    assertThat(cluster.dropsOfBackup(backup)).containsExactly(1.0);
  }

  @Test
  void anOlderBackupKeepsItsDropsThroughEmptyErasuresOfOneArea() throws Exception {
    partition().purges().recordRemovedPlaces();
    save("a", 1);
    long older = cluster.take(4).id();
    save("b", 2);
    cluster.take(4);
    erase("monday", 7);
    erase("tuesday", 7);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(older)).containsExactly(1.0);
    cluster.restore(older);
    save("returned", 7);
    erase("monday", 7);
    assertThat(cluster.drops()).containsExactly(1.0, 7.0);
  }

  private void loseEverything() throws IOException {
    cluster.close();
    cluster.add();
  }

  private SaveResult save(String id, int x) throws Exception {
    return apply(() -> partition().save(part(id, x), Optional.empty(), dropAt(x)));
  }

  private RemovalResult retract(String id, int x) throws Exception {
    return apply(() ->
        partition()
            .removals()
            .retract(part(id, x), Optional.empty(), dropAt(x), false, EntryRules.ORDERED));
  }

  private RemovalResult erase(String id, int x) throws Exception {
    List<Polygon> around = List.of(Polygon.rectangle(x - 0.5, 0, x + 0.5, 2));
    return apply(() -> partition().removals().erase(idOf(id), around, false, EntryRules.ORDERED));
  }

  private <R> R apply(PartitionStore.Change<R> change) throws Exception {
    return salted
        ? partition().withSalt(new Salt(salts.nextLong(), new Digest(salts.nextLong(), 1)), change)
        : change.make();
  }

  private static BatchPart part(String id, int x) {
    return new BatchPart(new BatchKey(idOf(id), idOf("a drop at " + x)), 0, 1);
  }

  private static Digest idOf(String text) {
    return LocalPartitions.part(text).batch().id();
  }

  private static Drops dropAt(int x) {
    return Drops.of(Points.of(Space.EUCLIDEAN_2, x, 1));
  }

  private PartitionStore partition() {
    return cluster.partitions.getFirst();
  }
}
