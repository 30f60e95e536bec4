package depot.cluster.jobs;

import depot.cluster.FormatSamples;
import depot.cluster.archive.Requester;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PlanningFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkJson("request state", RequestState.class);
    FormatSamples.checkJson("request note", RequestNotes.Note.class);
    FormatSamples.checkCodec("request to a planner", PlanJobServer.Poll.class);
    FormatSamples.checkCodec("reply of a planner", PlanJobServer.PollReply.class);
    FormatSamples.checkCodec("update of a draft", DraftUpdate.Header.class);
    FormatSamples.checkCodec("start of help", HelpCalls.Start.class);
    FormatSamples.checkCodec("fetch from a helper", HelpCalls.Fetch.class);
    FormatSamples.checkCodec("news of a helper", HelpCalls.NewsHeader.class);
    FormatSamples.checkCodec("open request", OpenRequest.class);
    FormatSamples.checkJson("background turns", BackgroundTurns.State[].class);
    FormatSamples.checkJson("requesters", Requester[].class);
    FormatSamples.checkJson("planner actions", PlanJobServer.Action[].class);
  }
}
