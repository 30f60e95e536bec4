package depot.client.format;

import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// CSV files of drops, one for each partition, in the format of [DropCsv].
public record DropFiles(SortedMap<Integer, Path> byPartition) {
  private static final Pattern NUMBERED = Pattern.compile("(\\d{1,9})\\.(?i:csv)");

  /// Consecutive rows of one file. The same file always gives the same chunks.
  ///
  /// @param bytes how much of the file they took
  public record Chunk(int partition, long firstLine, Points drops, int bytes) {}

  public DropFiles {
    if (byPartition.isEmpty()) {
      throw new IllegalArgumentException("there are no CSV files to read");
    }
    byPartition = Collections.unmodifiableSortedMap(new TreeMap<>(byPartition));
  }

  /// `17.csv` is partition 17, and any other file takes its position in the list, from 0. If that
  /// gives two files one number, all go by position. A directory stands for its CSV files.
  ///
  /// @throws BadInputException if a file is absent, or is given twice and so would count twice
  public static DropFiles of(List<Path> paths) {
    List<Path> files = expand(paths);
    var byName = new TreeMap<Integer, Path>();
    var byPosition = new TreeMap<Integer, Path>();
    for (Path file : files) {
      byName.put(partitionNamedBy(file).orElse(byPosition.size()), file);
      byPosition.put(byPosition.size(), file);
    }
    return new DropFiles(byName.size() == files.size() ? byName : byPosition);
  }

  public static OptionalInt partitionNamedBy(Path file) {
    Matcher name = NUMBERED.matcher(String.valueOf(file.getFileName()));
    return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
  }

  /// The size of all the files; a pipe counts as nothing.
  public long bytes() {
    return byPartition.values().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /// Reads every file once, and returns the space that they share.
  ///
  /// @param sink is called from many threads, in no order; if it throws, so does this method
  /// @param warnings hears of what is suspect but allowed
  /// @throws BadInputException naming the file, the line and the value of a bad row
  public Space read(int threads, Consumer<Chunk> sink, Consumer<String> warnings) {
    return new ParallelRead(byPartition, sink, warnings).run(threads);
  }

  private static List<Path> expand(List<Path> paths) {
    var files = new ArrayList<Path>();
    var seen = new HashSet<Path>();
    for (Path path : paths) {
      try {
        for (Path file : Files.isDirectory(path) ? csvFilesIn(path) : List.of(path)) {
          // A pipe has no real path.
          boolean special = Files.exists(file) && !Files.isRegularFile(file);
          if (!seen.add(special ? file : file.toRealPath())) {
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

  private static List<Path> csvFilesIn(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> files =
          entries.filter(file -> file.toString().matches(".*\\.(?i:csv)")).sorted().toList();
      if (files.isEmpty()) {
        throw new BadInputException(directory.toString(), "there is no CSV file in it");
      }
      return files;
    }
  }
}
