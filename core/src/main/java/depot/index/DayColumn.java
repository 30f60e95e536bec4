package depot.index;

import depot.geometry.Days;
import depot.geometry.Weights;
import java.util.Arrays;

/// On which days of one month its drops fell: place by place, in the order of the month's tree,
/// which says how many drops each place has.
///
/// ```
/// column = block*                                      of 4,096 bytes, but for the last
/// block  = checksum:4 dropsBefore:8 entries:2 entry*   entries are packed from the lowest bit
/// entry  = day:5 count:gamma (power:2 steps:gamma)?    in bits; weight = steps · 10^power
/// ```
///
/// Entries have weights if the tree has. `gamma` is Elias's code, so a lone drop takes six bits.
final class DayColumn {
  static final int BLOCK_BYTES = 4_096;
  private static final int DROPS_BEFORE_OFFSET = 4;
  private static final int ENTRIES_OFFSET = 12;
  private static final int HEADER_BYTES = 14;
  private static final int MAX_ENTRY_BYTES = 33;

  /// Room for one forged entry, and for the last access, to overhang a block.
  private static final int SPARE_BYTES = 64;

  private static final int DAY_BITS = 5;
  private static final int POWER_BITS = 2;
  private static final long[] WEIGHT_STEPS = {1, 10, 100, Weights.UNIT};

  private DayColumn() {}

  static final class Writer {
    private final boolean weighted;
    private final Segment.Sink sink;
    private final byte[] block = new byte[BLOCK_BYTES + SPARE_BYTES];
    private int bit = HEADER_BYTES * Byte.SIZE;
    private int entries;
    private long drops;
    private long written;

    Writer(boolean weighted, Segment.Sink sink) {
      this.weighted = weighted;
      this.sink = sink;
    }

    /// @param dayOfMonth from 0
    void add(int dayOfMonth, long count, long weight) {
      if (bit > (BLOCK_BYTES - MAX_ENTRY_BYTES) * Byte.SIZE) {
        endBlock(BLOCK_BYTES);
      }
      put(dayOfMonth, DAY_BITS);
      putGamma(count);
      if (weighted) {
        int power = WEIGHT_STEPS.length - 1;
        while (weight % WEIGHT_STEPS[power] != 0) {
          power--;
        }
        put(power, POWER_BITS);
        putGamma(weight / WEIGHT_STEPS[power]);
      }
      entries++;
      drops += count;
    }

    void finish() {
      endBlock(Math.ceilDiv(bit, Byte.SIZE));
    }

    private void endBlock(int length) {
      bit = ENTRIES_OFFSET * Byte.SIZE;
      put(entries, Short.SIZE);
      SegmentFormat.writeChecksum(block, length, written);
      sink.append(block, length);
      written += length;
      entries = 0;
      Arrays.fill(block, (byte) 0);
      SegmentFormat.LONG.set(block, DROPS_BEFORE_OFFSET, drops);
    }

    private void putGamma(long value) {
      int lowBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
      bit += lowBits;
      put(1, 1);
      for (int done = 0; done < lowBits; done += Integer.SIZE) {
        put(value >>> done, Math.min(Integer.SIZE, lowBits - done));
      }
    }

    /// @param width at most 32
    private void put(long value, int width) {
      long old = (long) SegmentFormat.LONG.get(block, bit >>> 3);
      SegmentFormat.LONG.set(block, bit >>> 3, old | (value & ((1L << width) - 1)) << (bit & 7));
      bit += width;
    }
  }

  /// For one thread. It is quickest if the places come in order.
  static final class Reader {
    private final SegmentMonth month;
    private final int firstDay;
    private final boolean weighted;
    private final byte[] block = new byte[BLOCK_BYTES + SPARE_BYTES];
    private long index = -1;
    private int bit;
    private int entriesLeft;

    /// How many drops come before the next entry.
    private long position;

    /// How many come before the next block; 0 unless a search has found that out.
    private long blockEnd;

    Reader(SegmentMonth month, boolean weighted) {
      this.month = month;
      this.firstDay = Days.firstOf(month.number);
      this.weighted = weighted;
    }

    /// Adds the days of one place to some totals.
    ///
    /// @param dropsBefore those of the month's earlier places
    /// @param sign -1 to take them away
    void addTo(DayTotals totals, long dropsBefore, long count, long weight, int sign) {
      if (Integer.bitCount(month.dayMask) == 1) {
        totals.add(
            firstDay + Integer.numberOfTrailingZeros(month.dayMask), sign * count, sign * weight);
        return;
      }
      if (dropsBefore < position || (dropsBefore > position && dropsBefore >= blockEnd)) {
        findBlock(dropsBefore);
      }
      long counted = 0;
      long weighed = 0;
      while (position < dropsBefore + count) {
        if (entriesLeft == 0) {
          load(index + 1);
        }
        entriesLeft--;
        require(bit < BLOCK_BYTES * Byte.SIZE);
        int day = (int) take(DAY_BITS);
        long drops = takeGamma();
        long thousandths =
            weighted ? WEIGHT_STEPS[(int) take(POWER_BITS)] * takeGamma() : drops * Weights.UNIT;
        require((month.dayMask >>> day & 1) == 1 && drops <= month.drops - position);
        if (position >= dropsBefore) {
          require(Segment.canWeigh(drops, thousandths) && thousandths <= weight - weighed);
          totals.add(firstDay + day, sign * drops, sign * thousandths);
          counted += drops;
          weighed += thousandths;
        }
        position += drops;
      }
      require(counted == count && weighed == weight);
    }

    private void findBlock(long drops) {
      long low = 0;
      long high = Math.ceilDiv(month.column.byteSize(), BLOCK_BYTES);
      long end = Long.MAX_VALUE;
      while (high - low > 1) {
        load((low + high) >>> 1);
        if (position <= drops) {
          low = index;
        } else {
          high = index;
          end = position;
        }
      }
      load(low);
      blockEnd = end;
    }

    private void load(long wanted) {
      long offset = wanted * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, month.column.byteSize() - offset);
      require(length > HEADER_BYTES);
      SegmentFormat.readChecked(month.column, 0, offset, block, length);
      index = wanted;
      blockEnd = 0;
      position = (long) SegmentFormat.LONG.get(block, DROPS_BEFORE_OFFSET);
      bit = ENTRIES_OFFSET * Byte.SIZE;
      entriesLeft = (int) take(Short.SIZE);
      require(entriesLeft > 0 && position >= 0);
    }

    private long takeGamma() {
      int lowBits = 0;
      while (take(1) == 0) {
        require(++lowBits < Long.SIZE - 1);
      }
      long value = 1L << lowBits;
      for (int done = 0; done < lowBits; done += Integer.SIZE) {
        value |= take(Math.min(Integer.SIZE, lowBits - done)) << done;
      }
      return value;
    }

    /// @param width at most 32
    private long take(int width) {
      long value = (long) SegmentFormat.LONG.get(block, bit >>> 3) >>> (bit & 7);
      bit += width;
      return value & ((1L << width) - 1);
    }

    private void require(boolean holds) {
      if (!holds) {
        throw new DamagedSegmentException(
            "block %s of the days of %s does not fit its places"
                .formatted(index, Days.yearMonth(month.number)));
      }
    }
  }
}
