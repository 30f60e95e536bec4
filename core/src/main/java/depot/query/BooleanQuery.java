package depot.query;

import java.nio.ByteBuffer;
import java.util.BitSet;

/// A query whose result is a set of bits, each the logical OR over the partitions.
public interface BooleanQuery extends PartitionQuery<BitSet> {
  int bitCount();

  @Override
  default BitSet emptyResult() {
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
    if (answers.length() > bitCount()) {
      throw new IllegalArgumentException(
          "%s answers to %s questions".formatted(answers.length(), bitCount()));
    }
    return answers;
  }
}
