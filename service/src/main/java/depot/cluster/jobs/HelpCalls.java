package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.RpcMethod;
import depot.formats.QuestionJson;
import depot.plan.Coverage;
import depot.planner.HelpingPlanners.Ending;
import depot.planner.HelpingPlanners.Times;
import depot.planner.SearchFocus;
import depot.planner.SearchTask;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/// What a planner and its helpers tell each other. It needs format level 7.
final class HelpCalls {
  /// The reply is the id of the search that has this task, and is empty if the planner declines.
  static final RpcMethod<Start, String> START =
      RpcMethod.of("plans.start-help", Start.class, String.class);

  /// Waits for news of a search, for up to a long poll.
  static final RpcMethod<Fetch, News> FETCH =
      new RpcMethod<>(
          "plans.fetch-help",
          MessageCodec.json(Fetch.class),
          MessageCodec.packed(NewsHeader.class).as(News::unpack, News::pack));

  /// Ends the search with this id, and forgets it.
  static final RpcMethod<String, Boolean> STOP =
      RpcMethod.of("plans.stop-help", String.class, Boolean.class);

  private HelpCalls() {}

  /// @param question as JSON, with no number of threads, which differs among planners
  /// @param threads the most that the user allows; 0 for any number
  /// @param isFirstInZone whether the helper is the first planner of this question in its zone.
  ///   Release 0.4.0 does not say
  record Start(
      String request,
      String asker,
      byte[] question,
      long earlierId,
      Coverage cut,
      int threads,
      SearchFocus focus,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Boolean> isFirstInZone,
      Times times) {
    Start {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(asker, "asker");
      Objects.requireNonNull(question, "question");
      Objects.requireNonNull(cut, "cut");
      Objects.requireNonNull(focus, "focus");
      Objects.requireNonNull(times, "times");
    }

    /// How long to search.
    double seconds() {
      return focus == SearchFocus.BOUND ? times.boundSeconds() : times.sitesSeconds();
    }

    boolean isOfQuestion(String otherRequest, byte[] otherQuestion, long otherEarlierId) {
      return request.equals(otherRequest)
          && Arrays.equals(question, otherQuestion)
          && earlierId == otherEarlierId;
    }

    /// Only then may the sites for one go with the certificate for the other.
    boolean hasSameTask(Start other) {
      return isOfQuestion(other.request, other.question, other.earlierId)
          && cut.entries().equals(other.cut.entries());
    }

    SearchTask task(int cores) {
      int used = threads == 0 ? cores : Math.min(threads, cores);
      return new SearchTask(QuestionJson.read(question).withThreads(used), earlierId, cut);
    }
  }

  /// @param knownVersion from the last [News]; 0 at first
  /// @param knownBound a certificate for no more is left out
  record Fetch(String search, long knownVersion, double knownBound) {
    Fetch {
      Objects.requireNonNull(search, "search");
    }
  }

  enum State {
    @JsonProperty("searching")
    SEARCHING,
    @JsonProperty("given-up")
    GIVEN_UP,
    @JsonProperty("estimated")
    ESTIMATED,
    @JsonProperty("audited")
    AUDITED;

    static State of(Ending ending) {
      return switch (ending) {
        case GIVEN_UP -> GIVEN_UP;
        case ESTIMATED -> ESTIMATED;
        case AUDITED -> AUDITED;
      };
    }

    Optional<Ending> ending() {
      return switch (this) {
        case SEARCHING -> Optional.empty();
        case GIVEN_UP -> Optional.of(Ending.GIVEN_UP);
        case ESTIMATED -> Optional.of(Ending.ESTIMATED);
        case AUDITED -> Optional.of(Ending.AUDITED);
      };
    }
  }

  /// @param version counts the search's changes
  /// @param draft its proof names no cut, since that is the task's
  record News(State state, long version, DraftUpdate draft) {
    static News of(
        State state,
        long version,
        Optional<DraftUpdate.Sites> sites,
        Optional<DraftUpdate.Proof> proof) {
      return new News(
          state, version, new DraftUpdate(new Standby.Key("", ""), "", 0, sites, proof));
    }

    private HeaderAndPayload<NewsHeader> pack() {
      return HeaderAndPayload.of(new NewsHeader(state, version, draft.header()), draft.payload());
    }

    private static News unpack(HeaderAndPayload<NewsHeader> message) {
      NewsHeader header = message.header();
      return new News(
          header.state(), header.version(), DraftUpdate.read(header.draft(), message.payload()));
    }
  }

  record NewsHeader(State state, long version, DraftUpdate.Header draft) {
    NewsHeader {
      Objects.requireNonNull(state, "state");
      Objects.requireNonNull(draft, "draft");
    }
  }
}
