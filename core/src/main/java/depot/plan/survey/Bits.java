package depot.plan.survey;

import java.nio.ByteBuffer;
import java.util.BitSet;

/// The result of a survey that asks several things, to each of which any partition may say yes.
final class Bits {
  private Bits() {}

  static BitSet union(BitSet left, BitSet right) {
    var either = (BitSet) left.clone();
    either.or(right);
    return either;
  }

  static BitSet decode(ByteBuffer bytes, int asked) {
    BitSet answers = BitSet.valueOf(bytes);
    bytes.position(bytes.limit());
    if (answers.length() > asked) {
      throw new IllegalArgumentException(
          "%s answers to %s questions".formatted(answers.length(), asked));
    }
    return answers;
  }
}
