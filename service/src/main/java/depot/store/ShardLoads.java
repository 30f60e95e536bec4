package depot.store;

import depot.load.Load;
import depot.load.Load.Stage;
import depot.load.Load.State;
import depot.load.LoadManifest;
import depot.load.LoadShare;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/// One shard's part in the loads of a partition that has split. Not thread-safe; [PartitionStore]
/// guards it. See journal/decisions/loads-across-shards.md.
final class ShardLoads {
  private final PartitionContents contents;
  private final LoadTable table;
  private final Remover remover;
  private final boolean root;

  ShardLoads(PartitionContents contents, Remover remover, boolean root) {
    this.contents = contents;
    this.table = contents.loads;
    this.remover = remover;
    this.root = root;
  }

  /// @param purged for [LoadStep#LIST_GUESSABLE], the version up to which the purge forgets
  List<Load> apply(LoadStep step, List<Load> loads, long purged) {
    var answer = new ArrayList<Load>();
    for (Load given : step == LoadStep.LIST_GUESSABLE ? table.all() : loads) {
      Optional<Load> known = table.find(given.id());
      Optional<Load> result =
          switch (step) {
            case FOLLOW ->
                known.isPresent() || needsFence(given) ? Optional.of(follow(given)) : known;
            case COUNT -> known.map(load -> count(load, given));
            case RECOUNT -> Optional.of(recount(known.orElseGet(() -> emptyCopyOf(given)), given));
            case CHECK_RETRACTION -> known.map(this::requireRetractable);
            case RETRACT -> Optional.of(beginRetraction(table.require(given.id())));
            case LIST_GUESSABLE -> known.filter(load -> isGuessable(load, purged));
            case FORGET_HASHES ->
                known
                    .filter(load -> !(root && load.isUnfinished()))
                    .map(load -> table.put(load.withoutHashes()));
            case ADOPT_HASHES ->
                known
                    .filter(load -> mayAdoptHash(load, given.manifest()))
                    .map(load -> table.put(load.withHash(given.manifest().sha256())));
          };
      result.map(Load::withoutHashes).ifPresent(answer::add);
    }
    return answer;
  }

  /// Leaves out the loads that it has no share of, and restores, which no plan can have a part of.
  List<LoadCount> count(List<String> ids, long version) {
    return ids.stream()
        .flatMap(id -> table.find(id).stream())
        .filter(load -> !load.manifest().restore())
        .map(load -> {
          long rows = load.manifest().rows();
          long wholeAt = root && !load.isUnfinished() ? load.savedRows() : rows;
          return new LoadCount(load.partition(), load.id(), rows, rowsAt(load, version), wholeAt);
        })
        .toList();
  }

  private long rowsAt(Load load, long version) {
    if (version == contents.version()) {
      return load.share().rows();
    }
    return remover
        .receiptsOf(load)
        .filter(saved -> saved.version() <= version)
        .filter(saved ->
            contents
                .find(Remover.retractionId(saved.id()))
                .filter(retraction -> retraction.version() <= version)
                .isEmpty())
        .mapToLong(BatchReceipt::drops)
        .sum();
  }

  /// A batch that was granted before the fence may still come to a leaf that has had none.
  private boolean needsFence(Load told) {
    return !root
        && !contents.state.isSealed()
        && told.stage() == Stage.FENCING
        && (told.isRetracted() || !(told.isOpen() || told.hasAllRows()));
  }

  /// A share that begins after its load has ended never has a row, so no pin need list it.
  void followGrant(Load granted) {
    var _ = follow(table.has(granted.id()) ? granted : granted.inStage(Stage.SETTLED));
  }

  /// Begins a share, if there is none. Shard 0 itself follows only to the end of a listing.
  private Load follow(Load told) {
    Load share = table.find(told.id()).orElseGet(() -> table.put(emptyCopyOf(told)));
    Load next = share.withProgress(told.reopenings(), told.state(), stageOnceFenced(told));
    return Load.PROGRESS.compare(next, share) > 0 && (!root || told.stage() == Stage.SETTLED)
        ? table.put(next)
        : share;
  }

  private static Load emptyCopyOf(Load load) {
    return new Load(
        load.partition(),
        load.manifest().withoutFingerprints(),
        State.OPEN,
        0,
        new LinkedHashMap<>());
  }

