package depot.index;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/// Collects the bytes of a segment on the heap.
final class HeapSink implements Segment.Sink {
  private byte[] all = new byte[1024];
  private int size;

  @Override
  public void append(byte[] bytes, int length) {
    int needed = Math.addExact(size, length);
    if (needed > all.length) {
      all = Arrays.copyOf(all, Math.max(needed, size + size / 2));
    }
    System.arraycopy(bytes, 0, all, size, length);
    size = needed;
  }

  Segment segment() {
    return Segment.open(MemorySegment.ofArray(Arrays.copyOf(all, size)));
  }
}
