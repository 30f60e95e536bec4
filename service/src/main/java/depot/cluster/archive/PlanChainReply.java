package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Coverage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/// The chain's reply to any command.
///
/// @param newestId of all plans, or 0 before the first
/// @param time of the catalog's leader, from before this reply was made
/// @param scheduleNames the names that are reserved for the schedule, in order. For a command about
///   a request, also one that it was [refused][PlanChainCommand.RefuseName]
/// @param latestId for a search for the latest plan, its id even if it is gone; otherwise 0
/// @param ticket for a command with a ticket, its state afterwards
/// @param raised for a reservation, the partitions that it has at newer versions than were pinned
/// @param closed for a command about a request, whether that is closed to plans. Absent in the
///   reply of an earlier release
/// @param records for a command on the records, what they are afterwards
/// @param numbering for a command that takes site ids, as that left it
public record PlanChainReply(
    long newestId,
    LeaderTime time,
    List<String> scheduleNames,
    long latestId,
    List<PlanListing> listings,
    TicketState ticket,
    @JsonSerialize(converter = PackedCut.Packer.class)
        @JsonDeserialize(converter = PackedCut.Unpacker.class)
        Coverage raised,
    @Nullable String note,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean closed,
    @JsonInclude(JsonInclude.Include.NON_NULL) PartitionRecords.@Nullable Snapshot records,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Numbering numbering) {
  /// Whether a ticket has a place in the publication queue.
  public enum TicketState {
    /// It never had one, or has been published, refused, released or evicted.
    @JsonProperty("absent")
    ABSENT,
    @JsonProperty("reserved")
    RESERVED,
    /// It may get one if it asks again.
    @JsonProperty("queue-full")
    QUEUE_FULL
  }

  PlanChainReply forRequest(boolean isClosed, List<String> reservedNames) {
    return new PlanChainReply(
        newestId,
        time,
        reservedNames,
        latestId,
        listings,
        ticket,
        raised,
        note,
        isClosed,
        records,
        numbering);
  }

  PlanChainReply withRecords(PartitionRecords.Snapshot snapshot) {
    return new PlanChainReply(
        newestId,
        time,
        scheduleNames,
        latestId,
        listings,
        ticket,
        raised,
        note,
        closed,
        snapshot,
        numbering);
  }

  PlanChainReply withNumbering(Numbering left) {
    return new PlanChainReply(
        newestId,
        time,
        scheduleNames,
        latestId,
        listings,
        ticket,
        raised,
        note,
        closed,
        records,
        left);
  }

  Numbering requireNumbering() {
    return Objects.requireNonNull(numbering, "numbering");
  }

  public Optional<PlanListing> first() {
    return listings.stream().findFirst();
  }
}
