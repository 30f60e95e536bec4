package depot.query;

import java.nio.ByteBuffer;
import java.util.BitSet;

/// A survey that asks several things, to each of which any partition may say yes.
public interface BooleanQuery extends PartitionQuery<BitSet> {
  int questions();

  @Override
  default BitSet nothing() {
    return new BitSet();
  }

  @Override
  default BitSet combine(BitSet left, BitSet right) {
    var either = (BitSet) left.clone();
    either.or(right);
    return either;
  }

  @Override
  default byte[] encodeResult(BitSet result) {
    return result.toByteArray();
  }

  @Override
  default BitSet decodeResult(ByteBuffer bytes) {
    BitSet answers = BitSet.valueOf(bytes);
    bytes.position(bytes.limit());
    if (answers.length() > questions()) {
      throw new IllegalArgumentException(
          "%s answers to %s questions".formatted(answers.length(), questions()));
    }
    return answers;
  }
}
