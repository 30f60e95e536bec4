package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.store.ImageManifest;
import depot.store.RunChanges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds the *spoilt* partitions of a backup: every file passes its checksum, but a shard's runs do
/// not add up to its manifest. Such a backup cannot be restored, and may hold removed drops.
///
/// Release 0.4.0 stored them. It shared runs by their versions, though a sealed shard's may have
/// been rewritten without some drops. Later senders check their own images. Safe for threads.
final class ImageAudit {
  private static final Logger log = LoggerFactory.getLogger(ImageAudit.class);
  private static final int MAX_REMEMBERED_BACKUPS = 4_096;

  /// A sealed shard's is the same in most backups.
  private record Image(List<String> manifestDigests, List<StoredPartition.Run> runs) {}

  private final ObjectStore store;
  private final Map<Image, Boolean> addsUpByImage = new ConcurrentHashMap<>();
  private final Map<StoredFile, SortedSet<Integer>> spoiltByContents = new ConcurrentHashMap<>();

  ImageAudit(ObjectStore store) {
    this.store = store;
  }

  /// What is listed of each backup, with the defects that no job has recorded yet.
  List<BackupSummary> summariesOf(BackupIndex index) {
    return index.backups().stream().map(it -> it.summary().withSpoilt(spoiltIn(it))).toList();
  }

  /// None if a file cannot be read: that is for a [FileCheck] to judge.
  SortedSet<Integer> spoiltIn(BackupIndex.Entry backup) {
    SortedSet<Integer> spoilt = spoiltByContents.get(backup.contents());
    if (spoilt == null) {
      try {
        spoilt = spoiltAmong(backup.read(store).partitions());
      } catch (IOException | BackupRefusedException failure) {
        log.debug("Backup {} cannot be read: {}", backup.summary().id(), failure.getMessage());
        return new TreeSet<>();
      }
      if (spoiltByContents.size() >= MAX_REMEMBERED_BACKUPS) {
        spoiltByContents.clear();
      }
      spoiltByContents.put(backup.contents(), spoilt);
    }
    return spoilt;
  }

  /// By their places in the list.
  SortedSet<Integer> spoiltAmong(List<StoredPartition> partitions) throws IOException {
    var doubted = new ArrayList<Map.Entry<Integer, StoredPartition>>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      for (StoredPartition shard : partitions.get(partition).shards().values()) {
        if (shard.split().isPresent() && shard.lastRemoval() > 0 && shard.wasSharedByVersions()) {
          doubted.add(Map.entry(partition, shard));
        }
      }
    }
    var spoilt = new ConcurrentSkipListSet<Integer>();
    InParallel.readEach(
        doubted,
        shard -> {
          if (!addsUp(shard.getValue())) {
            spoilt.add(shard.getKey());
          }
        });
    return spoilt;
  }

  private boolean addsUp(StoredPartition shard) throws IOException {
    var image = new Image(shard.manifest().digests(), shard.runs());
    Boolean addsUp = addsUpByImage.get(image);
    if (addsUp == null) {
      addsUp = readAndAddUp(shard);
      addsUpByImage.put(image, addsUp);
    }
    return addsUp;
  }

  /// Either its sender had rewritten runs, or it had yet to apply a removal for which the sender of
  /// a shared run had.
  private boolean readAndAddUp(StoredPartition shard) throws IOException {
    var manifest = new ImageManifest(shard.manifest().read(store));
    if (!manifest.hasRewrittenRuns()
        && shard.runs().stream().noneMatch(StoredPartition.Run::pendingRemoval)) {
      return true;
    }
    var counts = new ArrayList<RunChanges.Count>();
    for (StoredPartition.Run run : shard.runs()) {
      counts.add(RunChanges.countOf(run.file().parts(store), run.file().bytes()));
    }
    return manifest.addsUp(counts);
  }
}
