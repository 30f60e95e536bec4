package depot.server.api;

import depot.client.RemovalClient;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.geometry.Days;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.time.InstantSource;
import java.time.YearMonth;
import java.time.ZoneOffset;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// The expiry of old months, in one partition at a time.
public record ExpiryRoutes(
    PartitionLeaders leaders, PartitionRoutes batches, InstantSource calendar) {
  public void addTo(Router router) {
    router
        .get("/v1/partitions/{p}/expiry", this::latest)
        .put("/v1/partitions/{p}/expiries/{month}", this::expire);
  }

  private HttpReply latest(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    int latest = latestMonth(partition);
    ObjectNode reply = JsonMapper.shared().createObjectNode().put("partition", partition);
    if (latest != Days.NONE) {
      reply.put("before", Days.yearMonth(latest).toString());
    }
    return HttpReply.json(200, reply);
  }

  /// That of the partition's latest expiry, or [Days#NONE].
  private int latestMonth(int partition) throws InterruptedException {
    PartitionReply latest = leaders.latestExpiry(partition, Timing.CLIENT_READ);
    if (latest.kind() != PartitionReply.Kind.DONE) {
      throw new ProblemException(
          503, "partition %s is unavailable: %s".formatted(partition, latest.text()));
    }
    return (int) latest.drops();
  }

  private HttpReply expire(HttpCall call) throws InterruptedException {
    int partition = batches.plannedPartition(call.path("p"));
    var guard =
        GuardedRemoval.of(
            call, leaders, partition, GuardedRemoval.Type.EXPIRY, batches.formatLevel());
    YearMonth before;
    try {
      before = Days.parseMonth(call.path("month"));
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(400, bad.getMessage() + "; nothing was changed");
    }
    requireEnded(before, partition);
    // A repeat takes nothing, and a node of the earlier release may have made the first attempt.
    if (!guard.dryRun()
        && batches.formatLevel() < FormatLevels.RELEASE_0_4
        && Days.monthOf(before) > latestMonth(partition)) {
      throw new ProblemException(409, RemovalClient.EXPIRY_AWAITS_UPGRADE);
    }
    GuardedRemoval.Removal expiry =
        (in, dryRun, limit, timeout) -> leaders.expire(in, before, dryRun, limit, timeout);
    PartitionReply outcome = guard.submit(expiry);
    return RemovalRoutes.reply(
        outcome,
        guard.describe(outcome, expiry, "the restored backup has another expiry before " + before));
  }

  private void requireEnded(YearMonth before, int partition) throws InterruptedException {
    YearMonth current;
    try {
      current = YearMonth.from(calendar.instant().atOffset(ZoneOffset.UTC));
    } catch (ProblemException dateUnknown) {
      // A repeat takes nothing, so it needs no date.
      PartitionReply latest = leaders.latestExpiry(partition, Timing.CLIENT_READ);
      if (latest.kind() == PartitionReply.Kind.DONE && Days.monthOf(before) <= latest.drops()) {
        return;
      }
      throw dateUnknown;
    }
    if (before.isAfter(current)) {
      throw new ProblemException(
          400,
          "only months that have ended can expire, so give %s or earlier, not %s; nothing was changed"
              .formatted(current, before));
    }
  }
}
