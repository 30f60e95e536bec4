package depot.cli.drops;

import depot.cli.common.FileOptions;
import depot.cli.common.ParallelTasks;
import depot.cli.common.Terminal;
import depot.client.BatchUploader;
import depot.client.LoadClient;
import depot.client.LoadUpload;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/// The loads that some files hold. The files are read once for their manifests, and once more if
/// their rows are sent.
///
/// Files that share a partition are the parts of one export. They count as one file, under the name
/// of the first.
final class FileLoads {
  /// One file's rows in one partition.
  record FilePart(DropFile file, int partition) {}

  static final int CALLS_AT_ONCE = 32;

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final DropFiles files;
  private final LoadTerms terms;
  private final FileOptions reading;
  private final Function<DropFiles.Chunk, SortedMap<Integer, Drops>> router;
  private final Terminal terminal;
  private final ChunkChecksums checksums = new ChunkChecksums();
  private final Map<FilePart, FileScan.Share> shares = new LinkedHashMap<>();
  private final Map<DropFile, String> hashIds = new ConcurrentHashMap<>();
  private Set<DropFile> withRows = Set.of();
  private boolean joined;

  /// @param files [as one][DropFiles#asOne] if they may share a partition
  /// @param router gives a chunk's rows by partition, or throws if the cluster cannot take them
  FileLoads(
      DropFiles files,
      LoadTerms terms,
      FileOptions reading,
      Function<DropFiles.Chunk, SortedMap<Integer, Drops>> router,
      Terminal terminal) {
    this.files = files;
    this.terms = terms;
    this.reading = reading;
    this.router = router;
    this.terminal = terminal;
  }

  /// The first reading. Call it once, before all else.
  ///
  /// @param inspector sees each chunk
  void scan(Consumer<DropFiles.Chunk> inspector, LoadClient client) throws IOException {
    var scans = new ConcurrentHashMap<DropFile, FileScan>();
    var ofAll = new FileScan(first());
    reading.scan(
        files,
        THREADS,
        "Checking",
        terminal,
        chunk -> {
          SortedMap<Integer, Drops> byPartition = router.apply(chunk);
          checksums.add(chunk, byPartition);
          scans.computeIfAbsent(chunk.file(), FileScan::new).add(byPartition);
          if (files.joined()) {
            ofAll.add(byPartition);
          }
          inspector.accept(chunk);
        });
    reading.report(terminal);

    var results = new LinkedHashMap<DropFile, FileScan.Result>();
    for (DropFile file : files.byPartition().values()) {
      FileScan scan = scans.get(file);
      if (scan != null) {
        results.put(file, scan.finish(terms));
      }
    }
    adopt(results, client);
    withRows = filesOf(shares.keySet());
    boolean sharing = parts().stream().map(FilePart::partition).distinct().count() < shares.size();
    if (sharing) {
      requireNoCopy(results);
    }
    // Releases before 0.4.0 made a load of each file, unless they were given a period.
    if (sharing && (hashIds.isEmpty() || terms.period().isPresent())) {
      joined = true;
      adopt(Map.of(first(), ofAll.finish(terms)), client);
      terminal.note(
          "The %s files are the parts of one load, and count as one file"
              .formatted(files.byPartition().size()));
    }
  }

  private void adopt(Map<DropFile, FileScan.Result> results, LoadClient client) throws IOException {
    shares.clear();
    hashIds.clear();
    results.forEach((file, result) ->
        result
            .byPartition()
            .forEach((partition, share) -> shares.put(new FilePart(file, partition), share)));
    if (terms.name().isEmpty()) {
      findHashIds(results, client);
    }
  }

