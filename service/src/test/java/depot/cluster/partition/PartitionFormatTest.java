package depot.cluster.partition;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PartitionFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkBinary("partition entry", Command.class, Command::decode, Command::encode);
    FormatSamples.checkBinary("partition reply", Answer.class, Answer::decode, Answer::encode);
    FormatSamples.checkJson("partition reply kinds", Answer.Kind[].class);
  }
}
