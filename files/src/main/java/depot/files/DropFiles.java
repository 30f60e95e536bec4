package depot.files;

import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.PlanFiles;
import depot.formats.RejectedRow;
import depot.formats.RowText;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Files of drops: CSV as in [DropCsv], GeoJSON, either of them gzipped, Parquet or GeoParquet.
/// Each is a partition, unless a column says otherwise.
///
/// @param inOrder whether a reader gets each file's chunks one at a time, in the file's order
/// @param keepText whether chunks have all the fields of their rows
public record DropFiles(
    SortedMap<Integer, DropFile> byPartition,
    ColumnMapping columns,
    boolean inOrder,
    boolean keepText) {
  /// Consecutive rows of one file, with at least one drop. The same file always gives the same
  /// chunks.
  ///
  /// @param number rises along the file
  /// @param byPartition the same drops, split by partition and in their order
  /// @param bytes how much of the file they took
  /// @param texts a row for each drop, if text is kept; otherwise empty
  /// @param partitions the same for the drops' partitions
  public record Chunk(
      DropFile file,
      long number,
      Points drops,
      SortedMap<Integer, Points> byPartition,
      long bytes,
      List<RowText> texts,
      int[] partitions) {}

  public DropFiles(SortedMap<Integer, DropFile> byPartition, ColumnMapping columns) {
    this(byPartition, columns, false);
  }

  public DropFiles(
      SortedMap<Integer, DropFile> byPartition, ColumnMapping columns, boolean inOrder) {
    this(byPartition, columns, inOrder, false);
  }

  public DropFiles {
    if (byPartition.isEmpty()) {
      throw new IllegalArgumentException("there are no files to read");
    }
    byPartition = Collections.unmodifiableSortedMap(new TreeMap<>(byPartition));
  }

  public static DropFiles of(List<Path> paths) {
    return of(paths, ColumnMapping.DEFAULT);
  }

  /// `17.csv` is partition 17, and any other file takes its position in the list, from 0. If that
  /// gives two files one number, all go by position. A directory stands for its files of drops, and
  /// `-` for the standard input.
  ///
  /// @throws BadInputException if a file is absent, or is given twice and so would count twice
  public static DropFiles of(List<Path> paths, ColumnMapping columns) {
    List<DropFile> files = expand(paths);
    var byName = new TreeMap<Integer, DropFile>();
    var byPosition = new TreeMap<Integer, DropFile>();
    for (DropFile file : files) {
      byName.put(file.partitionInName().orElse(byPosition.size()), file);
      byPosition.put(byPosition.size(), file);
    }
    return new DropFiles(byName.size() == files.size() ? byName : byPosition, columns);
  }

  /// The same files read as tables: in order, with every field, and each row once whatever its
  /// count.
  public DropFiles asTables() {
    return new DropFiles(byPartition, columns.withCount(Optional.empty()), true, true);
  }

  /// The size of all the files; a pipe counts as nothing.
  public long bytes() {
    return byPartition.values().stream().mapToLong(DropFile::bytes).sum();
  }

  /// Reads every file once, and returns the space that they share.
  ///
  /// @param sink is called from many threads; if it throws, so does this method
  /// @param warnings gets a message for input that is suspect but allowed
  /// @throws BadInputException naming the file, the line and the value of a bad row
  public Space read(int threads, Consumer<Chunk> sink, Consumer<String> warnings) {
    return new ParallelFileReader(
            byPartition,
            new ChunkReader.Options(columns, false, warnings, keepText),
            inOrder,
            sink,
            _ -> {})
        .run(threads);
  }

  /// Reads as the other method does, but hands bad rows to `rejects`, from many threads. A bad
  /// file, such as one that is cut off or whose quotes are broken, is still an error.
  public Space read(
      int threads,
      Consumer<Chunk> sink,
      Consumer<String> warnings,
      Consumer<List<RejectedRow>> rejects) {
    return new ParallelFileReader(
            byPartition,
            new ChunkReader.Options(columns, true, warnings, keepText),
            inOrder,
            sink,
            rejects)
        .run(threads);
  }

  private static List<DropFile> expand(List<Path> paths) {
    var files = new ArrayList<DropFile>();
    var seen = new HashSet<Path>();
    for (Path path : paths) {
      try {
        for (DropFile file : Files.isDirectory(path) ? filesIn(path) : List.of(DropFile.of(path))) {
          // A pipe has no real path.
          if (!seen.add(file.isPipe() ? file.path() : file.path().toRealPath())) {
            throw new BadInputException(file.toString(), "it is given twice");
          }
          files.add(file);
        }
      } catch (IOException e) {
        throw BadInputException.unreadable(path.toString(), e);
      }
    }
    return files;
  }

  private static List<DropFile> filesIn(Path directory) throws IOException {
    List<DropFile> files = filesBelow(directory);
    if (files.isEmpty()) {
      throw new BadInputException(
          directory.toString(), "there is no CSV, Parquet or GeoJSON file in it");
    }
    return files;
  }

  /// Other things are often kept beside tables of drops: an area in GeoJSON, or a directory of
  /// results. So those are read only where there is no table. Directories such as `year=2026` are
  /// always part of the table.
  private static List<DropFile> filesBelow(Path directory) throws IOException {
    if (Files.isDirectory(directory.resolve("_delta_log"))) {
      throw new BadInputException(
          directory.toString(),
          "it is a Delta table, whose files include deleted rows; export it as plain Parquet");
    }
    List<Path> entries;
    try (Stream<Path> listed = Files.list(directory)) {
      entries = listed.sorted().toList();
    }
    List<DropFile> named =
        entries.stream()
            .filter(entry -> !Files.isDirectory(entry))
            .map(DropFile::of)
            .filter(file -> file.stem().isPresent())
            .toList();
    List<DropFile> tables = named.stream().filter(file -> !file.isGeoJson()).toList();
    var files = new ArrayList<>(withoutTwins(tables));
    for (Path entry : entries) {
      String name = String.valueOf(entry.getFileName());
      if (Files.isDirectory(entry)
          && !name.matches("(?s)[._].*")
          && !Files.exists(entry.resolve(PlanFiles.PLAN))
          && (tables.isEmpty() || name.contains("=") || DropFile.of(entry).stem().isPresent())) {
        files.addAll(filesBelow(entry));
      }
    }
    return files.isEmpty() ? withoutTwins(named) : files;
  }

  private static List<DropFile> withoutTwins(List<DropFile> files) {
    var byStem = new HashMap<String, DropFile>();
    for (DropFile file : files) {
      DropFile twin = byStem.put(file.stem().orElseThrow(), file);
      if (twin != null) {
        throw new BadInputException(
            file.toString(),
            "it may hold the same drops as %s; name the files that you mean".formatted(twin));
      }
    }
    return files;
  }
}
