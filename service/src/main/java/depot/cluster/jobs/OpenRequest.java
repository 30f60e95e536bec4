package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonIgnore;
import depot.cluster.archive.Requester;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A request that a planner is working on, or has queued.
///
/// @param k 0 if the question gives a radius or asks for a score
/// @param threads 0 while it is queued
public record OpenRequest(
    String id,
    String planner,
    Requester requester,
    @Nullable String name,
    int k,
    double seconds,
    double secondsElapsed,
    int threads) {
  public OpenRequest {
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(planner, "planner");
    Objects.requireNonNull(requester, "requester");
  }

  @JsonIgnore
  public boolean isRunning() {
    return threads > 0;
  }
}
