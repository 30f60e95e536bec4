package depot.cluster.planning;

import depot.cluster.FormatSamples;
import depot.cluster.archive.Requester;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PlanningFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkJson("request state", RequestState.class);
    FormatSamples.checkJson("request note", Requests.Note.class);
    FormatSamples.checkJson("request to a planner", Desk.Enquiry.class);
    FormatSamples.checkJson("reply of a planner", Desk.EnquiryReply.class);
    FormatSamples.checkJson("open request", OpenRequest.class);
    FormatSamples.checkJson("requesters", Requester[].class);
    FormatSamples.checkJson("planner actions", Desk.Wish[].class);
  }
}
