package depot.cli.plans;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.formats.AssignmentCsv;
import depot.formats.CertificateCsv;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Checks a plan against a cluster's archive and its partitions' histories. The drops alone cannot
/// expose a plan that names old versions, since it is correct for those versions.
///
/// @param faults each is a reason to reject the plan
/// @param notes how far its versions lag, and anything that could not be checked
/// @param isArchived whether the archive had a plan to compare it with
record PlanFreshnessCheck(List<String> faults, List<String> notes, boolean isArchived) {
  static PlanFreshnessCheck of(Plan plan, ClusterConnection connection, int threads)
      throws IOException {
    var faultByShard = new ConcurrentSkipListMap<ShardId, String>();
    var lagByPartition = new ConcurrentSkipListMap<Integer, Long>();
    var client = new PartitionClient(connection);
    ParallelTasks.forEach(
        plan.coverage().entries(),
        threads,
        entry -> {
          checkVersion(client, entry, faultByShard, lagByPartition);
          addLagsBelow(entry.shard(), plan.coverage(), client, lagByPartition);
        });
    var check =
        new PlanFreshnessCheck(new ArrayList<>(faultByShard.values()), new ArrayList<>(), false);
    boolean found = check.compareWithArchive(plan, connection, !lagByPartition.isEmpty());
    check.describeLags(plan, lagByPartition);
    return new PlanFreshnessCheck(check.faults, check.notes, found);
  }

  /// For one share: why the partitions that it reads are not those that the plan was made for.
  static List<String> faultsOf(Share share, Plan plan, ClusterConnection connection, int threads)
      throws IOException {
    var faultByShard = new ConcurrentSkipListMap<ShardId, String>();
    var client = new PartitionClient(connection);
    Set<Coverage.Entry> own = ClusterDrops.shardsOf(share, plan);
    ParallelTasks.forEach(
        plan.coverage().entries().stream().filter(own::contains).toList(),
        threads,
        entry -> checkVersion(client, entry, faultByShard, new HashMap<>()));
    return List.copyOf(faultByShard.values());
  }

  private static void checkVersion(
      PartitionClient client,
      Coverage.Entry entry,
      Map<ShardId, String> faults,
      Map<Integer, Long> lags)
      throws IOException {
    PartitionClient.VersionInfo actual;
    try {
      actual = client.version(entry.shard(), entry.version());
    } catch (ClusterException problem) {
      if (problem.status() != 404) {
        throw problem;
      }
      faults.put(entry.shard(), problem.problem().path("detail").asString());
      return;
    }
    String stated = HexFormat.of().toHexDigits(entry.digest());
    if (!actual.digest().equals(stated)) {
      faults.put(
          entry.shard(),
          "version %s of partition %s has the digest %s, not %s"
              .formatted(entry.version(), entry.shard(), actual.digest(), stated));
    }
    if (actual.currentVersion() > entry.version()) {
      lags.merge(entry.partition(), actual.currentVersion() - entry.version(), Long::sum);
    }
  }

  /// A sealed shard's version never moves again. The plan covers its unlisted descendants at
  /// version 0.
  private static void addLagsBelow(
      ShardId shard, Coverage listed, PartitionClient client, Map<Integer, Long> lags)
      throws IOException {
    for (ShardId child : shard.mayHaveChildren() ? shard.children() : List.<ShardId>of()) {
      if (listed.entryOf(child).isPresent()) {
        continue;
      }
      long current;
      try {
        current = client.version(child, 0).currentVersion();
      } catch (ClusterException problem) {
        if (problem.status() != 404) {
          throw problem;
        }
        // Both children open at once.
        return;
      }
      if (current > 0) {
        lags.merge(child.partition(), current, Long::sum);
      }
      addLagsBelow(child, listed, client, lags);
    }
  }

