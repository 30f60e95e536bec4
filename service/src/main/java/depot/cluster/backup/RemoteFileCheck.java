package depot.cluster.backup;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/// Runs a part of a [FileCheck] on another node. From format level 7.
final class RemoteFileCheck implements FileCheck.Senders {
  /// The reply's detail has the keys of the damaged files, with spaces between them.
  private static final RpcMethod<Request, TaskState> CHECK =
      RpcMethod.of("backup.check", Request.class, TaskState.class);

  record Request(Claim claim, List<StoredFile> files) {}

  private final Topology topology;
  private final Peers peers;

  RemoteFileCheck(Topology topology, Peers peers, Optional<ObjectStore> store) {
    this.topology = topology;
    this.peers = peers;
    var tasks = new PolledTasks("backup-check", 2);
    peers.serve(
        CHECK,
        (request, _) ->
            store.isEmpty()
                ? TaskState.noStore()
                : tasks.poll(request, _ -> checkHere(store.get(), request)));
  }

  /// @param sender if it is silent or gone, another member stands in
  @Override
  public List<StoredFile> findSound(String sender, Claim claim, List<StoredFile> files) {
    List<String> nodes =
        peers.detector().unsuspected(topology.map().members().stream().map(Member::id).toList());
    if (nodes.isEmpty() || topology.map().formatLevel() < FormatLevels.RELEASE_0_4) {
      return List.of();
    }
    String node =
        nodes.contains(sender) ? sender : nodes.get(Math.floorMod(sender.hashCode(), nodes.size()));
    var request = new Request(claim, files);
    Optional<TaskState> state;
    do {
      state = peers.tryCall(node, CHECK, request, BackupTiming.POLL_TIMEOUT);
    } while (state.filter(it -> it.phase() == TaskState.Phase.RUNNING).isPresent());
    if (state.filter(it -> it.phase() == TaskState.Phase.DONE).isEmpty()) {
      return List.of();
    }
    Set<String> damaged = Set.of(state.get().detail().split(" ", -1));
    return files.stream().filter(file -> !damaged.contains(file.key())).toList();
  }

  private static TaskState checkHere(ObjectStore store, Request request) throws IOException {
    request.claim().requireLatest(store);
    var check = new FileCheck(store, request.claim(), FileCheck.Senders.NONE);
    var _ = check.findDamaged(request.files().stream());
    return TaskState.of(
        TaskState.Phase.DONE,
        request.files().stream()
            .filter(check::hasFailed)
            .map(StoredFile::key)
            .collect(Collectors.joining(" ")));
  }
}