  /// A file that an earlier release saved with no name keeps the id that it got.
  private void findHashIds(Map<DropFile, FileScan.Result> results, LoadClient client)
      throws IOException {
    ParallelTasks.forEach(
        List.copyOf(
            parts().stream()
                .collect(Collectors.groupingBy(FilePart::partition, Collectors.toList()))
                .entrySet()),
        CALLS_AT_ONCE,
        partition -> {
          List<Load> loads = client.listAll(OptionalInt.of(partition.getKey()));
          Set<String> ids = loads.stream().map(Load::id).collect(Collectors.toSet());
          boolean hasAliases = loads.stream().anyMatch(load -> load.manifest().lacksHashes());
          for (FilePart part : partition.getValue()) {
            String id = Objects.requireNonNull(results.get(part.file())).hashId();
            if (ids.contains(id) || (hasAliases && client.find(part.partition(), id).isPresent())) {
              hashIds.put(part.file(), id);
            }
          }
        });
  }

  private static void requireNoCopy(Map<DropFile, FileScan.Result> results) {
    var byRows = new HashMap<FileScan.Result, DropFile>();
    results.forEach((file, rows) -> {
      DropFile same = byRows.put(rows, file);
      if (same != null) {
        throw new IllegalArgumentException(
            "%s has the same rows as %s, and as parts of one load both would count; leave one out"
                .formatted(file, same));
      }
    });
  }

  private DropFile first() {
    return files.byPartition().firstEntry().getValue();
  }

  /// The file under whose name a file's rows are sent.
  DropFile nameOf(DropFile file) {
    return joined ? first() : file;
  }

  LoadTerms terms() {
    return terms;
  }

  List<DropFile> all() {
    return joined ? List.of(first()) : List.copyOf(files.byPartition().values());
  }

  /// Those that have no good row, also among the parts of one load.
  List<DropFile> empty() {
    return files.byPartition().values().stream().filter(file -> !withRows.contains(file)).toList();
  }

  /// One for each load.
  List<FilePart> parts() {
    return List.copyOf(shares.keySet());
  }

  FileScan.Share shareOf(FilePart part) {
    return Objects.requireNonNull(shares.get(part));
  }

  LoadManifest manifestOf(FilePart part) {
    LoadManifest manifest = shareOf(part).manifest();
    return manifest.withId(hashIds.getOrDefault(part.file(), manifest.id()));
  }

  /// Reads the files again, cuts these loads into their batches, and returns once every one has
  /// been sent.
  ///
  /// @param activity what the progress meter calls it
  void send(
      Map<FilePart, Load> loads, LoadUpload.Sender sender, String activity, int batchesInFlight)
      throws IOException {
    if (loads.isEmpty()) {
      return;
    }
    long rows = loads.values().stream().mapToLong(load -> load.manifest().rows()).sum();
    LongConsumer meter = terminal.meter(activity, rows, "drops");
    var wanted = new TreeMap<>(files.byPartition());
    if (!joined) {
      wanted.values().retainAll(filesOf(loads.keySet()));
    }
    var uploads = new HashMap<FilePart, LoadUpload>();
    try (var uploader = new BatchUploader(batchesInFlight, sent -> meter.accept(sent.drops()))) {
      loads.forEach((part, load) -> uploads.put(part, new LoadUpload(load, sender, uploader)));
      reading.readAgain(
          new DropFiles(wanted, files.columns(), true, false, joined),
          THREADS,
          chunk -> upload(chunk, uploads));
      uploader.finish();
    }
    uploads.forEach((part, upload) -> {
      if (!upload.isFinished()) {
        throw ChunkChecksums.changed(part.file());
      }
    });
  }

  private void upload(DropFiles.Chunk chunk, Map<FilePart, LoadUpload> uploads) {
    SortedMap<Integer, Drops> byPartition = router.apply(chunk);
    checksums.requireUnchanged(chunk, byPartition);
    try {
      for (Map.Entry<Integer, Drops> rows : byPartition.entrySet()) {
        LoadUpload upload = uploads.get(new FilePart(nameOf(chunk.file()), rows.getKey()));
        if (upload != null) {
          upload.add(rows.getValue());
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static Set<DropFile> filesOf(Collection<FilePart> parts) {
    return parts.stream().map(FilePart::file).collect(Collectors.toSet());
  }
}
