package depot.cli.drops;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.cli.common.PipeSpool;
import depot.files.DropFile;
import depot.store.Digest;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/// The copies of pipes whose loads are unfinished. Only the same rows in the same order can finish
/// or retract a load, and a query may never give those again. So a copy outlives an interrupted
/// command, and the next one reads it in place of its own if that has the same lines.
///
/// A kept copy is a second link in the directory of its [PipeSpool], which only its owner can read.
final class KeptPipes {
  /// By the path that would keep it, each copy that has no earlier equal.
  private final Map<Path, Path> own = new HashMap<>();

  /// The kept copies with the same lines. One with other lines may be another load's.
  private final List<Path> earlier = new ArrayList<>();

  /// Replaces the bytes of each copy of a pipe with those of a kept one that has the same lines.
  ///
  /// @param purpose what tells this command from others
  /// @param notes is told of the kept copies that have other lines
  void adoptEarlier(Collection<DropFile> files, List<String> purpose, Consumer<String> notes)
      throws IOException {
    for (DropFile file : files) {
      if (file.content().equals(file.path())) {
        continue;
      }
      String key = String.join("\0", purpose) + "\0" + file.path();
      Path keeper =
          file.content().resolveSibling("unfinished-" + Digest.of(List.of(key.getBytes(UTF_8))));
      List<Path> kept = namesakesOf(keeper);
      if (!adoptAny(kept, file.content())) {
        own.put(keeper, file.content());
        kept.forEach(other ->
            notes.accept(
                "%s has other lines than in an interrupted run, whose copy is %s. To finish or retract that run's load, give the copy as the file, and then delete it"
                    .formatted(file, other)));
      }
    }
  }

  /// Call it before any load is opened.
  void keep() throws IOException {
    for (Map.Entry<Path, Path> copy : own.entrySet()) {
      try {
        Files.createLink(copy.getKey(), copy.getValue());
      } catch (FileSystemException | UnsupportedOperationException _) {
        // Where there are no hard links, the rows can be saved all the same.
      }
    }
  }

  /// After a refusal, when the loads that are unfinished are an earlier command's.
  void forgetOwn() throws IOException {
    for (Path keeper : own.keySet()) {
      Files.deleteIfExists(keeper);
    }
  }

  /// Once the loads are complete, or retracted.
  void forgetAll() throws IOException {
    forgetOwn();
    for (Path kept : earlier) {
      Files.deleteIfExists(kept);
      // The directory stays if it has more, since its command may still be running.
      var _ = kept.resolveSibling("").toFile().delete();
    }
  }

  private static List<Path> namesakesOf(Path keeper) throws IOException {
    var found = new ArrayList<Path>();
    try (Stream<Path> spools = Files.list(keeper.resolveSibling("..").normalize())) {
      for (Path spool : spools.sorted().toList()) {
        Path kept = spool.resolve(keeper.getFileName());
        if (String.valueOf(spool.getFileName()).startsWith(PipeSpool.DIRECTORY_PREFIX)
            && Files.isReadable(kept)) {
          found.add(kept);
        }
      }
    } catch (AccessDeniedException _) {
      // Some temporary directories can be written and not listed.
    }
    return found;
  }

  private boolean adoptAny(List<Path> kept, Path copy) throws IOException {
    boolean adopted = false;
    for (Path candidate : kept) {
      Path link = copy.resolveSibling("earlier");
      try {
        Files.createLink(link, candidate);
        if (sumOfLines(link).equals(sumOfLines(copy))) {
          if (!adopted) {
            Files.move(link, copy, ATOMIC_MOVE);
          }
          adopted = true;
          earlier.add(candidate);
        }
      } catch (NoSuchFileException _) {
        // Its command was still running, and has finished.
      } finally {
        Files.deleteIfExists(link);
      }
    }
    return adopted;
  }

  /// The same for the same lines in any order, gzipped or not.
  private static Digest sumOfLines(Path file) throws IOException {
    try (InputStream packed = Files.newInputStream(file)) {
      return sumOfLines(new GZIPInputStream(packed));
    } catch (ZipException | EOFException _) {
      return sumOfLines(Files.newInputStream(file));
    }
  }

  private static Digest sumOfLines(InputStream text) throws IOException {
    long high = 0;
    long low = 0;
    try (var lines = new BufferedReader(new InputStreamReader(text, ISO_8859_1))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        Digest hash = Digest.of(List.of(line.getBytes(ISO_8859_1)));
        high += hash.high();
        low += hash.low();
      }
    }
    return new Digest(high, low);
  }
}
