package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.LoadCommand.ListLoads;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.cluster.partition.WalkCommand.ApplyToLoads;
import depot.load.Load;
import depot.load.Load.Stage;
import depot.load.LoadManifest;
import depot.load.LoadShare;
import depot.plan.ShardId;
import depot.store.LoadQuery;
import depot.store.LoadStep;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// Opens, closes and lists the loads of one partition, from any node. Shard 0 decides; once it is
/// sealed, the other shards are told and their rows are counted. See
/// journal/decisions/loads-across-shards.md.
record LoadWalks(ShardWalk walk, ShardId root) {
  private static final String OPEN = Load.State.OPEN.toString();

  /// Each takes another closing or retraction that begins just then.
  private static final int MAX_RECOUNTS = 16;

  /// @throws ExpectedRevision.StaleException if it would resume a closed load of another revision
  PartitionReply open(LoadManifest manifest, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    var open = new LoadCommand.OpenLoad(root, manifest);
    PartitionReply reply = change(open, expected);
    // A retraction may have ended since it was counted, and left its days free.
    if (reply.kind() == Kind.REJECTED && !manifest.restore()) {
      boolean counted = countUnfinished();
      if (offerHash(manifest) || counted) {
        reply = change(open, expected);
      }
    }
    return answer(reply, manifest.id(), expected);
  }

  /// Returns whether a load has taken it, whose own hash was purged before its rows were lost.
  private boolean offerHash(LoadManifest opening) throws StoppedException, InterruptedException {
    if (walk.topology().map().formatLevel() < FormatLevels.RELEASE_0_5) {
      return false;
    }
    List<Load> offers =
        read(byId(opening.id())).loads().stream()
            .filter(load -> load.manifest().lacksHashes() && load.savedRows() == 0)
            .map(_ ->
                new Load(
                    root.partition(),
                    opening.withoutFingerprints(),
                    Load.State.OPEN,
                    0,
                    new LinkedHashMap<>()))
            .toList();
    return !offers.isEmpty()
        && !walk.at(new ApplyToLoads(root, LoadStep.ADOPT_HASHES, offers)).loads().isEmpty();
  }

  /// @throws ExpectedRevision.StaleException if it is unfinished, and of another revision
  PartitionReply close(String id, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    var close = new LoadCommand.CloseLoad(root, id);
    PartitionReply reply = change(close, expected);
    // One that has all its rows needs no revision.
    if (reply.kind() == Kind.CONFLICT && reply.state().isSealed()) {
      var _ = list(byId(id));
      reply = change(close, expected);
    }
    return answer(reply, id, expected);
  }

  private PartitionReply change(PartitionCommand change, ExpectedRevision expected)
      throws InterruptedException {
    return walk.submit(new LoadCommand.AtRevision(expected, new PartitionCommand.Strict(change)));
  }

  private PartitionReply answer(PartitionReply reply, String id, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    if (reply.kind() == Kind.CONFLICT) {
      expected.require(reply.version(), false);
    }
    return needsCount(reply) ? PartitionReply.of(list(byId(id)).loads()) : reply;
  }

  /// A page that is never stale.
  PartitionReply list(LoadQuery query) throws StoppedException, InterruptedException {
    PartitionReply page = read(query);
    if (!query.state().isEmpty() && query.id().isEmpty()) {
      // A count may move loads into this page, or out of it.
      boolean counted = page.state().isSealed() && countUnfinished();
      return counted || needsCount(page) ? readCounted(query) : page;
    }
    PartitionReply whatever = query.state().isEmpty() ? page : readIfSealed(page, query.id());
    if (!needsCount(whatever) && !needsCount(page)) {
      return page;
    }
    count(whatever.loads());
    return readCounted(query);
  }

  /// After a count. Shard 0 has ignored that for a load whose state changed meanwhile, and has old
  /// rows for it until it is fenced.
  private PartitionReply readCounted(LoadQuery query)
      throws StoppedException, InterruptedException {
    for (int attempt = 0; attempt < MAX_RECOUNTS; attempt++) {
      PartitionReply page = read(query);
      List<Load> changed =
          page.loads().stream().filter(it -> isCounted(it) && it.stage() == Stage.FENCING).toList();
      if (changed.isEmpty()) {
        return page;
      }
      count(changed);
    }
    throw new StoppedException(
        PartitionReply.of(Kind.UNKNOWN, "its loads kept changing while they were counted"));
  }

