package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/// Schedules that add partitions or shards under traffic.
final class GrowthSchedules {
  static final int MIN_MACHINES = 5;

  private static final int MAX_ADDED = 12;

  private GrowthSchedules() {}

  /// The partitions double while a planner is paused in the middle of its plans. It wakes with a
  /// stale map, after the new partitions have drops.
  static void pastAPausedPlanner(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine planner = context.rig().machines().getFirst();
    context.faultLog().inject("growth-past-a-paused-planner", planner);
    context.traffic().askForPlan(planner.url());
    planner.pause();
    int total = grow(context);
    context.traffic().askForPlan(planner.url());
    if (context.rig().machines().size() > 3) {
      awaitOpen(context, total);
    }
    planner.resume();
    var _ = context.traffic().plan(planner.url(), 0);
  }

  /// Machines lose power while the new partitions are placed, founded or opened.
  static void throughAPowerLoss(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> victims =
        context.any(
            List.of(
                context.rig().machines(),
                List.of(context.leaderOf(context.status().catalog())),
                List.of(context.damageable())));
    context.faultLog().inject("growth-through-a-power-loss", victims);
    int total = grow(context);
    context.waitSeconds(0, 2);
    context.cutPower(victims);
    if (victims.contains(context.damageable()) && context.random().nextBoolean()) {
      context.damageable().disk().wipe();
    }
    for (FaultyMachine victim : victims) {
      victim.start();
    }
    awaitOpen(context, total);
  }

  /// Machines lose power while a partition's leaves double: as the children are placed, founded or
  /// opened, or their parents sealed.
  static void splitThroughAPowerLoss(FaultContext context)
      throws IOException, InterruptedException {
    Group partition =
        context.shuffled(context.status().partitions()).stream()
            .min(Comparator.comparingInt(it -> it.raftGroups().size()))
            .orElseThrow();
    List<FaultyMachine> victims =
        context.any(
            List.of(
                context.rig().machines(),
                List.of(context.leaderOf(context.status().catalog())),
                List.of(context.leaderOf(partition)),
                List.of(context.damageable())));
    context.faultLog().inject("split-through-a-power-loss", victims);
    int leaves = Math.max(4, partition.raftGroups().size() + 1);
    String path =
        "/v1/admin/partitions/%d/split?leaves=%d"
            .formatted(partition.partition().orElseThrow(), leaves);
    ApiRequest request = ApiRequest.of("POST", path, "application/json", new byte[0]);
    ClusterConnection.json(context.rig().operator().send(request), "ready");
    context.waitSeconds(0, 3);
    context.cutPower(victims);
    if (victims.contains(context.damageable()) && context.random().nextBoolean()) {
      context.damageable().disk().wipe();
    }
    for (FaultyMachine victim : victims) {
      victim.start();
    }
    if (!context.await((int) RecoveryCheck.LIMIT.toSeconds(), () -> isReady(context, request))) {
      throw new BrokenPromiseException(RECOVERS.broken("%s never became ready", path));
    }
  }

  private static boolean isReady(FaultContext context, ApiRequest split) {
    try {
      return ClusterConnection.json(context.rig().operator().send(split), "ready")
          .path("ready")
          .asBoolean();
    } catch (IOException stillStarting) {
      return false;
    }
  }

  private static int grow(FaultContext context) throws IOException, InterruptedException {
    int first = context.status().partitionCount();
    int total = first + Math.min(first, MAX_ADDED);
    HttpExchangeRecord answer = context.traffic().addPartitions(first, total);
    if (!answer.succeeded()) {
      throw new BrokenPromiseException(RECOVERS.broken("%s got %s", answer, answer.response()));
    }
    return total;
  }

  private static void awaitOpen(FaultContext context, int total)
      throws IOException, InterruptedException {
    if (!context.traffic().writeRemote(total - 1, RecoveryCheck.LIMIT)) {
      throw new BrokenPromiseException(RECOVERS.broken("partition %d was never opened", total - 1));
    }
  }
}
