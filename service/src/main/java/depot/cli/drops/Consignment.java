package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.format.BadInputException;
import depot.client.format.DropFile;
import depot.client.format.DropFiles;
import depot.geometry.Points;
import depot.store.Digest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One file on its way into a cluster, known by its drops alone. The same drops in the same chunks
/// get the same batch ids, whatever the file is called. Safe for any number of threads; every chunk
/// must be noted before anything else is asked.
final class Consignment {
  private final DropFile file;
  private final String label;
  private final Likeness likeness;
  private final SortedMap<Long, Long> hashByChunk = new TreeMap<>();
  private final SortedSet<Integer> partitions = new TreeSet<>();
  private @Nullable String name;

  /// @param label files under different labels have nothing in common
  Consignment(DropFile file, String label) {
    this.file = file;
    this.label = label;
    this.likeness = new Likeness(Digest.of(List.of(label.getBytes(UTF_8))).high());
  }

  void note(DropFiles.Chunk chunk, SortedMap<Integer, Points> dealt) {
    long[] drops = Likeness.hashes(chunk.drops());
    long hash = hashOf(dealt);
    synchronized (this) {
      likeness.add(chunk.number(), drops);
      hashByChunk.put(chunk.number(), hash);
      partitions.addAll(dealt.keySet());
    }
  }

  /// The start of the ids of a chunk's batches.
  String idOf(DropFiles.Chunk chunk, SortedMap<Integer, Points> dealt) {
    Long hash = hashOf(dealt);
    synchronized (this) {
      if (!hash.equals(hashByChunk.get(chunk.number()))) {
        throw new BadInputException(file.toString(), "it changed while it was being read");
      }
      return name() + "-" + chunk.number();
    }
  }

  DropFile file() {
    return file;
  }

  synchronized List<Integer> partitions() {
    return List.copyOf(partitions);
  }

  /// The mark of exactly this content.
  synchronized String name() {
    if (name == null) {
      name = "file-" + Digest.of(List.of((hashByChunk + label).getBytes(UTF_8)));
    }
    return name;
  }

  /// Every batch carries them all, so that a load that was cut short is recognised too.
  synchronized List<String> marksLeft() {
    return Stream.concat(Stream.of(name()), likeness.marksLeft().stream()).toList();
  }

  synchronized List<String> marksSought() {
    return likeness.marksSought();
  }

  private static long hashOf(SortedMap<Integer, Points> dealt) {
    long hash = 0;
    for (Map.Entry<Integer, Points> share : dealt.entrySet()) {
      hash = Likeness.mix(hash + share.getKey() + 1);
      for (long drop : Likeness.hashes(share.getValue())) {
        hash = Likeness.mix(hash + drop);
      }
    }
    return hash;
  }
}
