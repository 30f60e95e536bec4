package depot.cluster.archive;

import depot.cluster.FormatSamples;
import depot.plan.Question;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ArchiveFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkJson("archive entry", PlanChainCommand.class);
    FormatSamples.checkJson("records entry", RecordCommand.class);
    FormatSamples.checkJson("archive reply", PlanChainReply.class);
    FormatSamples.checkCodec("stored plans", PlanBodyClient.Stored.class);
    FormatSamples.checkCodec("body request", PlanBodyClient.BodyRequest.class);
    FormatSamples.checkJson("question kinds", Question.Kind[].class);
    FormatSamples.check(
        "archive checkpoint",
        PlanChain.class,
        saved -> {
          var chain = new PlanChain();
          chain.restore(saved);
          return chain;
        },
        PlanChain::save);
  }
}
