package depot.store;

import depot.index.DamagedSegmentException;
import depot.shard.ShardState;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Set;

/// One version of a partition as files: its live runs, and a manifest without pins or parts of
/// batches. The runs stay mapped, whatever becomes of their files, until it is closed.
public final class PartitionImage implements AutoCloseable {
  public static final String MANIFEST = StoreManifest.FILE_NAME;

  /// The file with the versions after `from`, up to `to`.
  ///
  /// @param pendingRemoval whether it is a [Removal] whose drops are still in the runs before it
  public record Run(String name, long from, long to, boolean pendingRemoval, MemorySegment bytes) {
    public RunChanges.Count count() throws IOException {
      return RunChanges.countOf(partsOf(bytes), bytes.byteSize());
    }
  }

  private final StoreManifest state;
  private final List<SortedRun> held;
  private final long lastRemoval;
  private final VersionDigests digests;
  private final Set<PartitionImage> open;

  /// @param open has this image until it is closed
  PartitionImage(
      StoreManifest state,
      List<SortedRun> live,
      long lastRemoval,
      VersionDigests digests,
      Set<PartitionImage> open) {
    this.lastRemoval = lastRemoval;
    this.digests = digests;
    this.state = state;
    this.held = live;
    this.open = open;
    live.forEach(SortedRun::retain);
    open.add(this);
  }

  public long version() {
    return state.version();
  }

  public long drops() {
    return state.drops();
  }

  /// Its seal and its lineage.
  public ShardState shardState() {
    return state.state();
  }

  /// See [VersionDigests#digestAt].
  public long digestAt(long version) {
    return digests.digestAt(version);
  }

  /// See [PartitionContents#lastRemoval].
  public long lastRemoval() {
    return lastRemoval;
  }

  /// End to end from version 0.
  public List<Run> runs() {
    var removals = new RemovalTable(state.removals());
    return held.stream()
        .map(run ->
            new Run(
                run.fileName(),
                run.range().from(),
                run.range().to(),
                removals.pendingIn(run).isPresent(),
                run.bytes()))
        .toList();
  }

  /// Reads one of its runs against its checksums.
  ///
  /// @throws DamagedSegmentException if it fails
  public void check(Run run) {
    held.stream().filter(it -> it.fileName().equals(run.name())).forEach(it -> it.check(_ -> {}));
  }

  public byte[] manifest() {
    return state.withOnly(held.stream().map(SortedRun::fileName).toList(), state.loads()).encode();
  }

  /// Sends all its files, for a restore.
  public void sendTo(ImageChunk.Receiver receiver) throws IOException, InterruptedException {
    for (SortedRun run : held) {
      send(run.fileName(), run.bytes(), receiver);
    }
    send(MANIFEST, MemorySegment.ofArray(manifest()), receiver);
  }

  private static void send(String name, MemorySegment file, ImageChunk.Receiver receiver)
      throws IOException, InterruptedException {
    ImageChunk.send(name, file.byteSize(), partsOf(file), receiver);
  }

  private static RunChanges.Bytes partsOf(MemorySegment file) {
    return (at, length) -> file.asSlice(at, length).toArray(ValueLayout.JAVA_BYTE);
  }

  @Override
  public void close() {
    if (open.remove(this)) {
      held.forEach(SortedRun::release);
    }
  }
}
