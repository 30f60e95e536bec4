package depot.cluster.partition;

import static depot.cluster.catalog.CurrentRevision.atCurrentRevision;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlannedCuts;
import depot.cluster.archive.RecordAdministration;
import depot.cluster.archive.RecordCheck;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Member;
import depot.cluster.jobs.PlanJobRunner;
import depot.cluster.jobs.PlanJobServer;
import depot.cluster.jobs.RequestState;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.AggregationTree;
import depot.cut.Cut;
import depot.formats.PlanJson;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.planner.DraftHandover;
import depot.query.CountQuery;
import depot.search.Deadline;
import depot.shard.ShardTree;
import depot.store.Digest;
import depot.store.LoadBatch;
import depot.store.OffsetSpan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Real stores, planners and a plan chain. Partition 0 splits, and partition 1 has one drop.
@Timeout(120)
class ShardedCutsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /// For a pin that can never be final.
  private static final Duration IN_VAIN = Duration.ofMillis(500);

  private static final Question QUESTION = Question.of(3, 0).withFresh(true);
  private static final ShardId ROOT = ShardId.root(0);
  private static final List<ShardId> SHARDS =
      List.of(ROOT, new ShardId(0, 1), new ShardId(0, 2), ShardId.root(1));
  private static final long SPLIT_ID = 77;
  private static final ShardTree SPLIT = ShardTree.UNSPLIT.with(0, new ShardTree.Split(SPLIT_ID));

  @TempDir Path root;
  private final FakeNetwork network = new FakeNetwork(3, 2);
  private final FakeNetwork catalogsMap = new FakeNetwork(3, 2);
  private final FakeCatalog catalog = new FakeCatalog();
  private final List<FakeGroup> groups = SHARDS.stream().map(_ -> new FakeGroup()).toList();
  private final List<PartitionHost> hosts = new ArrayList<>();
  private final List<AggregationTree> trees = new ArrayList<>();
  private final List<PlanArchive> archives = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeEach
  void start() throws Exception {
    catalog.setMap(catalogsMap);
    Path empty = Files.createDirectory(root.resolve("empty"));
    for (Member member : network.members()) {
      String node = member.id();
      var topology = network.topologyOf(node);
      var peers = network.peersOf(node);
      var host =
          new PartitionHost(
              topology,
              peers,
              root.resolve(node),
              InstantSource.system(),
              new DiskSpaceGuard(() -> Long.MAX_VALUE, 0));
      hosts.add(host);
      for (ShardId shard : SHARDS) {
        host.host(shard, machine -> groupOf(shard).join(node, machine, empty));
      }
      archives.add(new PlanArchive(topology, peers, catalog, root.resolve(node + "p"), 1 << 30));
      trees.add(new AggregationTree(topology, peers, host, threads, 1, 2, System::nanoTime));
    }
    assertThat(leaders().save(1, batch("other", 1), TIMEOUT).version()).isOne();
    save(0, 2);
  }

  @AfterEach
  void stop() throws IOException {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
    threads.shutdown();
    for (PartitionHost host : hosts) {
      host.close();
      for (ShardId shard : SHARDS) {
        host.release(shard);
      }
    }
  }

  @Test
  void aPlanNamesEachShardOnceItsPartitionHasSplit() throws Exception {
    assertThat(entryOf(plan(QUESTION)).has("shards")).isFalse();
    split();
    save(1, 3);
    save(2, 4);

    Plan plan = plan(QUESTION);

    JsonNode entry = entryOf(plan);
    assertThat(entry.path("shards").valueStream())
        .extracting(
            it -> it.path("shard").asInt(),
            it -> it.path("version").asInt(),
            it -> it.path("drops").asInt())
        .containsExactly(tuple(0, 2, 2), tuple(1, 1, 3), tuple(2, 1, 4));
    assertThat(entry.path("version").asInt()).isEqualTo(4);
    assertThat(entry.path("drops").asInt()).isEqualTo(9);
    assertThat(new PlannedCuts(archives.getFirst()).atVersion(0, 4).orElseThrow().cut())
        .isEqualTo(plan.coverage().restrictedTo(Set.of(0)));
    assertThat(new PlannedCuts(archives.getFirst()).atVersion(0, 3)).isEmpty();
  }

  @Test
  void aPlanWhoseShardsDoNotAddUpIsNotRead() throws Exception {
    split();
    save(1, 3);
    JsonNode tree = PlanJson.toTree(plan(QUESTION));
    ((ObjectNode) tree.at("/partitions/0/shards/1")).put("version", 2);

    assertThatThrownBy(() -> PlanJson.read(tree.toString().getBytes(UTF_8), _ -> new byte[0]))
        .hasMessageContaining("partitions[0].version");
  }

  @Test
  void aCutByAnOldMapFollowsTheSeal() throws Exception {
    split();
    save(1, 3);
    network.trees.clear();

    assertThat(pin(TIMEOUT).drops()).isEqualTo(1 + 2 + 3);
  }

  @Test
  void aCutDescendsFromOneBeforeTheSplit() throws Exception {
    Coverage before = pin(TIMEOUT);
    split();
    save(1, 3);

    assertThat(records().pinAll(TIMEOUT).descendsFrom(before)).isTrue();
  }

  @Test
  void aLoadIsOpenWithTheRowsOfAllShards() throws Exception {
    split();
    leaders().openLoad(0, new LoadManifest("file", 40, 5, "ab".repeat(32), false), TIMEOUT);
    for (int index = 0; index < 7; index++) {
      saveInLoad(index);
    }

    Plan open = plan(QUESTION);
    saveInLoad(7);

    assertThat(open.coverage().entriesOf(0)).allMatch(it -> it.drops() > 0);
    assertThat(open.coverage().openLoads()).containsExactly(new OpenLoad(0, "file", 40, 35));
    assertThat(plan(QUESTION).coverage().openLoads()).isEmpty();
  }

  @Test
  void aShardThatIsDownTakesItsWholePartitionOutOfCutsAndAnswers() throws Exception {
    split();
    save(1, 3);
    Coverage whole = pin(TIMEOUT);
    network.unplaced.add(SHARDS.get(2).code());
    for (PartitionHost host : hosts) {
      host.release(SHARDS.get(2));
    }

    assertThat(pin(Duration.ofSeconds(2)).partitions()).doesNotContain(0);
    var cut = new Cut(trees.getFirst().drops(), whole, Timeouts.after(IN_VAIN), 0.5);
    assertThatThrownBy(() -> cut.ask(new CountQuery(Space.EUCLIDEAN_2)))
        .isInstanceOfSatisfying(
            Cut.UnreachableException.class, it -> assertThat(it.partitions).contains(0));
  }

  @Test
  void aChildsLossIsMissingUntilItIsAccepted() throws Exception {
    split();
    save(1, 3);
    Path old = checkpointOf(SHARDS.get(1));
    save(1, 4);
    plan(QUESTION);
    groups.get(1).putBack(old);

    assertThat(answer(QUESTION))
        .isInstanceOfSatisfying(
            RequestState.Unavailable.class,
            it -> assertThat(it.reason()).contains("version 2 of partition 0, shard 1 is gone"));
    assertThat(plan(QUESTION.withAllowPartial(true)).coverage().partitions()).containsExactly(1);

    assertThat(acceptLoss()).containsExactly(0);
    Coverage after = plan(QUESTION).coverage();
    assertThat(after.drops()).isEqualTo(1 + 2 + 3);
    assertThat(after.versionOf(SHARDS.get(1))).isEqualTo(3);
  }

  @Test
  void aLostSealThatNoRecordShowsIsMissingUntilItIsAccepted() throws Exception {
    loseSealAfterSaving(3);
    assertThat(pin(IN_VAIN).partitions()).doesNotContain(0);
    saveInRootByAnOldMap("new", 4);
    seal();

    assertThat(pin(IN_VAIN).partitions()).doesNotContain(0);
    assertThat(records().missing(_ -> true))
        .singleElement()
        .returns(List.of(0), MissingPartitions::partitions);
    assertThat(records().pinAllDespiteLosses(TIMEOUT).coverage().drops()).isEqualTo(1 + 2 + 3 + 4);

    assertThat(acceptLoss()).containsExactly(0);
    assertThat(records().missing(_ -> true)).isEmpty();
    save(1, 5);
    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 2 + 3 + 4 + 5);
  }

  @Test
  void anAcceptanceSealsAParentThatHasLostItsSeal() throws Exception {
    Path old = checkpointOf(ROOT);
    save(0, 3);
    split();
    save(1, 4);
    records().recordAll();
    groups.getFirst().putBack(old);

    assertThat(acceptLoss()).containsExactly(0);

    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 2 + 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureThatWasLostWithASealTakesNoLaterDropWhenItComesAgain(boolean acceptedFirst)
      throws Exception {
    Path old = checkpointOf(ROOT);
    assertThat(eraseAll("lost").drops()).isEqualTo(2);
    split();
    save(1, 4);
    records().recordAll();
    groups.getFirst().putBack(old);
    if (acceptedFirst) {
      assertThat(acceptLoss()).containsExactly(0);
    }

    PartitionReply again = eraseAll("lost");

    assertThat(again.kind()).isEqualTo(PartitionReply.Kind.REJECTED);
    assertThat(again.text()).contains("lost its seal", "has taken 2 elsewhere");
    assertThat(acceptLoss()).hasSize(acceptedFirst ? 0 : 1);
    assertThat(eraseAll("lost").kind()).isEqualTo(PartitionReply.Kind.REJECTED);
    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 4);
    assertThat(eraseAll("new").drops()).isEqualTo(4);
  }

  private PartitionReply eraseAll(String id) throws Exception {
    List<Polygon> area = List.of(Polygon.rectangle(-1e6, -1e6, 1e6, 1e6));
    return atCurrentRevision(it -> leaders().erase(0, id, area, false, it, TIMEOUT));
  }

  @Test
  void aBatchThatWasSavedTwiceIsNeverAccepted() throws Exception {
    loseSealAfterSaving(3);
    saveInRootByAnOldMap(idFor(1, 3), 3);
    seal();

    assertThatThrownBy(this::acceptLoss)
        .isInstanceOf(RecordAdministration.SavedTwiceException.class)
        .hasMessageContaining("saved 3 drops that shard 1 has too");
    assertThat(pin(IN_VAIN).partitions()).doesNotContain(0);
  }

  @Test
  void norAreOffsetsThatWereSavedTwiceInOtherPortions() throws Exception {
    Path old = checkpointOf(ROOT);
    split();
    assertThat(saveSpan(5, 9).shard()).isOne();
    groups.getFirst().putBack(old);
    List.of(network.trees, network.treesInCatalog).forEach(Map::clear);
    assertThat(saveSpan(0, 5).shard()).isZero();
    split();

    assertThatThrownBy(this::acceptLoss).hasMessageContaining("saved 6 drops that shard 1 has too");
  }

  @Test
  void aSpanIsRefusedByWhicheverShardOverlapsItAndALostOneCanBeSavedAgain() throws Exception {
    assertThat(saveSpan(0, 4).shard()).isZero();
    Path old = checkpointOf(ROOT);
    assertThat(saveSpan(5, 9).shard()).isZero();
    split();
    assertThat(saveSpan(10, 14).shard()).isOne();
    assertThat(saveSpan(9, 20).savedId(spanId(9, 20))).isEqualTo(spanId(5, 9));
    records().recordAll();
    groups.getFirst().putBack(old);
    assertThat(acceptLoss()).containsExactly(0);

    assertThat(saveSpan(0, 20).savedId(spanId(0, 20))).isEqualTo(spanId(0, 4));
    assertThat(saveSpan(5, 20).savedId(spanId(5, 20))).isEqualTo(spanId(10, 14));
    assertThat(saveSpan(5, 9).kind()).isEqualTo(PartitionReply.Kind.DONE);
    assertThat(leaders().save(0, batch(idFor(1, 0), 7), TIMEOUT))
        .returns(PartitionReply.Kind.CONFLICT, PartitionReply::kind)
        .returns(0, PartitionReply::shard);
    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 2 + 15);
  }

  @Test
  void anOldMapAndALostSealTogetherHideNoChild() throws Exception {
    loseSealAfterSaving(3);
    network.trees.clear();

    assertThat(plan(QUESTION.withAllowPartial(true)).missing()).containsExactly(0);
  }

  @Test
  void theLossOfAShardThatThePartitionNoLongerHasCanBeAccepted() throws Exception {
    records().recordLossesAmong(new Marks(List.of(new Marks.Mark(new ShardId(0, 5), 3, 7))));
    assertThat(plan(QUESTION.withAllowPartial(true)).missing()).containsExactly(0);

    assertThat(acceptLoss()).containsExactly(0);

    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 2);
  }

  @Test
  void aSplitThatTheCatalogHasLostIsMissingUntilItIsAccepted() throws Exception {
    seal();
    assertThat(pin(IN_VAIN).partitions()).doesNotContain(0);
    assertThat(records().missing(_ -> true))
        .singleElement()
        .returns(List.of(0), MissingPartitions::partitions);
    catalog.onSplit = network.trees::put;

    assertThat(acceptLoss()).containsExactly(0);

    assertThat(network.tree(0)).isEqualTo(SPLIT);
    save(1, 3);
    assertThat(plan(QUESTION).coverage().drops()).isEqualTo(1 + 2 + 3);
  }

  @Test
  void aSealThatOnlyThisNodesMapLacksIsNoLoss() throws Exception {
    split();
    network.trees.clear();

    assertThat(records().missing(_ -> true)).isEmpty();
  }

  /// A leader that knows of the children would seal first.
  private void saveInRootByAnOldMap(String id, int drops) throws InterruptedException {
    List.of(network.trees, network.treesInCatalog).forEach(Map::clear);
    assertThat(leaders().save(0, batch(id, drops), TIMEOUT))
        .returns(PartitionReply.Kind.DONE, PartitionReply::kind)
        .returns(0, PartitionReply::shard);
    List.of(network.trees, network.treesInCatalog).forEach(it -> it.put(0, SPLIT));
  }

  private void loseSealAfterSaving(int drops) throws Exception {
    Path old = checkpointOf(ROOT);
    split();
    save(1, drops);
    groups.getFirst().putBack(old);
  }

  private void split() throws InterruptedException {
    Stream.of(network.trees, network.treesInCatalog, catalogsMap.trees)
        .forEach(it -> it.put(0, SPLIT));
    seal();
  }

  private void seal() throws InterruptedException {
    assertThat(leaders().seal(ROOT, SPLIT_ID, TIMEOUT).state().isSealed()).isTrue();
  }

  private Path checkpointOf(ShardId shard) throws IOException {
    groupOf(shard).checkpoint("n0", root.resolve("old"));
    return root.resolve("old");
  }

  private FakeGroup groupOf(ShardId shard) {
    return groups.get(SHARDS.indexOf(shard));
  }

  private Set<Integer> acceptLoss() throws Exception {
    var administration = new RecordAdministration(records(), hosts.getFirst());
    return atCurrentRevision(it -> administration.acceptLosses(Set.of(0), it));
  }

  private Coverage pin(Duration timeout) {
    return trees.getFirst().drops().pin(Timeouts.after(timeout));
  }

  private static JsonNode entryOf(Plan plan) {
    return PlanJson.toTree(plan).path("partitions").path(0);
  }

  private Plan plan(Question question) throws IOException {
    RequestState state = answer(question);
    assertThat(state).isInstanceOf(RequestState.Published.class);
    return archives.getFirst().read(((RequestState.Published) state).plan(), TIMEOUT);
  }

  private RequestState answer(Question question) {
    try (PlanJobServer.Attempts attempts =
        new PlanJobRunner(trees.getFirst(), archives.getFirst(), InstantSource.system())
            .begin(
                UUID.randomUUID().toString(),
                Requester.USER,
                question.withThreads(1),
                Deadline.after(question.seconds(), System::nanoTime),
                128 << 20,
                _ -> {},
                DraftHandover.NONE)) {
      return Stream.generate(attempts::next).flatMap(Optional::stream).findFirst().orElseThrow();
    }
  }

  private RecordCheck records() {
    return archives.getFirst().records(trees.getFirst());
  }

  private PartitionLeaders leaders() {
    return hosts.getFirst().leaders();
  }

  private void save(int shard, int drops) throws InterruptedException {
    PartitionReply reply = leaders().save(0, batch(idFor(shard, drops), drops), TIMEOUT);
    assertThat(reply)
        .returns(PartitionReply.Kind.DONE, PartitionReply::kind)
        .returns(shard, PartitionReply::shard);
  }

  private PartitionReply saveSpan(int first, int last) throws InterruptedException {
    return leaders().save(0, batch("any", last - first + 1).under(spanId(first, last)), TIMEOUT);
  }

  private static Digest spanId(int first, int last) {
    return new OffsetSpan(first, last).receiptId(Batch.hashOf(idFor(1, 0)));
  }

  private void saveInLoad(int index) throws InterruptedException {
    var position = new LoadBatch("file", index, 5, "");
    Batch rows = batch("any", 5);
    assertThat(leaders().save(0, rows, position, TIMEOUT).kind())
        .isEqualTo(PartitionReply.Kind.DONE);
  }

  /// An id whose path passes the shard.
  private static String idFor(int shard, int drops) {
    return Stream.iterate("of " + drops, id -> id + "'")
        .filter(
            id -> shard == 0 || ShardTree.childOnPath(0, batch(id, 1).key().id().high()) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static Batch batch(String id, int drops) {
    var batch = new Batch.Builder(Space.EUCLIDEAN_2);
    batch.add(
        Drops.of(
            new Points(
                Space.EUCLIDEAN_2, new SplittableRandom(drops).doubles(2L * drops).toArray())));
    return batch.build(id);
  }
}
