package depot.index;

/// An immutable multiset of drops, sorted in Z-order under a tree of bounding boxes.
public final class Segment {
  public long drops() {
    throw new UnsupportedOperationException();
  }
}
