package depot.raft.transport;

import depot.raft.ProcessStart;
import depot.raft.RaftMember;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The latest start that this node has heard of under each name, its own included. It takes no
/// request and no reply from any other start.
///
/// So a peer that has answered a starting replica has finished with that replica's earlier
/// processes, even one that is only paused. See journal/bugs/two-processes-one-name.md.
public final class StartTable {
  private static final Logger LOG = LoggerFactory.getLogger(StartTable.class);

  private final String self;
  private final Map<String, ProcessStart> peers = new ConcurrentHashMap<>();
  private final CompletableFuture<String> displaced = new CompletableFuture<>();
  private volatile ProcessStart own = new ProcessStart(1, new SecureRandom().nextLong(), List.of());

  /// A start under this node's name whose number is no lower than its own.
  private volatile Optional<ProcessStart> rival = Optional.empty();

  private CompletableFuture<?> saved = CompletableFuture.completedFuture(null);
  private Supplier<CompletableFuture<?>> save = () -> saved;
  private int runningReplicas;

  StartTable(String self) {
    this.self = self;
  }

  public ProcessStart own() {
    return own;
  }

  public Optional<ProcessStart> of(String node) {
    return node.equals(self) ? Optional.of(own) : Optional.ofNullable(peers.get(node));
  }

  /// The starts of those of the nodes that have been heard of.
  public Map<String, ProcessStart> ofAll(List<RaftMember> nodes) {
    var known = new TreeMap<String, ProcessStart>();
    nodes.forEach(node -> of(node.id()).ifPresent(start -> known.put(node.id(), start)));
    return known;
  }

  /// Whether this process, under that number, may still act for the node.
  public boolean isOwn(ProcessStart start) {
    return rival.isEmpty() && own.equals(start);
  }

  /// Whether a peer's messages count. Call [#learn] first.
  public boolean isLatest(String peer, ProcessStart start) {
    return of(peer).filter(start::equals).isPresent();
  }

  /// Takes note of a start, from any source. Never blocks for long.
  public void learn(String node, ProcessStart start) {
    if (node.equals(self)) {
      learnOwn(start);
    } else if (of(node).filter(known -> known.number() >= start.number()).isEmpty()) {
      learnOfPeer(node, start);
    }
  }

  /// Takes note of a start from this node's disk, before any call is made.
  synchronized void load(String node, ProcessStart recorded, boolean inSamePlace) {
    if (node.equals(self)) {
      own = own.afterRestartOf(recorded, inSamePlace);
    } else {
      learn(node, recorded);
    }
  }

  private synchronized void learnOfPeer(String peer, ProcessStart start) {
    peers.merge(peer, start, ProcessStart::orLater);
    saved = save.get();
  }

  /// Completes once all that has been learnt is on the disk, or the disk has failed or hangs.
  public synchronized CompletableFuture<?> saved() {
    return saved;
  }

  /// Takes note of a start under this node's name.
  void learnOwn(ProcessStart start) {
    if (start.process() != own.process()) {
      learnOfNamesake(start);
    }
  }

  /// One that does not name this process may have ended long ago, and been forgotten with a disk.
  private synchronized void learnOfNamesake(ProcessStart other) {
    if (other.number() < own.number()) {
      return;
    }
    rival = Optional.of(rival.orElse(other).orLater(other));
    if (other.predecessors().contains(own.process())) {
      displaced.complete(
          "another process has since been started as %s, so this one stops. Keep it off"
              .formatted(self));
    } else if (runningReplicas > 0) {
      LOG.warn("a peer knows of another start of {}, so its replicas start again", self);
    }
    renumberIfIdle();
  }

  /// No replica may send under the new number before it has been through the restart gate.
  private void renumberIfIdle() {
    if (rival.isPresent() && runningReplicas == 0 && !displaced.isDone()) {
      own = own.after(rival.get());
      rival = Optional.empty();
      saved = save.get();
    }
  }

  /// Whether a replica that passed the restart gate under this start may run. If so, it must stop
  /// once the start is no longer [this process's][#isOwn], and then call [#endRun].
  public synchronized boolean beginRun(ProcessStart start) {
    if (!isOwn(start)) {
      return false;
    }
    runningReplicas++;
    return true;
  }

  public synchronized void endRun() {
    runningReplicas--;
    renumberIfIdle();
  }

  /// Completes, with the reason, once a later process is known to have replaced this one.
  public CompletableFuture<String> displaced() {
    return displaced;
  }

  SortedMap<String, ProcessStart> all() {
    var all = new TreeMap<>(peers);
    all.put(self, own);
    return all;
  }

  /// @param save is called after each change, and must not block
  synchronized void saveWith(Supplier<CompletableFuture<?>> save) {
    this.save = save;
  }
}
