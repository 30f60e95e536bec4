package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonProperty;

/// On whose authority a plan is asked for, in rising order of priority. All but [#USER] may use the
/// schedule's name.
public enum Requester {
  @JsonProperty("user")
  USER,
  @JsonProperty("administrator")
  ADMINISTRATOR,
  @JsonProperty("schedule")
  SCHEDULE;

  /// The schedule's requests have this and their date as their id. A client's has a UUID.
  public static final String SCHEDULED_ID_PREFIX = "nightly-";

  public boolean outranks(Requester other) {
    return compareTo(other) > 0;
  }
}
