package depot.cli.drops;

import depot.cli.common.FileOptions;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.RowTally;
import depot.cli.common.Terminal;
import depot.client.BatchUploader;
import depot.client.LoadClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.RowRules.Edition;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The loads that some files hold. The files are read once for their manifests, and again for each
/// use of their rows.
///
/// Files that state a period and share a partition are the parts of one export. They count as one
/// file, under the name of the first.
final class FileLoads {
  /// One file's rows in one partition.
  record FilePart(DropFile file, int partition) {}

  interface PartSink {
    void accept(FilePart part, Drops rows) throws IOException;
  }

  private record LoadKey(int partition, String id) {}

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Semaphore guessing = new Semaphore(THREADS);
  private DropFiles files;

  /// The position of each part of an export; empty if the files are no such parts.
  private final Map<DropFile, Integer> positions = new HashMap<>();

  /// By partition, the default ids of the parts that have rows there.
  private final Map<Integer, Set<String>> partIds = new HashMap<>();

  private final OtherReadings earlier;
  private final FileOptions reading;
  private final Function<DropFiles.Chunk, SortedMap<Integer, Drops>> router;
  private final Consumer<DropFiles.Chunk> inspector;
  private final Optional<String> givenId;
  private final Terminal terminal;
  private final Map<DropFile, FileScan> scans = new ConcurrentHashMap<>();
  private final Map<DropFile, List<FileScan>> withFewerOptions = new ConcurrentHashMap<>();
  private final Map<FilePart, LoadManifest> manifests = new HashMap<>();
  private final Map<DropFile, DropFile> copies = new HashMap<>();
  private final List<FilePart> distinct = new ArrayList<>();

  /// @param earlier has the files, which are read in order and more than once, and the router,
  ///   which gives a chunk's rows by partition, or throws if the cluster cannot take them
  /// @param inspector sees the chunks of the first reading
  FileLoads(
      OtherReadings earlier,
      FileOptions reading,
      Consumer<DropFiles.Chunk> inspector,
      Terminal terminal)
      throws IOException {
    this.files = earlier.files();
    this.earlier = earlier;
    this.reading = reading;
    this.router = earlier.router();
    this.inspector = inspector;
    this.givenId = earlier.givenId();
    this.terminal = terminal;
    scanAsSaved();
    if (givenId.isEmpty()) {
      scanWithFewerOptions();
    }
    if (period().isPresent()
        && distinct.stream().map(FilePart::partition).distinct().count() < distinct.size()) {
      scanAsOne();
    }
    reading.report(terminal);
  }

  private Optional<LoadPeriod> period() {
    return files.columns().dates().period();
  }

  private void scanWithFewerOptions() throws IOException {
    ParallelTasks.forEach(
        List.copyOf(scans.entrySet()),
        THREADS,
        scan ->
            withFewerOptions.put(
                scan.getKey(),
                earlier.withFewerOptions(
                    scan.getKey(),
                    scan.getValue().defaultId(),
                    reading.tally().of(scan.getKey()).rejected() > 0,
                    Math.ceilDiv(THREADS, scans.size()))));
  }

  /// A file's scan, then that of its places alone if it differs, and then those in between.
  private Stream<FileScan> readingsOf(DropFile file) {
    return Stream.concat(
        Stream.of(Objects.requireNonNull(scans.get(file))),
        withFewerOptions.getOrDefault(file, List.of()).stream());
  }

  /// Opens a part's load, with all that may show it to repeat another.
  Load open(FilePart part, LoadClient client) throws IOException {
    int partition = part.partition();
    FileScan scan = Objects.requireNonNull(scans.get(part.file()));
    if (givenId.isPresent()) {
      return client.open(
          partition, manifestOf(part), scan.thousandths(partition), Optional.empty());
    }
    LoadManifest manifest =
        manifestOf(part)
            .withFingerprints(
                namesOf(readingsOf(part.file()).limit(2), part).stream()
                    .limit(LoadManifest.MAX_FINGERPRINTS)
                    .toList());
    Optional<LoadSample> sample =
        earlier.withoutFingerprints(partition).stream()
            .filter(it -> it.rows() == manifest.rows())
            .findAny()
            .map(it -> new LoadSample(List.of(it.rows()), scan.sample(partition)));
    return client.open(partition, manifest, scan.thousandths(partition), sample);
  }

