package depot.raft.recovery;

import depot.raft.FenceRecord;
import depot.raft.storage.LogPosition;
import depot.raft.storage.RepairMarkers;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A replica's promise to ignore one peer: to refuse its appends and requests for votes, and not to
/// count its replies. It outlives each run of Ratis, and ends only with a [FenceRecord] of a later
/// epoch that does not fence that peer.
///
/// The disk keeps only a marker, which says that there is a promise. A start that finds the marker,
/// here or at a peer, gets the promise back from the registry.
public final class FencePromise {
  private final RepairMarkers markers;
  private final String self;
  private volatile @Nullable String ignored;
  private volatile boolean marked;
  private volatile boolean recorded;
  private volatile Optional<FenceRecord.Rebuild> rebuild = Optional.empty();
  private long epoch = -1;
  private int changesOfMembers;
  private boolean closed;

  public FencePromise(RepairMarkers markers, String self) {
    this.markers = markers;
    this.self = self;
    this.marked = markers.promised();
  }

  /// Never blocks.
  public boolean ignores(String peer) {
    return peer.equals(ignored);
  }

  public Optional<String> peer() {
    return Optional.ofNullable(ignored);
  }

  /// Whether there is a promise, perhaps of an earlier process.
  public boolean exists() {
    return marked;
  }

  /// Whether the registry's fence was last seen to match the promise.
  public boolean recorded() {
    return recorded;
  }

  public synchronized long epoch() {
    return epoch;
  }

  /// Promises, durably, unless that would break another promise or the members are changing.
  public synchronized boolean give(String peer, long atEpoch) throws IOException {
    if (closed
        || changesOfMembers > 0
        || atEpoch < epoch
        || (ignored != null && !ignores(peer))
        || peer.equals(self)) {
      return false;
    }
    set(peer, atEpoch, false);
    return true;
  }

  /// Takes the promise from a record, if that is newer. A replica that a rebuild has left behind
  /// keeps its promise, or it could form a majority with the peer that it ignores.
  ///
  /// @param last the end of this replica's log
  public synchronized void learn(FenceRecord record, LogPosition last) throws IOException {
    noteRebuild(record);
    if (!closed && record.epoch() > epoch && !isBeforeRebuild(last)) {
      boolean fencesPeer = record.fence().isPresent() && !record.fences(self);
      set(fencesPeer ? record.fence().orElseThrow().peer() : null, record.epoch(), fencesPeer);
    }
  }

  private void set(@Nullable String peer, long atEpoch, boolean inRecord) throws IOException {
    if (peer != null && !(marked && markers.promised())) {
      markers.markPromised();
    }
    boolean ended = marked && peer == null;
    marked = peer != null;
    ignored = peer;
    epoch = atEpoch;
    recorded = inRecord;
    if (ended) {
      markers.clearPromised();
    }
  }

  /// Writes the marker again if the disk has lost it.
  public synchronized void repairMarker() throws IOException {
    if (!closed && marked && !markers.promised()) {
      markers.markPromised();
    }
  }

  public synchronized void noteRebuild(FenceRecord record) {
    rebuild =
        record.rebuild().filter(it -> isAfterRebuild(RebuildEntries.end(it))).or(() -> rebuild);
  }

  private boolean isAfterRebuild(LogPosition position) {
    return rebuild.map(it -> RebuildEntries.end(it).precedes(position)).orElse(true);
  }

  /// The latest rebuild that this process has heard of.
  public Optional<FenceRecord.Rebuild> rebuild() {
    return rebuild;
  }

  /// Whether a log that ends here lacks that rebuild, and so must not run.
  public boolean isBeforeRebuild(LogPosition last) {
    return rebuild.filter(it -> last.precedes(RebuildEntries.end(it))).isPresent();
  }

  /// No promise is given from now until [#endChangeOfMembers].
  public synchronized void beginChangeOfMembers() {
    changesOfMembers++;
  }

  public synchronized void endChangeOfMembers() {
    changesOfMembers--;
  }

  /// The replica's directory is not touched again.
  public synchronized void close() {
    closed = true;
  }
}
