package depot.raft.recovery;

import static java.util.Objects.requireNonNull;

import depot.raft.RaftMember;
import depot.raft.storage.PeerState;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// Asks peers for their [PeerState]. The requests of all this node's groups for one peer are
/// batched. A request joins only a batch that has not been sent yet, so no answer is stale.
public final class PeerStateCollector {
  private static final int MAX_PEERS = 64;

  private record Batch(Set<String> groups, CompletableFuture<Map<String, PeerState>> answers) {}

  private final ReplicationClient peerClient;
  private final String self;
  private final Map<String, Batch> unsent = new HashMap<>();

  public PeerStateCollector(ReplicationClient peerClient, String self) {
    this.peerClient = peerClient;
    this.self = self;
  }

  /// The answers, by id, of these peers and of all that they name in turn.
  public Map<String, PeerState> ask(String group, Collection<RaftMember> known) {
    var answers = new TreeMap<String, PeerState>();
    var asked = new HashSet<>(Set.of(self));
    for (var next = List.copyOf(known); !next.isEmpty() && asked.size() < MAX_PEERS; ) {
      peerClient.suggest(next);
      var pending = new TreeMap<String, CompletableFuture<Map<String, PeerState>>>();
      next.stream()
          .map(RaftMember::id)
          .filter(asked::add)
          .forEach(id -> pending.put(id, add(id, group)));
      var named = new ArrayList<RaftMember>();
      pending.forEach((id, batch) -> {
        PeerState answer = batch.join().get(group);
        if (answer != null) {
          answers.put(id, answer);
          named.addAll(answer.referrals());
        }
      });
      next = named;
    }
    return answers;
  }

  private synchronized CompletableFuture<Map<String, PeerState>> add(String id, String group) {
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
    try {
      var question = new ReplicationMethod.Groups(List.copyOf(batch.groups));
      Map<String, PeerState> answers =
          peerClient.probe(id, ReplicationMethod.PEER_STATES, question).byGroup();
      batch.answers.complete(answers);
    } catch (IOException | RuntimeException unanswered) {
      batch.answers.complete(Map.of());
    }
  }
}
