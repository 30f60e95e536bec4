package depot.server;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.Listing;
import depot.cluster.planning.Desk;
import depot.geometry.Space;
import depot.plan.Outcome;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.planner.Planner;
import depot.plan.survey.Rehearsal;
import depot.search.Deadline;
import java.time.InstantSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A node only logs a warm-up that fails, so nothing else would notice.
class WarmUpTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void aRehearsalGoesThroughEveryFormat(Space space) throws ArchiveUnavailableException {
    Question question = Question.of(20, 0);
    Outcome outcome =
        new Planner(new Rehearsal(space), Publisher.ALONE, InstantSource.system(), 0)
            .answer(question, Deadline.after(0, System::nanoTime), null, _ -> {});

    Listing listing = Archive.rehearse(((Outcome.Issued) outcome).plan());
    Desk.rehearse(question, listing);
    assertThat(listing.header().complete()).isTrue();
  }
}
