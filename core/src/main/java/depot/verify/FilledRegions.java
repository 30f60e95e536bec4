package depot.verify;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// The parts of a [CentreRegion] that one share's drops fill by themselves, as a tree of its
/// halves. Every share halves alike, so their trees can be united.
final class FilledRegions {
  private static final int LOWER = 1;
  private static final int UPPER = 2;
  private static final int WHOLE = 4;

  private boolean whole;
  private @Nullable FilledRegions lower;
  private @Nullable FilledRegions upper;

  static FilledRegions whole() {
    var regions = new FilledRegions();
    regions.whole = true;
    return regions;
  }

  /// Null stands for no part, here and in [#half].
  static @Nullable FilledRegions of(@Nullable FilledRegions lower, @Nullable FilledRegions upper) {
    if (lower == null && upper == null) {
      return null;
    }
    var regions = new FilledRegions();
    regions.lower = lower;
    regions.upper = upper;
    regions.collapse();
    return regions;
  }

  boolean isWhole() {
    return whole;
  }

  boolean isEmpty() {
    return !whole && lower == null && upper == null;
  }

  @Nullable FilledRegions half(boolean isUpper) {
    return whole ? this : isUpper ? upper : lower;
  }

  void write(DataOutput out) throws IOException {
    out.writeByte(whole ? WHOLE : (lower == null ? 0 : LOWER) | (upper == null ? 0 : UPPER));
    if (lower != null) {
      lower.write(out);
    }
    if (upper != null) {
      upper.write(out);
    }
  }

  /// Adds the parts that another tree has written.
  void read(DataInput in) throws IOException {
    int parts = in.readByte();
    whole |= parts == WHOLE;
    if ((parts & LOWER) != 0) {
      lower = lower == null ? new FilledRegions() : lower;
      lower.read(in);
    }
    if ((parts & UPPER) != 0) {
      upper = upper == null ? new FilledRegions() : upper;
      upper.read(in);
    }
    collapse();
  }

  private void collapse() {
    whole |= lower != null && lower.whole && upper != null && upper.whole;
    if (whole) {
      lower = null;
      upper = null;
    }
  }
}