  /// The other ids under which a release that kept no fingerprints may have saved a part.
  Set<String> otherIdsOf(FilePart part) throws IOException {
    var ids = new LinkedHashSet<String>();
    readingsOf(part.file()).skip(1).forEach(scan -> ids.add(scan.defaultId()));
    if (givenId.isEmpty()
        && !files.joined()
        && Objects.requireNonNull(scans.get(part.file())).heaviestPartition() == part.partition()) {
      guessing.acquireUninterruptibly();
      try {
        ids.addAll(
            earlier.idsWithMoreOptions(
                part.file(),
                part.partition(),
                manifestOf(part).rows(),
                Math.ceilDiv(THREADS, scans.size())));
      } finally {
        guessing.release();
      }
    }
    return ids;
  }

  private List<String> namesOf(Stream<FileScan> readings, FilePart part) {
    return readings
        .flatMap(scan ->
            Stream.concat(
                Stream.of(scan.defaultId()).filter(id -> !id.equals(manifestOf(part).id())),
                scan.fingerprints(part.partition()).stream()))
        .distinct()
        .toList();
  }

  private void scanAsOne() throws IOException {
    var byRows = new HashMap<Map<Integer, LoadManifest>, DropFile>();
    manifestsByFile()
        .forEach((file, rows) -> {
          DropFile same = byRows.put(rows, file);
          if (same != null) {
            throw new IllegalArgumentException(
                "%s has the same rows as %s, and as parts of one load both would count; leave one out"
                    .formatted(file, same));
          }
        });
    var listed = new HashMap<Integer, List<Load>>();
    for (FilePart part : givenId.isPresent() ? List.<FilePart>of() : firstPartOfEachFile()) {
      if (!listed.containsKey(part.partition())) {
        listed.put(part.partition(), earlier.client().listAll(OptionalInt.of(part.partition())));
      }
      var names = new ArrayList<>(namesOf(readingsOf(part.file()), part));
      names.add(manifestOf(part).id());
      var known = new ArrayList<>(listed.getOrDefault(part.partition(), List.of()));
      if (known.stream().anyMatch(load -> load.manifest().lacksHashes())) {
        for (String name : names) {
          earlier.client().find(part.partition(), name).ifPresent(known::add);
        }
      }
      if (known.stream()
          .filter(load -> load.isOpen() || load.savedRows() > 0)
          .anyMatch(load -> names.stream().anyMatch(load.manifest()::isKnownAs))) {
        throw new IOException(
            "%s is a load of its own already, so as a part of another it would count twice; nothing was changed. Retract it first, without --period"
                .formatted(part.file()));
      }
    }
    terminal.note(
        "The %s files are the parts of one load, and count as one file".formatted(all().size()));
    // Each part's id, and then, while there is room, its other names.
    for (boolean own : new boolean[] {true, false}) {
      for (FilePart part : manifests.keySet()) {
        Set<String> ids = partIds.computeIfAbsent(part.partition(), _ -> new TreeSet<>());
        if (own) {
          ids.add(Objects.requireNonNull(scans.get(part.file())).defaultId());
        } else if (ids.size() + LoadManifest.MAX_FINGERPRINTS <= LoadManifest.MAX_PARTS) {
          ids.addAll(namesOf(readingsOf(part.file()).limit(2), part));
        }
      }
    }
    withFewerOptions.clear();
    files = files.asOne();
    files.byPartition().forEach((position, file) -> positions.put(file, position));
    scan();
  }

  private Collection<FilePart> firstPartOfEachFile() {
    return distinct.stream()
        .collect(Collectors.toMap(FilePart::file, part -> part, (first, _) -> first))
        .values();
  }

