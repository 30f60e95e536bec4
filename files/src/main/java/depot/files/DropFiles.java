package depot.files;

import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.RowRules;
import depot.formats.RowText;
import depot.geometry.Drops;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/// Files of drops: CSV as in [DropCsv], GeoJSON, either of them gzipped, Parquet or GeoParquet.
/// Each is a partition, unless a column says otherwise.
///
/// @param byPartition each file under its partition. A further file that is named for the same
///   partition is under a number that no other has, so see [#partitions]
/// @param inOrder whether a reader gets each file's chunks one at a time, in the file's order
/// @param keepText whether chunks have all the fields of their rows
/// @param joined whether the files are also read one after another, as if they were one
public record DropFiles(
    SortedMap<Integer, DropFile> byPartition,
    ColumnMapping columns,
    boolean inOrder,
    boolean keepText,
    boolean joined) {
  /// Consecutive rows of one file, with at least one drop. The same file always gives the same
  /// chunks.
  ///
  /// @param number rises along the file
  /// @param byPartition the same drops, split by partition and in their order
  /// @param bytes how much of the file they took
  /// @param texts a row for each drop, if text is kept; otherwise empty
  /// @param partitions the same for the drops' partitions
  /// @param plane the reference system of Euclidean drops, if the file declares one
  /// @param letNextIn where chunks come in order, lets the next reach the sink before this returns
  public record Chunk(
      DropFile file,
      long number,
      Drops drops,
      SortedMap<Integer, Drops> byPartition,
      long bytes,
      List<RowText> texts,
      int[] partitions,
      Optional<String> plane,
      Runnable letNextIn) {}

  public DropFiles(SortedMap<Integer, DropFile> byPartition, ColumnMapping columns) {
    this(byPartition, columns, false);
  }

  public DropFiles(
      SortedMap<Integer, DropFile> byPartition, ColumnMapping columns, boolean inOrder) {
    this(byPartition, columns, inOrder, false, false);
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

  /// Every `17.csv` is partition 17. Any other file takes its position in the list, from 0, or if
  /// that is another file's number, the next that is free. A directory stands for its files of
  /// drops, and `-` for the standard input.
  ///
  /// @throws BadInputException if a file is absent, or is given twice and so would count twice
  public static DropFiles of(List<Path> paths, ColumnMapping columns) {
    List<DropFile> files = expand(paths);
    for (DropFile file : files) {
      if (columns.partition().isEmpty() && file.isNamedForTwoPartitions()) {
        throw new BadInputException(
            file.toString(),
            "it is named for one partition, and its directory for another; rename one of them");
      }
    }
    var byNumber = new TreeMap<Integer, DropFile>();
    files.forEach(file -> file.partitionInName().ifPresent(it -> byNumber.putIfAbsent(it, file)));
    int free = 0;
    for (int position = 0; position < files.size(); position++) {
      DropFile file = files.get(position);
      if (!file.equals(byNumber.get(file.partitionInName().orElse(-1)))) {
        free = Math.max(free, position);
        while (byNumber.containsKey(free)) {
          free++;
        }
        byNumber.put(free, file);
      }
    }
    return new DropFiles(byNumber, columns);
  }

  /// The files' partitions, if no column says otherwise.
  public SortedSet<Integer> partitions() {
    var partitions = new TreeSet<Integer>();
    byPartition.forEach((number, file) -> partitions.add(file.partitionInName().orElse(number)));
    return partitions;
  }

  /// The files of some partitions, of which one must be among the [#partitions].
  public DropFiles only(Set<Integer> partitions) {
    var wanted = new TreeMap<>(byPartition);
    wanted
        .entrySet()
        .removeIf(it -> !partitions.contains(it.getValue().partitionInName().orElse(it.getKey())));
    return new DropFiles(wanted, columns, inOrder, keepText, joined);
  }

  /// The same files read as tables: in order, with every field, and each row once whatever its
  /// count or its weight.
  public DropFiles asTables() {
    return new DropFiles(
        byPartition,
        columns.withCount(Optional.empty()).withWeight(Optional.empty()),
        true,
        true,
        joined);
  }

  /// The same files read as one, in the order of their names. They are under no partitions.
  public DropFiles asOne() {
    var byName = new TreeMap<Integer, DropFile>();
    byPartition.values().stream()
        .sorted(Comparator.comparing(DropFile::toString))
        .forEachOrdered(file -> byName.put(byName.size(), file));
    return new DropFiles(byName, columns, true, keepText, true);
  }

  /// The same files read one after another, each still under its partition.
  public DropFiles inTurn() {
    return new DropFiles(byPartition, columns, true, keepText, true);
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
    return read(threads, sink, ReadOptions.strict(warnings));
  }

  /// The same, with other options. A bad file, such as one that is cut off or whose quotes are
  /// broken, is an error even if rejects are kept.
  public Space read(int threads, Consumer<Chunk> sink, ReadOptions options) {
    return new ParallelFileReader(this, options, sink).run(threads);
  }

  /// The space of the first file that is no pipe, by its header alone.
  public Optional<Space> peekSpace() {
    for (DropFile file : byPartition.values()) {
      if (!file.isPipe()) {
        RowRules rules = ReadOptions.strict(_ -> {}).rulesFor(file);
        var options = new ChunkReader.Options(columns.withoutPartition(), rules, _ -> {}, false);
        try (ChunkReader reader = ChunkReader.open(file, options)) {
          return Optional.of(reader.header().space());
        } catch (BadInputException | IOException _) {
          // If the file is bad, reading it will say so.
        }
      }
    }
    return columns.space();
  }

  private static List<DropFile> expand(List<Path> paths) {
    var files = new ArrayList<DropFile>();
    var seen = new HashMap<Object, DropFile>();
    for (Path path : paths) {
      try {
        for (DropFile file :
            Files.isDirectory(path) ? DropDirectory.files(path) : List.of(DropFile.of(path))) {
          DropFile earlier = seen.put(identity(file), file);
          if (earlier != null) {
            throw new BadInputException(
                file.toString(),
                "it is given twice" + (earlier.equals(file) ? "" : ", also as " + earlier));
          }
          files.add(file);
        }
      } catch (IOException e) {
        throw BadInputException.unreadable(path.toString(), e);
      }
    }
    return files;
  }

  /// The same by any name or link.
  private static Object identity(DropFile file) throws IOException {
    if (file.isPipe()) {
      return file.path();
    }
    Object key = Files.readAttributes(file.path(), BasicFileAttributes.class).fileKey();
    return key != null ? key : file.path().toRealPath();
  }
}
