package depot.cluster.tree;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TreeFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkCodec("tree request", TreeRequest.Header.class);
    FormatSamples.checkCodec("tree operations", TreeOperation.Kind[].class);
    FormatSamples.checkCodec("query priorities", AggregationTree.Priority[].class);
    FormatSamples.checkCodec("tree response", TreeResponse.Header.class);
  }
}
