package depot.cli.drops;

import depot.geometry.Points;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/// A few hashes by which a file is recognised after it was edited, added to, sorted or converted.
///
/// One drop proves nothing, since drops repeat at addresses; a *stretch* of them in the same order
/// does. A file leaves the hashes of its first and last stretch, and the least few of all the
/// others, which a copy shares wherever it was edited (Broder's min-wise sample). It looks for many
/// more than it leaves, so that it is recognised even when it has grown tenfold. Not safe for
/// threads.
final class Likeness {
  /// Two days' files that are both sorted by address share short stretches by chance.
  private static final int LONG_STRETCH = 16;

  private static final int SHORT_STRETCH = 3;

  /// One edit could break every long stretch of a file with fewer places.
  private static final int FEW_PLACES = 4 * LONG_STRETCH;

  /// A longer file is compared with short ones by its opening alone.
  private static final int SOME_PLACES = 1_024;

  private static final int LEAST_LEFT = 8;
  private static final int LEAST_SOUGHT = 64;
  private static final long BASE = 0x9E3779B97F4A7C15L;

  /// The hashes of the stretches of one length.
  private static final class Stretches {
    /// The first and the last of each chunk.
    private final NavigableMap<Long, List<Long>> ends = new TreeMap<>();

    private final NavigableSet<Long> least = new TreeSet<>();

    void add(long chunk, long[] hashes) {
      if (hashes.length > 0) {
        ends.put(chunk, List.of(hashes[0], hashes[hashes.length - 1]));
      }
      long bar = least.size() < LEAST_SOUGHT ? Long.MAX_VALUE : least.last();
      for (long hash : hashes) {
        if (hash <= bar && least.add(hash) && least.size() > LEAST_SOUGHT) {
          least.pollLast();
          bar = least.last();
        }
      }
    }

    Stream<Long> sample(int count) {
      return ends.isEmpty()
          ? Stream.empty()
          : Stream.concat(
              Stream.of(
                  ends.firstEntry().getValue().getFirst(), ends.lastEntry().getValue().getLast()),
              least.stream().limit(count));
    }
  }

  private final long salt;
  private final Stretches longOnes = new Stretches();
  private final Stretches shortOnes = new Stretches();
  private final NavigableMap<Long, long[]> openings = new TreeMap<>();
  private long places;
  private long inAnyOrder;

  /// @param salt files with different ones are never alike
  Likeness(long salt) {
    this.salt = salt;
  }

  /// Takes the chunks of the file, in any order.
  ///
  /// @param drops the [#hashes] of its drops
  void add(long chunk, long[] drops) {
    inAnyOrder += Arrays.stream(drops).sum();
    long[] visited = withoutRepeats(drops);
    places += visited.length;
    openings.put(chunk, Arrays.copyOf(visited, Math.min(visited.length, SHORT_STRETCH)));
    longOnes.add(chunk, stretches(visited, LONG_STRETCH));
    if (places < SOME_PLACES) {
      shortOnes.add(chunk, stretches(visited, SHORT_STRETCH));
    }
  }

  /// What this file's batches carry.
  List<String> marksLeft() {
    return marks(
        places < SHORT_STRETCH
            ? Stream.of(opening().getLast())
            : (places < FEW_PLACES ? shortOnes : longOnes).sample(LEAST_LEFT));
  }

  /// What another file has probably left, if it shares much with this one.
  List<String> marksSought() {
    Stream<Long> ofShortFiles = shortOnes.sample(LEAST_SOUGHT).filter(_ -> places < SOME_PLACES);
    return marks(
        Stream.of(opening().stream(), ofShortFiles, longOnes.sample(LEAST_SOUGHT))
            .flatMap(hashes -> hashes));
  }

  /// One for each drop.
  static long[] hashes(Points drops) {
    var hashes = new long[drops.size()];
    double[] coordinates = drops.coordinates();
    int axes = drops.space().axes();
    for (int drop = 0; drop < hashes.length; drop++) {
      long hash = BASE;
      for (int axis = 0; axis < axes; axis++) {
        // Adding zero makes -0.0 the same as 0.0.
        hash = mix(hash + Double.doubleToRawLongBits(coordinates[drop * axes + axis] + 0.0));
      }
      hashes[drop] = hash;
    }
    return hashes;
  }

  /// The finaliser of SplitMix64.
  static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /// The first stretch of each length up to the short one.
  private List<Long> opening() {
    long[] first = openings.firstEntry().getValue();
    var hashes = new ArrayList<Long>();
    for (int length = 1; length <= first.length; length++) {
      hashes.add(stretches(first, length)[0]);
    }
    return hashes;
  }

  private List<String> marks(Stream<Long> hashes) {
    return Stream.concat(Stream.of(inAnyOrder), hashes)
        .distinct()
        .map(hash -> HexFormat.of().toHexDigits(mix(hash + salt)))
        .toList();
  }

  private static long[] withoutRepeats(long[] drops) {
    var visited = new long[drops.length];
    int count = 0;
    for (long drop : drops) {
      if (count == 0 || visited[count - 1] != drop) {
        visited[count++] = drop;
      }
    }
    return Arrays.copyOf(visited, count);
  }

  /// Rabin and Karp's rolling hash.
  private static long[] stretches(long[] visited, int length) {
    var hashes = new long[Math.max(0, visited.length - length + 1)];
    long rolling = 0;
    long leaving = 1;
    for (int place = 0; place < visited.length; place++) {
      rolling = rolling * BASE + visited[place];
      if (place < length) {
        leaving *= BASE;
      } else {
        rolling -= leaving * visited[place - length];
      }
      if (place >= length - 1) {
        hashes[place - length + 1] = mix(rolling + length);
      }
    }
    return hashes;
  }
}
