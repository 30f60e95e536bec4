package depot.cluster.jobs;

import depot.cluster.rpc.Timeouts;
import depot.planner.DraftHandover;
import depot.planner.HelpingPlanners;
import depot.planner.SearchDraft;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Keeps the [Standby] of one running plan up to date. It sends from a thread of its own, so a slow
/// or dead standby costs the search nothing.
final class DraftSender implements DraftHandover {
  /// An unchanged draft is confirmed in one period of this many, for its time left and its expiry.
  private static final int PERIODS_PER_CONFIRMATION = 5;

  /// A failed update is not repeated at once, since it may be megabytes.
  private static final int PERIODS_AFTER_FAILURE = 5;

  /// What a standby is known to hold.
  private record Delivered(String standby, String proofId, SearchDraft draft) {}

  private final PlannerClient planners;
  private final Standby.Key key;
  private final Deadline deadline;
  private final Optional<HelpingPlanners> helpers;
  private final Map<Standby.Key, Standby.Inheritance> inherited;

  /// Of a question with several values of k.
  private final Map<Integer, DraftSender> byK = new ConcurrentHashMap<>();

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile @Nullable SearchDraft latest;
  private volatile boolean discard;

  private DraftSender(
      PlannerClient planners,
      Standby.Key key,
      Deadline deadline,
      Map<Standby.Key, Standby.Inheritance> inherited,
      Optional<HelpingPlanners> helpers) {
    this.helpers = helpers;
    this.planners = planners;
    this.key = key;
    this.deadline = deadline;
    this.inherited = inherited;
    this.latest = inherited().orElse(null);
  }

  static DraftSender start(
      PlannerClient planners,
      Standby.Key key,
      Deadline deadline,
      Map<Standby.Key, Standby.Inheritance> inherited,
      Optional<HelpingPlanners> helpers) {
    var sender = new DraftSender(planners, key, deadline, inherited, helpers);
    Thread.startVirtualThread(sender::sendUntilClosed);
    return sender;
  }

  @Override
  public Optional<SearchDraft> inherited() {
    return Optional.ofNullable(inherited.get(key)).map(Standby.Inheritance::draft);
  }

  @Override
  public DraftHandover forK(int k) {
    return byK.computeIfAbsent(
        k, _ -> start(planners, key.forK(k), deadline, inherited, Optional.empty()));
  }

  @Override
  public Optional<HelpingPlanners> helpers() {
    return helpers;
  }

  @Override
  public void offer(SearchDraft draft) {
    latest = draft;
  }

  /// The latest drafts, for this planner to go on from.
  Map<Standby.Key, Standby.Inheritance> latest() {
    var drafts = new HashMap<>(inherited);
    addLatestTo(drafts);
    return drafts;
  }

  private void addLatestTo(Map<Standby.Key, Standby.Inheritance> drafts) {
    SearchDraft draft = latest;
    if (draft != null) {
      drafts.put(key, new Standby.Inheritance(draft, deadline.secondsLeft()));
    }
    byK.values().forEach(sender -> sender.addLatestTo(drafts));
  }

  /// @param needsSuccessor the plan was stopped because this node is shutting down or is cut off,
  ///   so the standby keeps the draft
  void stop(boolean needsSuccessor) {
    discard = !needsSuccessor;
    closed.countDown();
    byK.values().forEach(sender -> sender.stop(needsSuccessor));
  }

  private void sendUntilClosed() {
    Optional<Delivered> delivered = Optional.empty();
    Optional<String> holder = Optional.empty();
    try {
      for (int quiet = 0; !isClosedAfter(1); quiet++) {
        SearchDraft draft = latest;
        boolean changed = delivered.filter(it -> it.draft().equals(draft)).isEmpty();
        if (draft == null || (!changed && quiet < PERIODS_PER_CONFIRMATION)) {
          continue;
        }
        quiet = 0;
        holder = planners.standby();
        Optional<Delivered> before = delivered;
        delivered = holder.flatMap(standby -> send(standby, draft, before));
        if (delivered.isEmpty() && isClosedAfter(PERIODS_AFTER_FAILURE)) {
          break;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    holder
        .filter(_ -> discard)
        .ifPresent(standby -> {
          var _ = planners.peers().tryCall(standby, Standby.DISCARD, key, Timeouts.CALL);
        });
  }

  private boolean isClosedAfter(int periods) throws InterruptedException {
    return closed.await(periods * Timing.Planning.DRAFT_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
  }

  private Optional<Delivered> send(String standby, SearchDraft draft, Optional<Delivered> before) {
    var proof = DraftUpdate.Proof.of(draft);
    var sites = DraftUpdate.Sites.of(draft);
    Optional<Delivered> sameProof =
        before.filter(
            it -> it.standby().equals(standby) && DraftUpdate.Proof.of(it.draft()).equals(proof));
    boolean sameSites =
        sameProof.filter(it -> DraftUpdate.Sites.of(it.draft()).equals(sites)).isPresent();
    var update =
        new DraftUpdate(
            key,
            sameProof.map(Delivered::proofId).orElseGet(() -> UUID.randomUUID().toString()),
            deadline.secondsLeft(),
            sameSites ? Optional.empty() : Optional.of(sites),
            sameProof.isPresent() ? Optional.empty() : Optional.of(proof));
    if (update.sizeBytes() > Standby.MAX_BYTES) {
      return Optional.empty();
    }
    return planners
        .update(standby, update)
        .filter(whole -> whole)
        .map(_ -> new Delivered(standby, update.proofId(), draft));
  }
}
