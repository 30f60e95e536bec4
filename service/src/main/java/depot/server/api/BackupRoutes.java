package depot.server.api;

import depot.cluster.backup.BackupJob;
import depot.cluster.backup.Backups;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.io.IOException;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// The backups in the cluster's store, and the jobs that take and restore them.
public record BackupRoutes(Backups backups) {
  private static final int MAX_BODY_BYTES = 256 << 10;

  public void addTo(Router router) {
    router
        .get("/v1/admin/backups", this::list)
        .put("/v1/admin/backup-jobs/{id}", Revisions.orStale(this::poll));
  }

  private HttpReply list(HttpCall call) {
    call.requireOnlyParameters();
    try {
      return HttpReply.json(200, backups.list().orElseThrow(BackupRoutes::noStore));
    } catch (IOException e) {
      throw new ProblemException(503, String.valueOf(e.getMessage()));
    }
  }

  private HttpReply poll(HttpCall call) {
    call.requireOnlyParameters();
    try {
      Backups.JobStatus status =
          backups
              .poll(PartitionRoutes.id(call), jobIn(call), Revisions.expectedBy(call))
              .orElseThrow(BackupRoutes::noStore);
      return HttpReply.json(status.done() ? 200 : 202, status);
    } catch (IOException e) {
      throw new ProblemException(503, String.valueOf(e.getMessage()));
    } catch (Backups.JobFailedException e) {
      throw new ProblemException(409, String.valueOf(e.getMessage()));
    }
  }

  private static BackupJob jobIn(HttpCall call) {
    var refusal =
        new ProblemException(
            400,
            "the body must be a job with all its fields, such as {\"kind\": \"backup\", \"full\": false}; see /openapi.json");
    try {
      BackupJob job =
          JsonMapper.shared()
              .readerFor(BackupJob.class)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(call.body(MAX_BODY_BYTES));
      return Optional.ofNullable(job).orElseThrow(() -> refusal);
    } catch (JacksonException _) {
      throw refusal;
    }
  }

  private static ProblemException noStore() {
    return new ProblemException(
        404, "this cluster keeps no backups: that needs --backup-store on every node");
  }
}