  /// A plan that is no longer in the archive passes only if it covers the current versions, since
  /// it can then have left nothing out. Says whether it is there.
  private boolean compareWithArchive(Plan plan, ClusterConnection connection, boolean lags)
      throws IOException {
    try {
      Plan archived = new PlanClient(connection).get(plan.id());
      List<String> different = differences(plan, archived.forK(plan.k()).orElse(archived));
      if (!different.isEmpty()) {
        faults.add(
            "this is not plan %s of the cluster's archive, which differs in: %s"
                .formatted(plan.id(), String.join(", ", different)));
      }
      return true;
    } catch (ClusterException problem) {
      String gone = "plan %s is no longer in the cluster's archive".formatted(plan.id());
      if (problem.status() == 404) {
        faults.add("the cluster's archive has no plan " + plan.id());
      } else if (problem.status() != 410) {
        throw problem;
      } else if (lags) {
        faults.add(gone + ", so nothing shows that its versions were current when it was issued");
      } else {
        notes.add("Not checked: that the cluster published it, since " + gone);
      }
      return false;
    }
  }

  static List<String> differences(Plan plan, Plan archived) {
    JsonNode stated = PlanJson.toTree(plan);
    JsonNode actual = PlanJson.toTree(archived);
    if (plan.steps().stream().allMatch(step -> step.slowestNode().isEmpty())) {
      // A client or node of an earlier release leaves these out.
      actual.path("steps").forEach(step -> ((ObjectNode) step).remove("slowestNode"));
    }
    var fields = new TreeSet<>(stated.propertyNames());
    fields.addAll(actual.propertyNames());
    fields.removeIf(field -> stated.path(field).equals(actual.path(field)));
    // A client or node of an earlier release leaves these out.
    fields.removeIf(field -> Set.of("nextSiteId", "cluster").contains(field) && !stated.has(field));
    if (areSameButForAliases(plan.coverage().openLoads(), archived.coverage().openLoads())) {
      // Its smaller plans have the same cut.
      Stream.of(stated, actual)
          .flatMap(tree -> tree.findParents("openLoads").stream())
          .forEach(
              parent -> ((ObjectNode) parent).put("openLoads", parent.path("openLoads").size()));
      fields.removeIf(field -> stated.path(field).equals(actual.path(field)));
    }
    var different = new ArrayList<>(fields);
    if (!fields.contains("question") && !plan.question().equals(archived.question())) {
      different.add(PlanFiles.CANDIDATES);
    }
    Map<String, byte[]> archivedFiles = CertificateCsv.files(archived.certificate());
    CertificateCsv.files(plan.certificate())
        .forEach((name, content) -> {
          if (!Arrays.equals(content, archivedFiles.get(name))) {
            different.add(name);
          }
        });
    if (!Arrays.equals(
        AssignmentCsv.write(plan).orElse(null), AssignmentCsv.write(archived).orElse(null))) {
      different.add(PlanFiles.ASSIGNMENT);
    }
    return different;
  }

  /// A token that may not export gets an alias, which begins with a tilde, for a small load's id.
  private static boolean areSameButForAliases(List<OpenLoad> stated, List<OpenLoad> actual) {
    Function<OpenLoad, OpenLoad> unnamed =
        it -> new OpenLoad(it.partition(), "~", it.rows(), it.savedRows());
    var aliased = new HashSet<>(stated);
    actual.forEach(aliased::remove);
    var hidden = new HashSet<>(actual);
    stated.forEach(hidden::remove);
    return !aliased.isEmpty()
        && aliased.stream().allMatch(it -> it.id().startsWith("~"))
        && hidden.stream().allMatch(it -> LoadManifest.isHash(it.id()))
        && aliased.stream()
            .collect(groupingBy(unnamed, counting()))
            .equals(hidden.stream().collect(groupingBy(unnamed, counting())));
  }

  private void describeLags(Plan plan, SortedMap<Integer, Long> lags) {
    if (lags.isEmpty()) {
      notes.add("No partition has changed since the plan's cut");
      return;
    }
    notes.add(
        "Of the plan's %s, %s changed since its cut, and it says nothing of the changes:"
            .formatted(
                PlanSummaryText.count(plan.coverage().partitions().size(), "partition"),
                lags.size()));
    lags.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(lag ->
            "  Partition %s is now at version %s, %s ahead of the plan"
                .formatted(
                    lag.getKey(),
                    plan.coverage().versionOf(lag.getKey()) + lag.getValue(),
                    lag.getValue()))
        .forEach(notes::add);
  }
}
