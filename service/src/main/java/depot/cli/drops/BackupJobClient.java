package depot.cli.drops;

import depot.cli.common.Terminal;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.cluster.backup.BackupJob;
import depot.cluster.backup.BackupSummary;
import depot.cluster.backup.Backups;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.databind.json.JsonMapper;

/// Runs [BackupJob]s on a cluster.
record BackupJobClient(ClusterConnection connection, Terminal terminal) {
  /// A node may first wait for each silent member of the catalog.
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  Backups.Listing list() throws IOException {
    return send(ApiRequest.get("/v1/admin/backups"), Backups.Listing.class, "backups");
  }

  /// Waits for its end, and returns the backup that it took or restored.
  Optional<BackupSummary> run(BackupJob job, String activity) throws IOException {
    var request =
        ApiRequest.of(
                "PUT",
                "/v1/admin/backup-jobs/" + UUID.randomUUID(),
                "application/json",
                JsonMapper.shared().writeValueAsBytes(job))
            .conditional();
    Backups.JobStatus status = send(request, Backups.JobStatus.class, "done");
    while (!status.done()) {
      terminal.progress(activity + ": " + status.activity());
      status = send(request, Backups.JobStatus.class, "done");
    }
    status.warning().ifPresent(terminal::warn);
    return status.backup();
  }

  /// Returns once no backup in the cluster's store, if it has one, can bring removed drops back.
  ///
  /// @param partitions none for all
  void storeRemovals(List<Integer> partitions) throws IOException {
    var _ =
        runIfThereIsAStore(
            new BackupJob.StoreRemovals(partitions),
            "Taking the drops out of the backups",
            "the drops are gone from the cluster, but a restore could still bring them back");
  }

  /// @param consequence of its failure
  Optional<BackupSummary> runIfThereIsAStore(BackupJob job, String activity, String consequence)
      throws IOException {
    String reason;
    try {
      return run(job, activity);
    } catch (IOException failure) {
      if (failure instanceof ClusterException refusal && saysNoStore(refusal)) {
        return Optional.empty();
      }
      reason = failure.getMessage();
    }
    throw new IOException(
        "%s, so run this again once that is mended: %s".formatted(consequence, reason));
  }

  /// A proxy may answer 404 too.
  private static boolean saysNoStore(ClusterException refusal) {
    String detail = refusal.problem().path("detail").asString("");
    return refusal.status() == 404 && detail.startsWith("this cluster keeps no backups");
  }

  private <T> T send(ApiRequest request, Class<T> reply, String member) throws IOException {
    return JsonMapper.shared()
        .treeToValue(
            ClusterConnection.json(connection.send(request.withTimeout(CALL_TIMEOUT)), member),
            reply);
  }
}
