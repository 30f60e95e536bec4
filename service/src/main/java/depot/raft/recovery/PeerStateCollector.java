package depot.raft.recovery;

import static java.util.Objects.requireNonNull;

import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import depot.raft.storage.PeerState;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.raft.transport.ReplicationMethod.PeerStates;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/// Asks peers for their [PeerState]. The requests of all this node's groups for one peer are
/// batched. A request joins only a batch that has not been sent yet, so no answer is stale.
public final class PeerStateCollector {
  private static final int MAX_PEERS = 64;
  private static final int MAX_FURTHER_PEERS = 16;

  private record Batch(Set<String> groups, CompletableFuture<PeerStates> answers) {}

  private record Arrival(String id, PeerStates reply) {}

  private final ReplicationClient peerClient;
  private final String self;
  private final Map<String, Batch> unsent = new HashMap<>();

  /// The peers that have let a call time out, and have not answered since.
  private final Set<String> unresponsive = ConcurrentHashMap.newKeySet();

  public PeerStateCollector(ReplicationClient peerClient, String self) {
    this.peerClient = peerClient;
    this.self = self;
  }

  /// The answers, by id, of these peers and of all that they name in turn.
  ///
  /// @param enough whether the answers so far will do. Peers that are slow to add theirs then count
  ///   as silent, so that a frozen one does not delay a start that has no need of it. So do those
  ///   that have been silent before, since the others may soon have better answers
  public Map<String, PeerState> ask(
      String group, Collection<RaftMember> known, Predicate<Map<String, PeerState>> enough)
      throws InterruptedException {
    return ask(group, known, _ -> List.of(), enough);
  }

  /// @param further who else is needed, given the answers so far. They are asked a few at a time,
  ///   however many they are, and crowd out no member
  public Map<String, PeerState> ask(
      String group,
      Collection<RaftMember> known,
      Function<Map<String, PeerState>, List<RaftMember>> further,
      Predicate<Map<String, PeerState>> enough)
      throws InterruptedException {
    var answers = new TreeMap<String, PeerState>();
    var asked = new HashSet<>(Set.of(self));
    var answeredAs = new HashMap<String, ProcessStart>();
    var arrivals = new LinkedBlockingQueue<Arrival>();
    var named = new HashSet<>(Set.of(self));
    Consumer<RaftMember> askOnce =
        peer -> {
          if (asked.add(peer.id())) {
            Thread.startVirtualThread(
                () -> arrivals.add(new Arrival(peer.id(), add(peer.id(), group).join())));
          }
        };
    Consumer<Collection<RaftMember>> askAll =
        peers -> {
          peerClient.suggest(peers);
          for (RaftMember peer : peers) {
            if (named.size() < MAX_PEERS && named.add(peer.id())) {
              askOnce.accept(peer);
            }
          }
        };
    Runnable askFurther =
        () -> {
          List<RaftMember> next = further.apply(answers).stream().limit(MAX_FURTHER_PEERS).toList();
          peerClient.suggest(next);
          next.forEach(askOnce);
        };
    askAll.accept(known);
    askFurther.run();
    boolean startIsSaved = false;
    var arrived = new HashSet<>(Set.of(self));
    while (arrived.size() < asked.size()) {
      Arrival next =
          arrivals.poll(Timing.Replicas.SPARE_ANSWER_WAIT.toNanos(), TimeUnit.NANOSECONDS);
      if (next == null) {
        if (enough.test(answers)
            || asked.stream().allMatch(id -> arrived.contains(id) || unresponsive.contains(id))) {
          break;
        }
        continue;
      }
      arrived.add(next.id);
      PeerState answer = next.reply.byGroup().get(group);
      if (answer != null) {
        answers.put(next.id, answer);
        startIsSaved |= next.reply.unsynced().isEmpty();
        next.reply.starts().map(it -> it.get(next.id)).ifPresent(it -> answeredAs.put(next.id, it));
        askAll.accept(answer.referrals());
        askFurther.run();
      }
    }
    if (answers.size() > 1 && !startIsSaved) {
      // If they all restarted, none could tell another to refuse this node's earlier process.
      return Map.of();
    }
    // One peer may have revealed that another's answer came from a process that has been replaced.
    answers
        .keySet()
        .removeIf(id ->
            answeredAs.containsKey(id) && !peerClient.starts().isLatest(id, answeredAs.get(id)));
    return answers;
  }

  /// Empty if the peer is silent, or does not know its state at the moment.
  public Optional<PeerState> askOne(String group, String id) {
    return Optional.ofNullable(add(id, group).join().byGroup().get(group));
  }

  private synchronized CompletableFuture<PeerStates> add(String id, String group) {
    Batch batch = unsent.get(id);
    if (batch == null) {
      batch = new Batch(new TreeSet<>(), new CompletableFuture<>());
      unsent.put(id, batch);
      CompletableFuture.delayedExecutor(
              Timing.Replicas.PEER_STATE_BATCH_DELAY.toMillis(),
              TimeUnit.MILLISECONDS,
              Thread::startVirtualThread)
          .execute(() -> send(id));
    }
    batch.groups.add(group);
    return batch.answers;
  }

  private synchronized Batch take(String id) {
    return requireNonNull(unsent.remove(id));
  }

  private void send(String id) {
    Batch batch = take(id);
    long startNanos = System.nanoTime();
    try {
      var question = new ReplicationMethod.Groups(List.copyOf(batch.groups));
      PeerStates answers = peerClient.probe(id, ReplicationMethod.PEER_STATES, question);
      answers.starts().ifPresent(starts -> starts.forEach(peerClient.starts()::learn));
      unresponsive.remove(id);
      batch.answers.complete(answers);
    } catch (IOException | RuntimeException | Error unanswered) {
      if (System.nanoTime() - startNanos > Timing.Raft.SMALL_CALL.toNanos()) {
        unresponsive.add(id);
      }
      batch.answers.complete(new PeerStates(Map.of(), Optional.empty()));
    }
  }
}
