package depot.store;

import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/// What the manifest of a [PartitionImage] says of its removals, for a copy that is not on this
/// disk. An *empty* removal is an erasure or an expiry that took no drop.
public final class ImageManifest {
  /// Can be read more than once.
  public interface Changes {
    void forEach(Consumer<RunChanges.Change> sink) throws IOException;
  }

  private final StoreManifest state;

  public ImageManifest(byte[] encoded) {
    state = StoreManifest.decode(encoded);
  }

  public ShardId shard() {
    return state.shard();
  }

  /// Its seal and its lineage.
  public ShardState shardState() {
    return state.state();
  }

  /// Whether an erasure may not have reached every leaf.
  public boolean hasUnfinishedErasure() {
    return state.walks().erasure().isPresent();
  }

  /// Whether a [RunRewrite] has taken drops from its runs.
  public boolean hasRewrittenRuns() {
    return state.removals().stream().anyMatch(removal -> removal.takenEarly() > 0);
  }

  /// Whether these runs lie end to end up to its version, and hold exactly its drops. A restore
  /// refuses any others.
  public boolean addsUp(List<RunChanges.Count> runs) {
    var removals = new RemovalTable(state.removals());
    long version = 0;
    long drops = 0;
    for (RunChanges.Count run : runs) {
      if (run.from() != version) {
        return false;
      }
      Optional<Removal> pending = removals.at(run.to()).filter(_ -> run.to() == run.from() + 1);
      drops += pending.map(removal -> -removal.dropsLeft()).orElse(run.drops());
      version = run.to();
    }
    return version == state.version() && drops == state.drops();
  }

  /// The version of the latest removal that took drops, or 0.
  public long lastTakingRemoval() {
    return lastTakingRemovalUpTo(state.version());
  }

  public long lastTakingRemovalUpTo(long version) {
    return new RemovalTable(state.removals()).latestUpTo(version);
  }

  /// Whether nothing but batches and expiries has come since an earlier image. Any other receipt
  /// has a positive count, and adds no drop, so the sum then exceeds the drops that there are.
  ///
  /// @param known empty removals that are passed over
  public boolean hasOnlyBatchesAndExpiries(
      Changes since, long earlierDrops, List<BackupReceipt> known) throws IOException {
    Set<Digest> passed = known.stream().map(it -> it.batch().id()).collect(Collectors.toSet());
    var drops = new AtomicLong(earlierDrops);
    since.forEach(change -> {
      if (Expiry.monthOf(change.key().id()) != Days.NONE) {
        drops.addAndGet(-removedAt(change.version()));
      } else if (!passed.contains(change.key().id())) {
        drops.addAndGet(change.drops());
      }
    });
    return drops.get() == state.drops();
  }

  /// How many drops a version has removed.
  private long removedAt(long version) {
    return state.removals().stream()
        .filter(it -> it.version() == version)
        .mapToLong(Removal::drops)
        .sum();
  }

  /// Gives a change of this image its true key, or a [forgotten][BatchKey#isForgotten] one.
  public UnaryOperator<RunChanges.Change> unmasker() {
    var masks = new ReceiptMasks(state.masks());
    return change ->
        change.masked()
            ? new RunChanges.Change(
                masks.toggled(change.key(), change.version()),
                change.version(),
                change.shareOfDigest(),
                change.drops(),
                false)
            : change;
  }

  /// How many restores its partition has been through.
  public long restores() {
    return state.loads().stream().filter(load -> load.manifest().restore()).count();
  }

  /// Their ids. One that had saved no row was retracted without a version.
  public Set<String> retractedLoads() {
    return state.loads().stream()
        .filter(Load::isRetracted)
        .map(Load::id)
        .collect(Collectors.toSet());
  }

