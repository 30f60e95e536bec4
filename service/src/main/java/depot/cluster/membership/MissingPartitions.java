package depot.cluster.membership;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/// Partitions that answer, and that plans treat as missing all the same.
///
/// @param detail what has happened, and what to do
public record MissingPartitions(Cause cause, List<Integer> partitions, String detail) {
  public enum Cause {
    /// They have lost changes that the catalog had recorded.
    @JsonProperty("loss")
    LOSS,
    /// A restore has yet to finish them.
    @JsonProperty("restore")
    RESTORE
  }
}
