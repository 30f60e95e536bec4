package depot.cluster.partition;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PartitionFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkBinary(
        "partition entry",
        PartitionCommand.class,
        PartitionCommand::decode,
        PartitionCommand::encode);
    FormatSamples.checkBinary(
        "partition reply", PartitionReply.class, PartitionReply::decode, PartitionReply::encode);
    FormatSamples.checkJson("partition reply kinds", PartitionReply.Kind[].class);
  }
}