  /// The receipts of the empty removals since an earlier image, in order. A receipt does not say
  /// that it is a removal's, so the result is empty unless the other receipts account for exactly
  /// the drops that have come since.
  ///
  /// @param known some that were found before, and whose polygons may have been erased again
  public Optional<List<BackupReceipt>> emptyRemovalsAmong(
      Changes since, long earlierDrops, List<BackupReceipt> known) throws IOException {
    Set<Long> versions = Set.copyOf(erasedWithoutDrops().values());
    var erasedAreas = new HashSet<Long>();
    known.forEach(receipt -> erasedAreas.add(receipt.batch().content().low()));
    since.forEach(change -> {
      if (versions.contains(change.version())) {
        erasedAreas.add(change.key().content().low());
      }
    });
    var byVersion = new TreeMap<Long, BackupReceipt>();
    var drops = new AtomicLong(earlierDrops);
    since.forEach(change -> {
      if (erasedAreas.contains(change.key().content().low())
          || Expiry.monthOf(change.key().id()) != Days.NONE) {
        byVersion.put(change.version(), new BackupReceipt(change.key(), change.drops()));
      } else {
        drops.addAndGet(change.drops());
      }
    });
    return Optional.of(List.copyOf(byVersion.values())).filter(_ -> drops.get() == state.drops());
  }

  private Map<Polygon, Long> erasedWithoutDrops() {
    return state.unpurged().orElse(UnpurgedPlaces.NONE).all().erased();
  }

  /// One more run and a new manifest, by name, with which this image has some empty removals as its
  /// next versions. The same arguments always give the same bytes.
  ///
  /// @param later an image that has those removals, and so their polygons
  public SortedMap<String, byte[]> followedBy(
      List<BackupReceipt> removals, ImageManifest later, Space space) {
    var receipts = new ArrayList<BatchReceipt>();
    for (BackupReceipt removal : removals) {
      receipts.add(
          new BatchReceipt(
              removal.batch(), state.version() + receipts.size() + 1, removal.drops()));
    }
    var range = new VersionRange(state.version(), state.version() + receipts.size());
    String run = range + ".merged";
    List<Polygon> polygons =
        later.erasedWithoutDrops().entrySet().stream()
            .filter(it -> it.getValue() > range.from())
            .map(Map.Entry::getKey)
            .toList();
    var manifest =
        new StoreManifest(
            state.shard(),
            range.to(),
            state.drops(),
            digestAfter(state.digest(), removals),
            Stream.concat(state.runs().stream(), Stream.of(run)).toList(),
            state.parts(),
            state.pins(),
            state.loads(),
            state.removals(),
            Optional.of(
                state
                    .unpurged()
                    .orElseGet(() -> UnpurgedPlaces.first(new RemovalTable(state.removals())))
                    .withErased(polygons, range.to())),
            state.forgottenErasure(),
            state.masks(),
            state.state(),
            state.walks(),
            state.lastRemoval().stream().map(_ -> range.to()).findAny());
    return new TreeMap<>(
        Map.of(run, runOf(receipts, range, space), PartitionImage.MANIFEST, manifest.encode()));
  }

  /// That of an image which is [followed][#followedBy] by these removals.
  public static long digestAfter(long digest, List<BackupReceipt> removals) {
    return digest
        + removals.stream()
            .mapToLong(it -> new BatchReceipt(it.batch(), 1, it.drops()).shareOfDigest())
            .sum();
  }

  /// A [SortedRun] with no drops.
  private static byte[] runOf(List<BatchReceipt> receipts, VersionRange range, Space space) {
    var file = new ByteArrayOutputStream();
    Segment.merge(space, List.of(), (bytes, length) -> file.write(bytes, 0, length));
    int segmentBytes = file.size();
    List<BatchReceipt> rows =
        receipts.stream().sorted(Comparator.comparing(BatchReceipt::id)).toList();
    for (int row = 0; row < rows.size(); row++) {
      file.writeBytes(ReceiptTable.encodeRow(rows.get(row), row));
    }
    var checksum = new CRC32C();
    checksum.update(file.toByteArray());
    file.writeBytes(
        new RunFooter(range, segmentBytes, file.size() - segmentBytes, 0, (int) checksum.getValue())
            .encode());
    return file.toByteArray();
  }
}
