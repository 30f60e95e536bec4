package depot.cluster.archive;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Question;
import depot.planner.LastStepTimes;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// The [PlanChain], from any node. Reads pass through the catalog's log, so none is stale.
final class PlanChainClient {
  /// A reply is limited to 32 MiB, and named plans may never expire, so long lists come in pages.
  static final int PAGE_PLANS = 2_000;

  private static final Logger log = LoggerFactory.getLogger(PlanChainClient.class);

  /// @param newestId of all plans, when the first page was read
  record Listed(List<PlanListing> plans, long newestId) {}

  private final Catalog catalog;
  private final AtomicLong newestSeen = new AtomicLong();
  private final LeaderClocks clocks = new LeaderClocks();
  private final LastStepTimes lastStepTimes = new LastStepTimes();

  /// The cluster's, once a reply has had it.
  private volatile @Nullable String seriesKey;

  PlanChainClient(Catalog catalog) {
    this.catalog = catalog;
  }

  Catalog catalog() {
    return catalog;
  }

  /// This node's, with the time of each commit noted in it.
  LastStepTimes lastStepTimes() {
    return lastStepTimes;
  }

  /// The newest plan in any reply so far.
  long newestSeen() {
    return newestSeen.get();
  }

  /// Reads the leader's clock, without a commit.
  Optional<LeaderTime> leaderTime(Duration timeout) {
    long sentNanos = System.nanoTime();
    Optional<LeaderTime> time = catalog.leaderTime(timeout);
    time.ifPresent(reading -> clocks.observe(reading, sentNanos, System.nanoTime()));
    return time;
  }

  /// How long ago a leader read its clock, if this node has had a reply from that leader.
  Optional<Duration> ageOf(LeaderTime time) {
    return clocks.ageOf(time, System.nanoTime());
  }

  /// The reply's counter stands just past the ids.
  PlanChainReply takeSiteIds(int count, long above, Duration timeout)
      throws ArchiveUnavailableException {
    PlanChainReply reply =
        submit(new PlanChainCommand.TakeSiteIds(count, above, Numbering.randomKey()), timeout);
    seriesKey = reply.requireNumbering().seriesKey();
    return reply;
  }

  /// Keeps the ids of later plans and sites apart from any that another cluster has issued.
  ///
  /// @param knownPlan see [IdCeilings#draw]
  void skipIdsOfLostClusters(long knownPlan) throws ArchiveUnavailableException {
    LeaderTime now = submit(new PlanChainCommand.ReadClock(), Timing.CLIENT_COMMIT).time();
    IdCeilings drawn = IdCeilings.draw(now.timeOfDay(), knownPlan, new SecureRandom());
    submit(new PlanChainCommand.ResumeIds(drawn, Numbering.randomKey()), Timing.CLIENT_COMMIT);
  }

  /// Whether a restore has got as far as [that][#skipIdsOfLostClusters].
  boolean hasSkippedIds(Duration timeout) throws ArchiveUnavailableException {
    return takeSiteIds(0, -1, timeout).requireNumbering().followsARestore();
  }

  /// The name of a question's [series][PlanSeries]. Only a process's first costs a commit.
  String seriesOf(Question question, Duration timeout) throws ArchiveUnavailableException {
    String key = seriesKey;
    return PlanSeries.nameOf(
        question, key != null ? key : takeSiteIds(0, -1, timeout).requireNumbering().seriesKey());
  }

  static boolean fits(PlanChainCommand command) {
    return JsonMapper.shared().writeValueAsBytes(command).length <= Catalog.MAX_TABLE_COMMAND_BYTES;
  }

  /// Reads every page of a list, the newest plans first.
  ///
  /// @param pageBefore the command for the [#PAGE_PLANS] plans with ids below the one given
  /// @param timeout for each page
  Listed list(LongFunction<PlanChainCommand> pageBefore, Duration timeout)
      throws ArchiveUnavailableException {
    PlanChainReply page = submit(pageBefore.apply(Long.MAX_VALUE), timeout);
    long newestId = page.newestId();
    var plans = new ArrayList<>(page.listings());
    while (page.listings().size() == PAGE_PLANS) {
      page = submit(pageBefore.apply(plans.getLast().id()), timeout);
      plans.addAll(page.listings());
    }
    return new Listed(plans, newestId);
  }

  PlanChainReply submit(PlanChainCommand command, Duration timeout)
      throws ArchiveUnavailableException {
    long sentNanos = System.nanoTime();
    byte[] reply =
        catalog
            .submit(PlanChain.NAME, JsonMapper.shared().writeValueAsBytes(command), timeout)
            .orElseThrow(() -> noAnswer(timeout));
    PlanChainReply decoded = JsonMapper.shared().readValue(reply, PlanChainReply.class);
    long receivedNanos = System.nanoTime();
    log.debug(
        "{} took {} ms",
        command.getClass().getSimpleName(),
        (receivedNanos - sentNanos) / 1_000_000);
    clocks.observe(decoded.time(), sentNanos, receivedNanos);
    lastStepTimes.noteCommit((receivedNanos - sentNanos) / 1e9);
    newestSeen.accumulateAndGet(decoded.newestId(), Math::max);
    return decoded;
  }

  /// The same, for a client's read. It waits on a timer of its own, since a call that has timed out
  /// takes several more steps to return, and on a starved machine each waits for a core.
  PlanChainReply read(PlanChainCommand command, Duration timeout)
      throws ArchiveUnavailableException {
    try {
      return Threads.awaitAtMost(
              timeout, ArchiveUnavailableException.class, () -> submit(command, timeout))
          .orElseThrow(() -> noAnswer(timeout));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw noAnswer(timeout);
    }
  }

  private static ArchiveUnavailableException noAnswer(Duration timeout) {
    return new ArchiveUnavailableException(
        ("the catalog did not answer within %s ms: it has no leader, or this node cannot reach"
                + " it. Ask again or ask another node, and see 'depot status'")
            .formatted(timeout.toMillis()));
  }
}
