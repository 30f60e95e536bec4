package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.REAL_COPIES;

import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyMachine;
import depot.plan.ShardId;
import depot.raft.storage.LogEnd;
import depot.store.Digest;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Checks a status that says `healthy` against the files on the machines' disks.
///
/// It first records what the cluster has: its plans, and how far each group's log reaches on a
/// majority of disks. Any later `healthy` promises three copies of all that.
final class CopyCountCheck {
  private static final int COPIES = 3;
  private static final int MAX_READ_ATTEMPTS = 5;
  private static final int KEY_HALF_BYTES = 16;

  private final FaultyCluster rig;
  private final Map<String, Long> dueIndexes = new TreeMap<>();
  private final Map<Long, String> duePlans = new TreeMap<>();

  /// Notes the logs. Then write to every partition and [#notePlans], so that they are committed.
  CopyCountCheck(FaultyCluster rig) throws IOException {
    this.rig = rig;
    var groups = new HashSet<String>();
    for (FaultyMachine machine : rig.machines()) {
      DurableFiles.list(machine.directory().resolve("groups"))
          .forEach(it -> groups.add(DurableFiles.name(it)));
    }
    groups.removeIf(name -> !name.matches("catalog|partition-\\d+"));
    for (String group : groups) {
      var ends = new ArrayList<Long>();
      for (FaultyMachine machine : rig.machines()) {
        ends.add(logEnd(machine, group));
      }
      ends.sort(Comparator.reverseOrder());
      boolean large = group.equals("catalog") && ends.size() > COPIES && ends.get(COPIES) >= 0;
      dueIndexes.put(group, Math.max(0, ends.get(large ? 2 : 1)));
    }
  }

  /// Records the logs, writes to every partition and records the plans. The cluster must be
  /// serving.
  static CopyCountCheck take(FaultContext context) throws IOException, InterruptedException {
    var copies = new CopyCountCheck(context.rig());
    Optional<Violation> noWrite = context.traffic().probe(RecoveryCheck.LIMIT);
    if (noWrite.isPresent()) {
      throw new BrokenPromiseException(noWrite.get());
    }
    copies.notePlans();
    return copies;
  }

  void notePlans() throws IOException {
    ClusterConnection operator = rig.operator();
    for (String page = "/v1/plans?limit=100"; !page.isEmpty(); ) {
      JsonNode listed = operator.getJson(page);
      listed.path("plans").forEach(plan -> duePlans.put(plan.path("id").asLong(), identity(plan)));
      page = listed.path("next").asString("");
    }
  }

  /// The first thing that is on too few disks, if the status says that nothing is.
  Optional<Violation> check(ClusterStatus status) throws IOException {
    List<FaultyMachine> members =
        rig.machines().stream()
            .filter(machine -> status.nodes().stream().anyMatch(it -> it.id().equals(machine.id())))
            .toList();
    return status.state().equals("healthy") ? check(members, unopenedIn(status)) : Optional.empty();
  }

  /// The children of a split hold nothing, and promise no copy, until they are open.
  private Set<String> unopenedIn(ClusterStatus status) {
    var names = new HashSet<>(dueIndexes.keySet());
    names.removeIf(name -> !name.matches("partition-\\d{6,}"));
    status
        .groups()
        .filter(it -> it.shard().isPresent() && !it.state().equals("opening"))
        .map(it -> new ShardId(it.partition().orElseThrow(), it.shard().orElseThrow()))
        .forEach(shard -> names.remove("partition-" + shard.code()));
    return names;
  }

  /// The first thing that is on too few of these machines' disks.
  Optional<Violation> check(List<FaultyMachine> members) throws IOException {
    return check(members, Set.of());
  }

  private Optional<Violation> check(List<FaultyMachine> members, Set<String> unopened)
      throws IOException {
    var copies = new HashMap<String, Integer>();
    for (FaultyMachine machine : members) {
      soundPlans(machine).forEach(plan -> copies.merge(plan, 1, Integer::sum));
    }
    for (var plan : duePlans.entrySet()) {
      int count = copies.getOrDefault(plan.getValue(), 0);
      if (count < COPIES) {
        return Optional.of(
            REAL_COPIES.broken(
                "no copy is said to be missing, but plan %d is on %d disks", plan.getKey(), count));
      }
    }
    for (var group : dueIndexes.entrySet()) {
      String name = group.getKey();
      long due = group.getValue();
      int count = 0;
      for (FaultyMachine machine : members) {
        count += logEnd(machine, name) >= due ? 1 : 0;
      }
      if (count < COPIES && !unopened.contains(name)) {
        return Optional.of(
            REAL_COPIES.broken(
                "no copy is said to be missing, but entry %d of %s is on %d disks",
                due, name, count));
      }
    }
    return Optional.empty();
  }

  private static long logEnd(FaultyMachine machine, String group) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return LogEnd.index(machine.directory().resolve("groups").resolve(group));
      } catch (IOException renamedMeanwhile) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw renamedMeanwhile;
        }
      }
    }
  }

  /// The plans whose file matches the checksums in its name. It shares no code with the archive.
  private static Set<String> soundPlans(FaultyMachine machine) throws IOException {
    var plans = new HashSet<String>();
    for (Path file : DurableFiles.list(machine.directory().resolve("plans"))) {
      try {
        byte[] bytes = Files.readAllBytes(file);
        int start = 1 + Integer.BYTES;
        int end = bytes.length < start ? -1 : start + ByteBuffer.wrap(bytes).getInt(1);
        if (start <= end
            && end <= bytes.length
            && DurableFiles.name(file)
                .equals(digest(bytes, 0, end) + digest(bytes, end, bytes.length))) {
          plans.add(identity(JsonMapper.shared().readTree(Arrays.copyOfRange(bytes, start, end))));
        }
      } catch (NoSuchFileException renamedMeanwhile) {
        // A draft, which is no copy yet.
      }
    }
    return plans;
  }

  /// A body has no id, so a plan is known by what both its body and its listing say.
  private static String identity(JsonNode plan) {
    return plan.required("issuedAt").asString() + " " + plan.required("radius").asDouble();
  }

  private static String digest(byte[] bytes, int from, int to) {
    MessageDigest sha = Digest.sha256();
    sha.update(bytes, from, to - from);
    return HexFormat.of().formatHex(sha.digest(), 0, KEY_HALF_BYTES);
  }
}