  private DropFile fileOf(DropFiles.Chunk chunk) {
    return files.joined() ? files.byPartition().firstEntry().getValue() : chunk.file();
  }

  private long numberOf(DropFiles.Chunk chunk) {
    return (long) positions.getOrDefault(chunk.file(), 0) << Integer.SIZE | chunk.number();
  }

  /// The earliest date among a part's rows.
  Optional<LocalDate> firstDateOf(FilePart part) {
    return Objects.requireNonNull(scans.get(part.file())).firstDate(part.partition());
  }

  private Map<DropFile, Map<Integer, LoadManifest>> manifestsByFile() {
    var all = new HashMap<DropFile, Map<Integer, LoadManifest>>();
    manifests.forEach((part, manifest) ->
        all.computeIfAbsent(part.file(), _ -> new TreeMap<>()).put(part.partition(), manifest));
    return all;
  }

  /// Those whose loads have been opened, by this run or by an earlier one.
  Set<DropFile> saved(Collection<DropFile> among, LoadClient client) throws IOException {
    return saved(among, LoadManifest::hasSamePlacesAs, client);
  }

  private Set<DropFile> saved(
      Collection<DropFile> among, BiPredicate<LoadManifest, LoadManifest> same, LoadClient client)
      throws IOException {
    Map<DropFile, Map<Integer, LoadManifest>> byFile = manifestsByFile();
    var saved = new HashSet<DropFile>();
    for (DropFile file : among) {
      if (OtherReadings.isSaved(byFile.getOrDefault(file, Map.of()), same, client)) {
        saved.add(file);
      }
    }
    return saved;
  }

