package depot.store;

import depot.geometry.Points;
import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// An immutable set of places in at most a mebibyte. It may take another place for one of its own,
/// but never misses one.
///
/// A few places are kept as 64-bit hashes, and more in a Bloom filter. That errs for 2 in 10⁹ other
/// places if it has 70,000, for 2% if it has a million, and for nearly all if it has five million.
/// Places are rounded to about a centimetre on the Earth, and to single precision elsewhere.
///
/// ```
/// filter = everything:1 count:4 hash:8* count:4 word:8*
/// ```
public final class PlaceFilter {
  public static final PlaceFilter EMPTY = new PlaceFilter(false, new long[0], new long[0]);

  /// For places that are no longer known.
  public static final PlaceFilter EVERYTHING = new PlaceFilter(true, new long[0], new long[0]);

  private static final int MAX_HASHES = 1 << 14;
  private static final int WORDS = 1 << 17;
  private static final int BITS_PER_PLACE = 7;
  private static final double MAX_PRECISE_ERROR_RATE = 1e-7;
  private static final double CELLS_PER_DEGREE = 0x1p23;

  /// A search may round a site off its drop, and so into the next cell. This part of a coordinate
  /// is far more than that rounding, and far less than a cell.
  private static final double SLACK = 1e-12;

  private final boolean everything;
  private final long[] hashes;
  private final long[] words;

  private PlaceFilter(boolean everything, long[] hashes, long[] words) {
    this.everything = everything;
    this.hashes = hashes;
    this.words = words;
  }

  public PlaceFilter with(Points places) {
    return merged(
        IntStream.range(0, places.size()).mapToLong(i -> hash(places, i, 0)), EMPTY.words);
  }

  public PlaceFilter union(PlaceFilter other) {
    return other.everything ? other : merged(Arrays.stream(other.hashes), other.words);
  }

  private PlaceFilter merged(LongStream moreHashes, long[] moreWords) {
    if (everything) {
      return this;
    }
    long[] all = LongStream.concat(Arrays.stream(hashes), moreHashes).toArray();
    if (all.length <= MAX_HASHES && words.length == 0 && moreWords.length == 0) {
      return new PlaceFilter(false, Arrays.stream(all).sorted().distinct().toArray(), words);
    }
    long[] bits = Arrays.copyOf(words, WORDS);
    for (int word = 0; word < moreWords.length; word++) {
      bits[word] |= moreWords[word];
    }
    for (long hash : all) {
      for (int probe = 0; probe < BITS_PER_PLACE; probe++) {
        int bit = bit(hash, probe);
        bits[bit / Long.SIZE] |= 1L << bit;
      }
    }
    return new PlaceFilter(false, EMPTY.hashes, bits);
  }

  public boolean isEmpty() {
    return !everything && hashes.length == 0 && words.length == 0;
  }

  /// Whether it errs for fewer than one in ten million other places. It counts every bit.
  public boolean isPrecise() {
    double set = Arrays.stream(words).map(Long::bitCount).sum() / (double) (WORDS * Long.SIZE);
    return !everything && Math.pow(set, BITS_PER_PLACE) < MAX_PRECISE_ERROR_RATE;
  }

  public boolean mayContain(Points places, int place) {
    if (everything || isEmpty()) {
      return everything;
    }
    // Each axis has a digit in base 3: as it is, a little more, or a little less.
    int variants = (int) Math.pow(3, places.space().axes());
    long own = hash(places, place, 0);
    for (int variant = 1; variant < variants; variant++) {
      long hash = hash(places, place, variant);
      if (hash != own && mayContain(hash)) {
        return true;
      }
    }
    return mayContain(own);
  }

  private boolean mayContain(long hash) {
    if (words.length == 0) {
      return Arrays.binarySearch(hashes, hash) >= 0;
    }
    for (int probe = 0; probe < BITS_PER_PLACE; probe++) {
      int bit = bit(hash, probe);
      if ((words[bit / Long.SIZE] & (1L << bit)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int bit(long hash, int probe) {
    return (int) mix(hash + probe) & (WORDS * Long.SIZE - 1);
  }

  private static long hash(Points places, int place, int variant) {
    long hash = 0;
    for (int axis = 0, digits = variant; axis < places.space().axes(); axis++, digits /= 3) {
      double moved = places.coordinate(place, axis) * (1 + SLACK * ((digits + 1) % 3 - 1));
      long cell =
          places.space() == Space.GEO
              ? Math.round(moved * CELLS_PER_DEGREE)
              : Float.floatToIntBits((float) moved + 0f);
      hash = mix(hash + cell);
    }
    return hash;
  }

  /// SplitMix64's step. Filters are stored, so it is part of their format.
  private static long mix(long value) {
    long z = value + 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  int bytes() {
    return 1 + 2 * Integer.BYTES + Long.BYTES * (hashes.length + words.length);
  }

  void write(ByteBuffer bytes) {
    bytes.put((byte) (everything ? 1 : 0)).putInt(hashes.length);
    Arrays.stream(hashes).forEachOrdered(bytes::putLong);
    bytes.putInt(words.length);
    Arrays.stream(words).forEachOrdered(bytes::putLong);
  }

  static PlaceFilter read(ByteBuffer bytes) {
    var filter = new PlaceFilter(bytes.get() != 0, readLongs(bytes), readLongs(bytes));
    if (filter.words.length != 0 && filter.words.length != WORDS) {
      throw new IllegalArgumentException("a filter of %s words".formatted(filter.words.length));
    }
    return filter;
  }

  private static long[] readLongs(ByteBuffer bytes) {
    int count = bytes.getInt();
    if (count < 0 || count > WORDS) {
      throw new IllegalArgumentException("a filter with %s numbers".formatted(count));
    }
    var numbers = new long[count];
    Arrays.setAll(numbers, _ -> bytes.getLong());
    return numbers;
  }
}
