package depot.cli.drops;

import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.client.BatchUploader;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.geometry.Points;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/// The loads that some files hold. The files are read once for their manifests, and again for each
/// use of their rows.
final class FileLoads {
  /// One file's rows in one partition.
  record FilePart(DropFile file, int partition) {}

  interface PartSink {
    void accept(FilePart part, Points rows) throws IOException;
  }

  private record LoadKey(int partition, String id) {}

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final DropFiles files;
  private final FileOptions reading;
  private final Function<DropFiles.Chunk, SortedMap<Integer, Points>> router;
  private final Optional<String> givenId;
  private final Terminal terminal;
  private final Map<DropFile, FileScan> scans = new ConcurrentHashMap<>();
  private final Map<FilePart, LoadManifest> manifests = new HashMap<>();
  private final Map<DropFile, DropFile> copies = new HashMap<>();
  private final List<FilePart> distinct = new ArrayList<>();

  /// @param files to be read in order, and more than once
  /// @param router gives a chunk's rows by partition, or throws if the cluster cannot take them
  FileLoads(
      DropFiles files,
      FileOptions reading,
      Function<DropFiles.Chunk, SortedMap<Integer, Points>> router,
      Optional<String> givenId,
      Terminal terminal)
      throws IOException {
    this.files = files;
    this.reading = reading;
    this.router = router;
    this.givenId = givenId;
    this.terminal = terminal;
    scan();
  }

  Collection<DropFile> all() {
    return files.byPartition().values();
  }

  /// Those that have no good row, and so no part.
  List<DropFile> empty() {
    Set<DropFile> withRows = filesOf(manifests.keySet());
    return all().stream().filter(file -> !withRows.contains(file)).toList();
  }

  /// One part for each load.
  List<FilePart> distinct() {
    return distinct;
  }

  Map<FilePart, LoadManifest> manifests() {
    return manifests;
  }

  /// For each file that has the same rows and partitions as an earlier one, that one.
  Map<DropFile, DropFile> copies() {
    return copies;
  }

  boolean hasGivenId() {
    return givenId.isPresent();
  }

  /// Cuts these loads into their batches, and returns once every one has been sent.
  ///
  /// @param activity what the progress meter calls it
  void send(
      Map<FilePart, Load> loads, LoadUpload.Sender sender, String activity, int batchesInFlight)
      throws IOException {
    long rows = loads.values().stream().mapToLong(load -> load.manifest().rows()).sum();
    LongConsumer meter = terminal.meter(activity, rows, "drops");
    var uploads = new HashMap<FilePart, LoadUpload>();
    try (var uploader = new BatchUploader(batchesInFlight, sent -> meter.accept(sent.drops()))) {
      loads.forEach((part, load) -> uploads.put(part, new LoadUpload(load, sender, uploader)));
      readAgain(
          uploads.keySet(), (part, more) -> Objects.requireNonNull(uploads.get(part)).add(more));
      uploader.finish();
    }
    uploads.forEach((part, upload) -> {
      if (!upload.isFinished()) {
        throw FileScan.changed(part.file());
      }
    });
  }

  /// Reads the files again, and passes each of these parts' rows to the sink in order.
  void readAgain(Set<FilePart> parts, PartSink sink) {
    var wanted = new TreeMap<>(files.byPartition());
    wanted.values().retainAll(filesOf(parts));
    if (wanted.isEmpty()) {
      return;
    }
    reading.readAgain(
        new DropFiles(wanted, files.columns(), true),
        THREADS,
        chunk -> {
          SortedMap<Integer, Points> byPartition = router.apply(chunk);
          Objects.requireNonNull(scans.get(chunk.file()))
              .requireUnchanged(chunk.number(), byPartition);
          try {
            for (Map.Entry<Integer, Points> rows : byPartition.entrySet()) {
              var part = new FilePart(chunk.file(), rows.getKey());
              if (parts.contains(part)) {
                sink.accept(part, rows.getValue());
              }
            }
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  LoadManifest manifestOf(FilePart part) {
    return Objects.requireNonNull(manifests.get(part));
  }

  static Set<DropFile> filesOf(Set<FilePart> parts) {
    return parts.stream().map(FilePart::file).collect(Collectors.toSet());
  }

  private void scan() throws IOException {
    reading.read(
        files,
        THREADS,
        "Checking",
        terminal,
        chunk ->
            scans
                .computeIfAbsent(chunk.file(), FileScan::new)
                .add(chunk.number(), router.apply(chunk)));
    var byLoad = new HashMap<LoadKey, FilePart>();
    for (DropFile file : files.byPartition().values()) {
      Map<Integer, LoadManifest> ofFile =
          Optional.ofNullable(scans.get(file))
              .map(it -> it.finish(givenId))
              .orElseGet(TreeMap::new);
      ofFile.forEach((partition, manifest) -> {
        var part = new FilePart(file, partition);
        manifests.put(part, manifest);
        FilePart earlier = byLoad.putIfAbsent(new LoadKey(partition, manifest.id()), part);
        if (earlier == null) {
          distinct.add(part);
        } else if (givenId.isPresent()) {
          throw new IllegalArgumentException(
              "%s and %s both have rows for partition %s, and a load is one file's rows; ingest them one at a time, each with its own --load"
                  .formatted(earlier.file(), file, partition));
        } else {
          copies.put(file, earlier.file());
        }
      });
    }
  }
}