  Collection<DropFile> all() {
    return (files.joined() ? files.byPartition().headMap(1) : files.byPartition()).values();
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
    if (!files.joined() || parts.isEmpty()) {
      wanted.values().retainAll(filesOf(parts));
    }
    if (wanted.isEmpty()) {
      return;
    }
    reading.readAgain(
        new DropFiles(wanted, files.columns(), true, false, files.joined()),
        THREADS,
        chunk -> {
          SortedMap<Integer, Drops> byPartition = router.apply(chunk);
          Objects.requireNonNull(scans.get(fileOf(chunk)))
              .requireUnchanged(numberOf(chunk), byPartition);
          try {
            for (Map.Entry<Integer, Drops> rows : byPartition.entrySet()) {
              var part = new FilePart(fileOf(chunk), rows.getKey());
              if (parts.contains(part)) {
                sink.accept(part, rows.getValue());
              }
            }
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  /// The same as release 0.1 read them, for those of the parts whose files read otherwise now.
  void readAsBefore(Set<FilePart> parts, BiConsumer<FilePart, Drops> sink) {
    for (DropFile file : filesOf(parts)) {
      if (reading.tally().of(file).interpreted()) {
        earlier.read(
            file,
            files.columns(),
            Edition.LITERAL,
            THREADS,
            chunk ->
                router
                    .apply(chunk)
                    .forEach(
                        (partition, rows) -> sink.accept(new FilePart(file, partition), rows)));
      }
    }
  }

  LoadManifest manifestOf(FilePart part) {
    return Objects.requireNonNull(manifests.get(part));
  }

  static Set<DropFile> filesOf(Set<FilePart> parts) {
    return parts.stream().map(FilePart::file).collect(Collectors.toSet());
  }

  private List<DropFile> unsaved(Predicate<RowTally.Count> wanted) throws IOException {
    var found = new ArrayList<>(all());
    found.removeIf(file -> !wanted.test(reading.tally().of(file)));
    found.removeAll(saved(found, earlier.client()));
    return found;
  }

  /// A file that the cluster has as an earlier release read it is read that way, so that it keeps
  /// its load.
  private void scanAsSaved() throws IOException {
    var editions = new HashMap<DropFile, Edition>();
    String reason = "";
    try {
      scan();
      editions.putAll(
          earlier.savedAmong(unsaved(RowTally.Count::interpreted), Edition.LITERAL, THREADS));
      editions.putAll(
          earlier.savedAmong(
              unsaved(rows -> rows.interpreted() || rows.rejected() > 0),
              Edition.RELEASE_0_2,
              THREADS));
      // Release 0.2 gave some files the same places with other weights.
      var reweighed = new ArrayList<>(all());
      reweighed.removeIf(
          file -> files.columns().count().isEmpty() || !reading.tally().of(file).interpreted());
      reweighed.removeAll(saved(reweighed, LoadManifest::hasSameRowsAs, earlier.client()));
      editions.putAll(
          earlier.savedAmong(reweighed, Edition.RELEASE_0_2, LoadManifest::hasSameRowsAs, THREADS));
    } catch (BadInputException refusal) {

      if (refusal.fault() == BadInputException.Fault.DOUBT) {
        editions.putAll(earlier.savedAmong(all(), Edition.LITERAL, THREADS));
      }
      // The refused file alone is tried first, so that a plain mistake is reported quickly.
      List<DropFile> refused =
          all().stream().filter(file -> file.toString().equals(refusal.source())).toList();
      if (!editions.isEmpty()
          || !earlier.savedAmong(refused, Edition.RELEASE_0_2, THREADS).isEmpty()) {
        editions.putAll(earlier.savedAmong(all(), Edition.RELEASE_0_2, THREADS));
      }
      if (editions.isEmpty()) {
        throw refusal;
      }
      reason = ", in spite of this: " + refusal.getMessage();
    }

    if (!editions.isEmpty()) {
      reading.readAs(editions);
      String note =
          "the cluster has the rows of %s as depot %s read them, so they are read that way again%s. To replace such a load, retract it, and ingest the file under a new --load"
              .formatted(
                  editions.size() == 1
                      ? editions.keySet().iterator().next()
                      : PlanSummaryText.count(editions.size(), "file"),
                  editions.containsValue(Edition.LITERAL) ? "0.1" : "0.2",
                  reason);
      try {
        scan();
      } catch (BadInputException bad) {
        throw bad.fault() == BadInputException.Fault.ROW && !reason.endsWith(bad.getMessage())
            ? bad.withAdvice(note)
            : bad;
      }
      terminal.warn(note);
    }
  }

  private void scan() throws IOException {
    scans.clear();
    manifests.clear();
    copies.clear();
    distinct.clear();
    reading.scan(
        files,
        THREADS,
        "Checking",
        terminal,
        chunk -> {
          scans
              .computeIfAbsent(fileOf(chunk), FileScan::new)
              .add(numberOf(chunk), chunk, router.apply(chunk));
          inspector.accept(chunk);
        });

    var byLoad = new HashMap<LoadKey, FilePart>();
    for (DropFile file : files.byPartition().values()) {
      Map<Integer, LoadManifest> ofFile =
          Optional.ofNullable(scans.get(file))
              .map(it -> it.finish(givenId, period(), partIds))
              .orElseGet(TreeMap::new);
      ofFile.forEach((partition, manifest) -> {
        var part = new FilePart(file, partition);
        manifests.put(part, manifest);
        FilePart first = byLoad.putIfAbsent(new LoadKey(partition, manifest.id()), part);
        if (first == null
            || (period().isPresent()
                && (givenId.isPresent() || !manifestOf(first).hasSameRowsAs(manifest)))) {
          distinct.add(part);
        } else if (givenId.isPresent()) {
          throw new IllegalArgumentException(
              "%s and %s both have rows for partition %s, and a load is one file's rows; ingest them one at a time, each with its own --load, or state their --period if they are the parts of one export"
                  .formatted(first.file(), file, partition));
        } else if (!manifestOf(first).hasSameRowsAs(manifest)) {
          throw new IllegalArgumentException(
              "%s and %s have the same places in partition %s, with other weights or dates. If both are to count, ingest them one at a time, each with its own --load"
                  .formatted(first.file(), file, partition));
        } else {
          copies.put(file, first.file());
        }
      });
    }
  }
}