  /// Pins list an open load in any case.
  private static Stage stageOnceFenced(Load load) {
    return load.stage() == Stage.SETTLED || load.isOpen() ? Stage.SETTLED : Stage.LISTED;
  }

  /// Counts may overtake each other, but while a load is open its rows only rise, and once it is
  /// fenced they only fall. So a full count is final, and so is an empty one.
  private Load count(Load load, Load below) {
    Load counted = withRowsBelow(load, below);
    boolean overtaken =
        load.stage() != Stage.FENCING
            && (load.isOpen()
                ? counted.savedRows() <= load.savedRows()
                : counted.savedRows() >= load.savedRows());
    if (Load.PROGRESS.compare(load, below) != 0 || !load.isUnfinished() || overtaken) {
      return load;
    }
    return table.put(
        counted.isOpen() && counted.hasAllRows()
            ? counted.inState(State.COMPLETE).inStage(Stage.LISTED)
            : counted.inStage(stageOnceFenced(load)));
  }

  private static Load withRowsBelow(Load load, Load below) {
    LoadShare own = load.share();
    return load.withRows(own.plus(below.total()), Optional.of(own));
  }

  /// A load stays closed only at the rows that it was closed with. Any load that is not exactly as
  /// shard 0 has it gets a new revision, which outranks every state and count from before.
  private Load recount(Load load, Load below) {
    Load counted = withRowsBelow(load, below);
    boolean sameRows = counted.savedRows() == load.savedRows();
    boolean belowIsAhead = Load.PROGRESS.compare(below.inStage(load.stage()), load) > 0;
    boolean agrees = below.savedRows() == 0 || Load.PROGRESS.compare(below, load) == 0;
    if (sameRows && !belowIsAhead && agrees && !load.isUnfinished()) {
      return load;
    }
    boolean staysClosed = (sameRows || load.stage() == Stage.FENCING) && !belowIsAhead;
    State state;
    if (load.isRetracted() || below.isRetracted()) {
      state = staysClosed && load.isRetracted() ? load.state() : State.RETRACTED;
    } else {
      state = counted.hasAllRows() || (staysClosed && !load.isOpen()) ? State.COMPLETE : State.OPEN;
    }
    long reopenings = Math.max(load.reopenings(), below.reopenings()) + 1;
    return table.put(counted.withProgress(reopenings, state, Stage.FENCING));
  }

  /// A load whose rows were all lost has none that other rows could be mixed with.
  private boolean mayAdoptHash(Load load, LoadManifest opening) {
    LoadManifest own = load.manifest();
    return root
        && own.lacksHashes()
        && !own.restore()
        && own.rows() == opening.rows()
        && (opening.period().isEmpty() || opening.period().equals(own.period()))
        && load.savedRows() == 0
        && load.stage() != Stage.FENCING
        && !load.isRetracted()
        && !contents.has(RestoreGap.BATCH_IDS);
  }

  private Load requireRetractable(Load load) {
    if (root && load.savedRows() == 0 && contents.has(RestoreGap.BATCH_IDS)) {
      throw new RefusedException(
          "partition %s kept the drops of an abandoned restore without their batch ids, and they may be this load's or another's. Use 'depot erase' instead"
              .formatted(load.partition()));
    }
    remover.requireRetractable(load, EntryRules.ORDERED);
    return load;
  }

  private Load beginRetraction(Load load) {
    table.requireNoRestore();
    long reopenings = load.reopenings() + (load.state() == State.RETRACTED_IN_PART ? 1 : 0);
    return load.state() == State.RETRACTED
        ? load
        : table.put(load.withProgress(reopenings, State.RETRACTED, Stage.FENCING));
  }

  /// A large file's last batch may be small too, and alone in its shard. A hash that is forgotten
  /// already is listed again, since the purge may not have reached the other shards.
  private boolean isGuessable(Load load, long purged) {
    LoadManifest manifest = load.manifest();
    if (manifest.restore()) {
      return false;
    } else if (load.isRetracted() && manifest.rows() <= ReceiptMasks.MAX_GUESSABLE_PLACES) {
      return true;
    }
    return remover.receiptsOf(load).allMatch(saved -> contents.masks.isClosedBy(saved, purged))
        && remover.receiptsOf(load).anyMatch(saved -> saved.drops() == manifest.rowsOfBatch(0));
  }
}
