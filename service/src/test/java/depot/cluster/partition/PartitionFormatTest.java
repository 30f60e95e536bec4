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
    FormatSamples.checkCodec("leader request", LeaderHints.Request.class);
    FormatSamples.checkCodec("lookup request", ShardLookups.Request.class);
    FormatSamples.checkCodec("leader hint", LeaderHints.Hint.class);
    FormatSamples.checkCodec("local pin request", QuorumPins.Request.class);
    FormatSamples.checkCodec("local pin", QuorumPins.Answer.class);
    FormatSamples.checkCodec("page request", DropExporter.PageRequest.class);
    FormatSamples.checkCodec("receipts request", DropExporter.ReceiptsRequest.class);
    FormatSamples.checkCodec("read statuses", DropExporter.ReadStatus[].class);
    FormatSamples.checkCodec("digest request", DropExporter.DigestRequest.class);
    FormatSamples.checkCodec("digest reply", DropExporter.DigestReply.class);
    FormatSamples.checkCodec("erasure state", DropExporter.ErasureState.class);
  }
}
