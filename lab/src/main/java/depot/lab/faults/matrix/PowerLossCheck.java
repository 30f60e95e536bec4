package depot.lab.faults.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.lab.faults.matrix.CrashStates.State;
import depot.lab.faults.matrix.PowerLossRecording.Obligation;
import depot.lab.faults.rig.FileTrace.Operation;
import depot.lab.faults.rig.NodeDisk;
import depot.lab.faults.rig.ReplicaFiles;
import depot.lab.faults.sabotage.SmallFileBuild;
import depot.raft.storage.ReplicaReopening;
import depot.store.Digest;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/// Checks every [crash state][CrashStates] of one directory against what the node had promised by
/// then. For a replica, the node's own code reopens the state. It must find every acknowledged
/// entry, and no damage: all three replicas may lose power at once.
///
/// @param <T> a promise
final class PowerLossCheck<T> {
  private static final int MAX_STATES_KEPT = 5;

  /// @param crashPoints the moments before each sync, and before each change of the promise
  /// @param exhaustivePoints those at which every subset of the unsynced changes was tried
  /// @param states distinct pairs of a state and a promise
  record Report(
      Path scope, int crashPoints, int exhaustivePoints, int states, List<String> failures) {
    @Override
    public String toString() {
      return "%s: %d crash points (%d exhaustive), %d states, %d failed%s"
          .formatted(
              scope,
              crashPoints,
              exhaustivePoints,
              states,
              failures.size(),
              failures.stream()
                  .limit(MAX_STATES_KEPT)
                  .map(failure -> "\n  " + failure)
                  .collect(Collectors.joining()));
    }
  }

  private interface Oracle<T> {
    /// @throws IOException if the state breaks the promise
    void check(State state, T promise) throws IOException;
  }

  private final Path scope;
  private final NavigableMap<Long, T> promises;
  private final Oracle<T> oracle;
  private final Path directory;
  private final List<String> failures = new ArrayList<>();
  private final Set<Map.Entry<ByteBuffer, T>> checked = new HashSet<>();
  private int crashPoints;
  private int exhaustivePoints;

  private PowerLossCheck(
      Path scope, NavigableMap<Long, T> promises, Path directory, Oracle<T> oracle) {
    this.scope = scope;
    this.promises = promises;
    this.directory = directory;
    this.oracle = oracle;
  }

  /// Records a trace, and checks the replicas' directories and the archive's.
  ///
  /// @param full every stage, the catalog, and three partitions so that the node leads one; else a
  ///   short form
  static List<Report> run(SmallFileBuild build, Path directory, boolean full)
      throws IOException, InterruptedException {
    Path home = directory.resolve("traced");
    DurableFiles.deleteTree(home);
    var groups = new ArrayList<TrackedGroup>();
    PowerLossRecording recording;
    try (var cluster = new MatrixCluster(home, full ? 3 : 1, build, true)) {
      groups.addAll(cluster.partitions);
      if (full) {
        groups.add(cluster.catalog);
      }
      recording = new PowerLossRecording(cluster, groups);
      recording.record(full);
    }
    var checks = new ArrayList<PowerLossCheck<?>>();
    for (TrackedGroup group : groups) {
      Path states = home.resolve("states-of-" + group.name());
      NodeDisk disk = NodeDisk.detached(states.resolve("disk"));
      checks.add(
          new PowerLossCheck<>(
              Path.of("groups", group.name()),
              recording.obligations(group),
              states,
              (state, obligation) -> checkReplica(state, obligation, group, disk)));
    }
    checks.add(
        new PowerLossCheck<>(
            Path.of("plans"),
            recording.publishedBodies(),
            home.resolve("states-of-plans"),
            PowerLossCheck::checkBodies));
    List<Operation> trace = recording.traced().trace().operations();
    Path root = recording.traced().disk().root();
    long rootInode = (Long) Files.getAttribute(root, "unix:ino");
    return checks.parallelStream()
        .map(check -> check.walk(trace, new CrashStates(root, rootInode, check.scope)))
        .toList();
  }

  private Report walk(List<Operation> trace, CrashStates states) {
    Map.Entry<Long, T> promise = promises.firstEntry();
    for (Operation operation : trace) {
      for (var next = promises.higherEntry(promise.getKey());
          next != null && next.getKey() <= operation.position();
          next = promises.higherEntry(next.getKey())) {
        crash(states, promise.getValue(), operation.position());
        promise = next;
      }
      if (states.narrowsStates(operation)) {
        crash(states, promise.getValue(), operation.position());
      }
      states.advance(operation);
    }
    crash(states, promises.lastEntry().getValue(), trace.getLast().position());
    return new Report(scope, crashPoints, exhaustivePoints, checked.size(), failures);
  }

  private void crash(CrashStates states, T promise, long position) {
    crashPoints++;
    boolean exhaustive =
        states.forEach(state -> {
          if (checked.add(Map.entry(fingerprint(state), promise))) {
            check(state, promise, position);
          }
        });
    exhaustivePoints += exhaustive ? 1 : 0;
  }

  private void check(State state, T promise, long position) {
    try {
      oracle.check(state, promise);
    } catch (IOException | RuntimeException broken) {
      Path kept = directory.resolve("failed-" + (failures.size() + 1));
      failures.add("at byte %d of the trace: %s (see %s)".formatted(position, broken, kept));
      try {
        if (failures.size() <= MAX_STATES_KEPT) {
          write(state, kept);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static void checkReplica(
      State state, Obligation obligation, TrackedGroup group, NodeDisk disk) throws IOException {
    write(state, disk.root());
    var reopened = ReplicaReopening.of(disk.root().resolve("groups"), group.name());
    boolean mayBeDamaged =
        obligation.mayBeDamaged()
            && (!obligation.stage().equals(PowerLossRecording.FOUNDING)
                || reopened.isBeingRepaired());
    if (reopened.lastIndex() < obligation.index()
        || (reopened.damage().isPresent() && !mayBeDamaged)) {
      throw new IOException(obligation + ", but " + reopened);
    }
    if (reopened.damage().isEmpty() && reopened.lastIndex() > 0) {
      var replica = new ReplicaFiles(disk, group.name());
      long found = replica.verify().getIndex();
      if (found != reopened.lastIndex()) {
        throw new IOException(
            "%s: %s, but the files end at %d".formatted(obligation, reopened, found));
      }
      group.verifyContent(replica);
    }
  }

  private static void checkBodies(State state, Map<String, byte[]> published) throws IOException {
    for (var body : published.entrySet()) {
      if (!Optional.of(ByteBuffer.wrap(body.getValue()))
          .equals(state.entries().get(Path.of("plans", body.getKey())))) {
        throw new IOException("the published plan " + body.getKey() + " is missing or incomplete");
      }
    }
  }

  private static void write(State state, Path root) throws IOException {
    DurableFiles.deleteTree(root);
    for (var entry : state.entries().entrySet()) {
      Path path = root.resolve(entry.getKey());
      if (entry.getValue().isEmpty()) {
        Files.createDirectories(path);
      } else {
        var bytes = new byte[entry.getValue().get().remaining()];
        entry.getValue().get().get(0, bytes);
        Files.write(path, bytes);
      }
    }
  }

  private static ByteBuffer fingerprint(State state) {
    MessageDigest digest = Digest.sha256();
    state
        .entries()
        .forEach((path, content) -> {
          digest.update((path + " " + content.map(ByteBuffer::remaining) + "\n").getBytes(UTF_8));
          content.ifPresent(bytes -> digest.update(bytes.duplicate()));
        });
    return ByteBuffer.wrap(digest.digest());
  }
}
