package depot.cluster.jobs;

import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.plan.Question;
import depot.planner.SearchDraft;
import depot.search.Deadline;
import depot.store.Digest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/// Holds the latest drafts of other planners' requests, so that this planner can finish a plan
/// whose planner is lost. It does nothing else until a [PlanJobClient] gives it the request. A
/// draft is only in memory: without it, a successor starts afresh. See
/// journal/decisions/standby-planner.md.
final class Standby {
  /// The reply says whether the standby now has the whole draft.
  static final RpcMethod<DraftUpdate, Boolean> UPDATE =
      new RpcMethod<>("plans.update-draft", DraftUpdate.CODEC, MessageCodec.json(Boolean.class));

  static final RpcMethod<Key, RpcMethod.Empty> DISCARD =
      new RpcMethod<>("plans.discard-draft", MessageCodec.json(Key.class), MessageCodec.EMPTY);

  /// The drafts that were updated longest ago are dropped beyond this total.
  static final int MAX_BYTES = 48 << 20;

  /// Time for a client that lost its own node with the planner to ask another.
  private static final double KEPT_SECONDS = 30;

  /// A certificate holds for one question only, and two planners' schedules may differ in the
  /// question that they ask under one id.
  record Key(String request, String questionDigest) {
    Key {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(questionDigest, "questionDigest");
    }

    static Key of(String request, PlanJob question) {
      return new Key(request, Digest.of(List.of(question.json())).toString());
    }

    /// For one of the question's several values of k.
    Key forK(int k) {
      return new Key(request, questionDigest + "/" + k);
    }
  }

  /// @param secondsLeft of the plan's time, when its planner was last heard from
  record Inheritance(SearchDraft draft, double secondsLeft) {}

  private record Held(
      String proofId,
      DraftUpdate.Proof proof,
      DraftUpdate.Sites sites,
      double secondsLeft,
      Deadline expiry) {}

  private final LongSupplier nanoClock;

  /// In the order of their last updates.
  private final SequencedMap<Key, Held> drafts = new LinkedHashMap<>();

  Standby(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void serve(Peers peers) {
    peers.serve(UPDATE, (update, _) -> apply(update));
    peers.serve(
        DISCARD,
        (key, _) -> {
          var _ = take(key);
          return new RpcMethod.Empty();
        });
  }

  /// The planners that are still at work send theirs again.
  synchronized void clear() {
    drafts.clear();
  }

  synchronized boolean holds(String request) {
    evict();
    return drafts.keySet().stream().anyMatch(key -> key.request().equals(request));
  }

  /// The drafts of a question under their keys: its own, or those for each of its values of k.
  synchronized Map<Key, Inheritance> takeAll(Key key, Question question) {
    var taken = new HashMap<Key, Inheritance>();
    Stream.concat(Stream.of(key), question.forEachK().stream().map(one -> key.forK(one.k())))
        .forEach(each -> take(each).ifPresent(draft -> taken.put(each, draft)));
    return taken;
  }

  synchronized Optional<Inheritance> take(Key key) {
    evict();
    return Optional.ofNullable(drafts.remove(key))
        .map(held ->
            new Inheritance(
                new SearchDraft(
                    held.proof().cut(),
                    held.sites().placed(),
                    held.sites().radius(),
                    held.sites().spare(),
                    held.proof().certificate()),
                held.secondsLeft()));
  }

  /// Parts are kept only from a draft with the same proof, so all of a draft is of one cut, even if
  /// two planners work on the request.
  private synchronized boolean apply(DraftUpdate update) {
    Optional<Held> same =
        Optional.ofNullable(drafts.get(update.key()))
            .filter(held -> held.proofId().equals(update.proofId()));
    Optional<DraftUpdate.Proof> proof = update.proof().or(() -> same.map(Held::proof));
    Optional<DraftUpdate.Sites> sites = update.sites().or(() -> same.map(Held::sites));
    if (proof.isEmpty() || sites.isEmpty()) {
      return false;
    }
    Deadline expiry = Deadline.after(KEPT_SECONDS, nanoClock);
    drafts.putLast(
        update.key(),
        new Held(update.proofId(), proof.get(), sites.get(), update.secondsLeft(), expiry));
    evict();
    return drafts.containsKey(update.key());
  }

  private void evict() {
    drafts.values().removeIf(held -> held.expiry().passed());
    while (drafts.values().stream()
            .mapToLong(held -> held.proof().sizeBytes() + held.sites().sizeBytes())
            .sum()
        > MAX_BYTES) {
      drafts.pollFirstEntry();
    }
  }
}