  private PartitionReply readIfSealed(PartitionReply page, String id)
      throws StoppedException, InterruptedException {
    return page.state().isSealed() ? read(byId(id)) : page;
  }

  private static boolean needsCount(PartitionReply page) {
    return page.state().isSealed() && page.loads().stream().anyMatch(LoadWalks::isCounted);
  }

  private static boolean isCounted(Load load) {
    return load.isUnfinished() && !load.manifest().restore();
  }

  /// As shard 0 has it, whose count may be old.
  Load require(String id) throws StoppedException, InterruptedException {
    List<Load> found = read(byId(id)).loads();
    if (found.isEmpty()) {
      throw new StoppedException(
          PartitionReply.of(Kind.REJECTED, "partition %s has no load '%s'".formatted(root, id)));
    }
    return found.getFirst();
  }

  Optional<Load> findCounted(String id) throws StoppedException, InterruptedException {
    return list(byId(id)).loads().stream().findFirst();
  }

  /// Returns whether there were any, in a partition that has split.
  private boolean countUnfinished() throws StoppedException, InterruptedException {
    PartitionReply first = read(new LoadQuery(OPEN, "", "", ""));
    if (!needsCount(first)) {
      return false;
    }
    count(allPages(root, OPEN, first));
    return true;
  }

  /// Tells every shard the states of the unfinished ones among some loads, which fences them, and
  /// has shard 0 take the sums of their shares.
  void count(List<Load> loads) throws StoppedException, InterruptedException {
    for (List<Load> some : pagesOf(loads.stream().filter(LoadWalks::isCounted).toList())) {
      // Only a fence may begin a share. No other entry keeps a hash in a log after a purge.
      List<Load> told =
          some.stream()
              .map(
                  it -> it.stage() == Stage.FENCING ? it.withoutFingerprints() : it.withoutHashes())
              .toList();
      Map<String, List<Load>> shares = byId(below(LoadStep.FOLLOW, told));
      List<Load> sums =
          some.stream()
              .map(it -> withSumOf(shares.getOrDefault(it.id(), List.of()), it.withoutHashes()))
              .toList();
      var _ = walk.at(new ApplyToLoads(root, LoadStep.COUNT, sums));
    }
  }

  /// Refuses unless every shard can retract all that it has of a load.
  void requireRetractable(String id) throws StoppedException, InterruptedException {
    List<Load> one = List.of(require(id).withoutHashes());
    if (!one.getFirst().isRetracted()) {
      var _ = walk.at(new ApplyToLoads(root, LoadStep.CHECK_RETRACTION, one));
      var _ = below(LoadStep.CHECK_RETRACTION, one);
    }
  }

  /// Afterwards no batch of the load is new in any shard, and the saved ones can be taken back.
  void beginRetraction(String id, ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    requireRetractable(id);
    var begin = new ApplyToLoads(root, LoadStep.RETRACT, List.of(require(id).withoutHashes()));
    var _ = walk.at(RetractionResumption.conditional(walk.topology(), expected, begin));
    count(Stream.of(require(id)).filter(load -> load.stage() == Stage.FENCING).toList());
  }

  /// Ends a load that can never finish, unless it has saved rows, which plans must report.
  void closeIfEmpty(String id) throws StoppedException, InterruptedException {
    for (Load load : list(byId(id)).loads()) {
      var revision = new ExpectedRevision(load.revision());
      if (load.isOpen()
          && load.savedRows() == 0
          && change(new LoadCommand.CloseLoad(root, id), revision).kind() == Kind.DONE
          && list(byId(id)).loads().stream().anyMatch(closed -> closed.savedRows() > 0)) {
        var _ = change(new LoadCommand.OpenLoad(root, load.manifest()), revision);
      }
    }
  }

  /// Pins list these loads no more. Shard 0 hears last, and so keeps them until all have.
  void settle(List<Load> ended) throws StoppedException, InterruptedException {
    for (List<Load> some :
        pagesOf(ended.stream().map(it -> it.withoutHashes().inStage(Stage.SETTLED)).toList())) {
      var _ = below(LoadStep.FOLLOW, some);
      var _ = walk.at(new ApplyToLoads(root, LoadStep.FOLLOW, some));
    }
  }

