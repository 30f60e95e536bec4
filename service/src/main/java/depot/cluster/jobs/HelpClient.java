package depot.cluster.jobs;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.HelpCalls.News;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.formats.QuestionJson;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.planner.HelpingPlanners;
import depot.planner.SearchDraft;
import depot.planner.SearchFocus;
import depot.planner.SearchTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/// Asks the other planners to search for one request, and fetches what they find. Each is followed
/// on a thread of its own, so a slow or dead one costs nothing.
final class HelpClient implements HelpingPlanners {
  /// The best of more would be hardly better, and each audits its sites on the data nodes.
  private static final int MAX_HELPERS = 5;

  /// A helper is given up after this many calls in a row with no reply.
  private static final int MAX_FAILED_CALLS = 2;

  private final PlannerClient planners;
  private final Topology topology;
  private final Peers peers;
  private final HelpServer own;
  private final boolean plannersHaveOwnCores;
  private final String request;
  private final int threads;

  /// The id of each helper's search.
  private final Map<String, String> searches = new ConcurrentHashMap<>();

  /// Counts the tasks. Those before the last are no longer followed.
  private final AtomicInteger round = new AtomicInteger();

  private volatile boolean discard;

  /// @param plannersHaveOwnCores whether even those on one host do
  /// @param threads as the question asks
  HelpClient(
      PlannerClient planners,
      HelpServer own,
      boolean plannersHaveOwnCores,
      String request,
      int threads) {
    this.planners = planners;
    this.topology = planners.topology();
    this.peers = planners.peers();
    this.own = own;
    this.plannersHaveOwnCores = plannersHaveOwnCores;
    this.request = request;
    this.threads = threads;
  }

  @Override
  public Optional<OwnSearch> ownSearch(Question question, long earlierId) {
    return own.searchFor(request, json(question), earlierId);
  }

  @Override
  public void ask(SearchTask task, Times times, DoubleSupplier knownBound, Listener listener) {
    int asked = round.incrementAndGet();
    if (topology.objectionToFormatLevel(FormatLevels.RELEASE_0_4).isPresent()) {
      return;
    }
    byte[] question = json(task.question());
    var cut = new Coverage(task.cut().entries());

    List<Member> helpers = helpers();
    var zones = new HashSet<>(Set.of(topology.self().zone()));
    for (Member helper : helpers) {
      var start =
          new HelpCalls.Start(
              request,
              topology.self().id(),
              question,
              task.earlierId(),
              cut,
              threads,
              focusOf(helpers.indexOf(helper), helpers.size()),
              Optional.of(zones.add(helper.zone())),
              times);
      listener.asked(helper.id());
      Thread.startVirtualThread(() -> {
        Ending ending = Ending.GIVEN_UP;
        try {
          ending = follow(helper.id(), start, () -> round.get() == asked, knownBound, listener);
        } finally {
          listener.ended(helper.id(), ending);
        }
      });
    }
  }

  /// Without this planner, the others must still give good sites and a good bound. The first would
  /// take over, and may then have no other helper, so it has the sites.
  private static SearchFocus focusOf(int helper, int helpers) {
    if (helpers == 1) {
      return SearchFocus.BOTH;
    }
    return helper % 2 == 0 ? SearchFocus.SITES : SearchFocus.BOUND;
  }

  /// @param needsSuccessor the helpers then go on, for the planner that takes over
  void stop(boolean needsSuccessor) {
    discard = !needsSuccessor;
    round.incrementAndGet();
    if (discard) {
      searches.forEach((helper, search) -> Thread.startVirtualThread(() -> stop(helper, search)));
    }
  }

  private void stop(String helper, String search) {
    var _ = peers.tryCall(helper, HelpCalls.STOP, search, Timeouts.CALL);
  }

  /// No two share their cores, since each would then search half as fast. This planner is one of
  /// them if it was helping before it took the request over.
  private List<Member> helpers() {
    var chosen = new ArrayList<>(List.of(topology.self()));
    List<Member> active = topology.map().membersWith(NodeRole.PLANNER);
    for (String id : peers.detector().unsuspected(planners.successorsOf(topology.self().id()))) {
      active.stream()
          .filter(planner -> planner.id().equals(id) && chosen.size() <= MAX_HELPERS)
          .filter(planner -> chosen.stream().noneMatch(other -> shareCores(planner, other)))
          .findAny()
          .ifPresent(chosen::add);
    }
    return own.has(request) ? chosen : chosen.subList(1, chosen.size());
  }

  private boolean shareCores(Member one, Member other) {
    return one.machine().equals(other.machine())
        || (!plannersHaveOwnCores && one.host().equals(other.host()));
  }

  private Ending follow(
      String helper,
      HelpCalls.Start start,
      BooleanSupplier wanted,
      DoubleSupplier knownBound,
      Listener listener) {
    String search = peers.tryCall(helper, HelpCalls.START, start, Timeouts.SLOW_CALL).orElse("");
    if (search.isEmpty()) {
      return Ending.GIVEN_UP;
    }
    searches.put(helper, search);
    if (discard) {
      stop(helper, search);
    }
    Duration timeout = Timeouts.plannerCall(Standby.MAX_BYTES);
    Optional<Certificate> certificate = Optional.empty();
    long version = 0;
    for (int failed = 0; wanted.getAsBoolean() && failed < MAX_FAILED_CALLS; ) {
      var fetch = new HelpCalls.Fetch(search, version, knownBound.getAsDouble());
      News news = peers.tryCall(helper, HelpCalls.FETCH, fetch, timeout).orElse(null);
      failed = news == null ? failed + 1 : 0;
      if (news == null) {
        continue;
      }
      version = news.version();
      if (news.draft().proof().isPresent()) {
        certificate = news.draft().proof().map(DraftUpdate.Proof::certificate);
      }
      DraftUpdate.Sites sites = news.draft().sites().orElse(null);
      if (sites != null) {
        listener.found(
            helper,
            new SearchDraft(
                start.cut(),
                sites.placed(),
                sites.radius(),
                sites.spare(),
                certificate.orElse(Certificate.none(sites.placed().space()))));
      }
      if (news.state().ending().isPresent()) {
        return news.state().ending().get();
      }
    }
    return Ending.GIVEN_UP;
  }

  private static byte[] json(Question question) {
    return QuestionJson.write(question.withThreads(0));
  }
}
