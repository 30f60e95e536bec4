package depot.cluster.roads;

import depot.formats.RoadMapListing;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps this node's blocks in step with the catalog's list: a keeper fetches what it lacks, and
/// every node checks its blocks in turn, and deletes those of no map. One thread runs it.
final class MapUpkeep {
  private static final Logger log = LoggerFactory.getLogger(MapUpkeep.class);

  /// A block of no listed map may belong to an upload for this long.
  static final Duration UPLOAD_LIFETIME = Duration.ofDays(1);

  /// Each round is an entry in the catalog's log, and there may be thousands of other nodes.
  private static final Duration KEEPER_PERIOD = Duration.ofMinutes(1);

  private static final Duration OTHERS_PERIOD = Duration.ofMinutes(10);
  private static final int RETRIES_PER_PERIOD = 20;
  private static final int BLOCKS_CHECKED_PER_ROUND = 8;

  interface Listener {
    void listed(List<RoadMapListing> maps) throws IOException;
  }

  private final MapList list;
  private final BlockFiles files;
  private final BlockExchange blocks;
  private final Listener listener;
  private final LongSupplier nanoClock;
  private final AtomicBoolean due = new AtomicBoolean(true);
  private volatile boolean closed;
  private long lastRoundNanos;
  private boolean lastRoundFailed;
  private boolean wasKeeper;
  private int nextChecked;

  MapUpkeep(
      MapList list,
      BlockFiles files,
      BlockExchange blocks,
      Listener listener,
      LongSupplier nanoClock) {
    this.list = list;
    this.files = files;
    this.blocks = blocks;
    this.listener = listener;
    this.nanoClock = nanoClock;
  }

  void makeDue() {
    due.set(true);
  }

  void close() {
    closed = true;
  }

  void runIfDue() {
    boolean keeper = blocks.isKeeper();
    Duration pause =
        (keeper ? KEEPER_PERIOD : OTHERS_PERIOD)
            .dividedBy(lastRoundFailed ? RETRIES_PER_PERIOD : 1);
    if (!due.getAndSet(false)
        && keeper == wasKeeper
        && nanoClock.getAsLong() - lastRoundNanos < pause.toNanos()) {
      return;
    }
    wasKeeper = keeper;
    lastRoundNanos = nanoClock.getAsLong();
    lastRoundFailed = true;
    try {
      checkSomeBlocks();
      List<RoadMapListing> maps = list.current();
      long lacking = keeper ? maps.stream().filter(map -> !copy(map)).count() : 0;
      listener.listed(maps);
      deleteUnlisted(maps, lastRoundNanos - UPLOAD_LIFETIME.toNanos());
      lastRoundFailed = lacking > 0;
    } catch (IOException e) {
      log.debug("The upkeep of road maps will be tried again: {}", e.getMessage());
    }
  }

  private boolean copy(RoadMapListing map) {
    try {
      return blocks.copy(map.manifest(), () -> closed);
    } catch (IOException e) {
      log.debug("The road map {} is not copied yet: {}", map.hash(), e.getMessage());
      return false;
    }
  }

  private void checkSomeBlocks() throws IOException {
    List<String> ids = files.ids();
    for (int i = 0; i < Math.min(ids.size(), BLOCKS_CHECKED_PER_ROUND); i++) {
      nextChecked = (nextChecked + 1) % ids.size();
      var _ = files.read(ids.get(nextChecked));
    }
  }

  /// @param sinceNanos long before the list was read, so a map that was added after that is safe
  private void deleteUnlisted(List<RoadMapListing> maps, long sinceNanos) throws IOException {
    var unlisted = new HashSet<>(files.ids());
    unlisted.removeIf(id -> !files.isUnwantedSince(id, sinceNanos));
    for (RoadMapListing map : unlisted.isEmpty() ? List.<RoadMapListing>of() : maps) {
      unlisted.remove(map.manifest());
      blocks.manifest(map.manifest()).blocks().forEach(unlisted::remove);
    }
    for (String id : unlisted) {
      files.deleteIfUnwantedSince(id, sinceNanos);
    }
  }
}