  /// For shards that are of different times: shard 0 may lack a load, or its retraction, or count
  /// rows that are gone.
  ///
  /// @param wanted is given each load's id
  void recount(Predicate<String> wanted) throws StoppedException, InterruptedException {
    Map<String, List<Load>> found = shares("");
    Map<String, Load> sums = new TreeMap<>();
    for (Load load : inRoot("")) {
      sums.put(
          load.id(), withSumOf(List.of(), load.withProgress(0, Load.State.OPEN, Stage.SETTLED)));
    }
    found.forEach((id, shares) -> sums.put(id, withSumOf(shares, latestOf(shares))));
    sums.values().removeIf(load -> load.manifest().restore() || !wanted.test(load.id()));
    for (List<Load> some : pagesOf(sums.values())) {
      var _ = walk.at(new ApplyToLoads(root, LoadStep.RECOUNT, some));
    }
    count(allPages(root, OPEN, read(new LoadQuery(OPEN, "", "", ""))));
  }

  /// As shard 0 has them, uncounted.
  ///
  /// @param id empty for all loads
  List<Load> inRoot(String id) throws StoppedException, InterruptedException {
    return allPages(root, "", read(byId(id)));
  }

  /// The other shards' shares, by load.
  ///
  /// @param id empty for all loads
  Map<String, List<Load>> shares(String id) throws StoppedException, InterruptedException {
    var found = new ArrayList<Load>();
    for (PartitionReply first :
        walk.below(root.partition(), shard -> new ListLoads(shard, byId(id)))) {
      found.addAll(allPages(new ShardId(root.partition(), first.shard()), "", first));
    }
    return byId(found);
  }

  /// No share is in the stage that it gets if they differ, so shard 0 then tells them all again.
  private static Load latestOf(List<Load> shares) {
    Load latest = shares.stream().max(Load.PROGRESS).orElseThrow();
    return shares.stream().allMatch(share -> Load.PROGRESS.compare(share, latest) == 0)
        ? latest
        : latest.inStage(Stage.FENCING);
  }

  /// Has every shard forget the hashes of the loads that a purge leaves guessable in any of them.
  ///
  /// @param purged by shard, the version up to which the purge forgets
  void forgetHashes(Map<ShardId, Long> purged) throws StoppedException, InterruptedException {
    var _ = countUnfinished();
    var guessable = new ArrayList<Load>();
    for (Map.Entry<ShardId, Long> shard : purged.entrySet()) {
      var list =
          new ApplyToLoads(shard.getKey(), LoadStep.LIST_GUESSABLE, List.of(), shard.getValue());
      guessable.addAll(walk.at(list).loads());
    }
    for (List<Load> some :
        pagesOf(byId(guessable).values().stream().map(List::getFirst).toList())) {
      List<Load> ended = walk.at(new ApplyToLoads(root, LoadStep.FORGET_HASHES, some)).loads();
      var _ = below(LoadStep.FORGET_HASHES, ended);
    }
  }

  private List<Load> below(LoadStep step, List<Load> loads)
      throws StoppedException, InterruptedException {
    return walk.below(root.partition(), shard -> new ApplyToLoads(shard, step, loads)).stream()
        .flatMap(reply -> reply.loads().stream())
        .toList();
  }

  private PartitionReply read(LoadQuery query) throws StoppedException, InterruptedException {
    return walk.at(new ListLoads(root, query));
  }

  private List<Load> allPages(ShardId shard, String state, PartitionReply first)
      throws StoppedException, InterruptedException {
    var loads = new ArrayList<>(first.loads());
    for (List<Load> page = first.loads(); page.size() == LoadQuery.MAX_LOADS_PER_PAGE; ) {
      page =
          walk.at(new ListLoads(shard, new LoadQuery(state, "", "", page.getLast().id()))).loads();
      loads.addAll(page);
    }
    return loads;
  }

  private static Load withSumOf(List<Load> shares, Load load) {
    return load.withoutFingerprints()
        .withRows(
            shares.stream().map(Load::share).reduce(LoadShare.NONE, LoadShare::plus),
            Optional.empty());
  }

  private static Map<String, List<Load>> byId(List<Load> shares) {
    var byId = new TreeMap<String, List<Load>>();
    shares.forEach(share -> byId.computeIfAbsent(share.id(), _ -> new ArrayList<>()).add(share));
    return byId;
  }

  /// A load has up to 5 kB with its senders, and an entry a megabyte.
  private static List<List<Load>> pagesOf(Collection<Load> loads) {
    return loads.stream().gather(Gatherers.windowFixed(100)).toList();
  }

  private static LoadQuery byId(String id) {
    return new LoadQuery("", id, "", "");
  }
}
