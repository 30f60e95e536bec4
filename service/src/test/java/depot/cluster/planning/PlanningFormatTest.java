package depot.cluster.planning;

import depot.cluster.FormatSamples;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PlanningFormatTest {
  @Test
  void everySampleIsReadAndWrittenBackUnchanged() throws IOException {
    FormatSamples.checkJson("request state", RequestState.class);
    FormatSamples.checkJson("request note", Requests.Note.class);
    FormatSamples.checkJson("request to a planner", Desk.Enquiry.class);
    FormatSamples.checkJson("planner actions", Desk.Wish[].class);
  }
}
