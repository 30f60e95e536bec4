package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/// What can be done to the [PlanChain]. Each may be applied twice without harm. They are stored in
/// the catalog's log as JSON, so their type names and components are part of a format.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "command")
sealed interface PlanChainCommand {
  /// The [format level][FormatLevels] that introduced it. It is not appended below that level.
  default int formatLevel() {
    return FormatLevels.FIRST;
  }

  /// Appends a plan, unless it is stale or its request is answered or closed; returns the request's
  /// plan. One with a reservation may first wait in the [PublicationQueue], and is then appended
  /// during a later command.
  ///
  /// @param versions of shard 0, by partition, up to the last that is covered or listed as missing,
  ///   and -1 for one that is not covered; 20,000 fit in a command
  /// @param newestSeen the newest plan from before the body was saved; see [PlanChain#MAX_LAG]
  /// @param unnamedLimitBytes comes with the command so that every replica expires the same plans
  /// @param requestAgeNanos how long ago the request was asked; see [RequestNotes]
  /// @param compared moves the [PartitionRecords] to its cut. Absent before format level 5
  /// @param shardVersions the code and the version of each other shard, if there is any
  @JsonTypeName("publish")
  record Publish(
      PlanHeader header,
      Requester requester,
      PublicationTicket ticket,
      long[] versions,
      List<String> holders,
      long newestSeen,
      long unnamedLimitBytes,
      long requestAgeNanos,
      @JsonInclude(JsonInclude.Include.NON_NULL) RecordCommand.@Nullable Advance compared,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] shardVersions)
      implements PlanChainCommand {
    public Publish {
      Objects.requireNonNull(header, "header");
      Objects.requireNonNull(requester, "requester");
      Objects.requireNonNull(ticket, "ticket");
      Objects.requireNonNull(versions, "versions");
      holders = List.copyOf(holders);
      var _ = VersionFloors.unpack(new long[0], shardVersions);
    }

    Publish(
        PlanHeader header,
        Requester requester,
        PublicationTicket ticket,
        long[] versions,
        List<String> holders,
        long newestSeen,
        long unnamedLimitBytes,
        long requestAgeNanos) {
      this(
          header,
          requester,
          ticket,
          versions,
          holders,
          newestSeen,
          unnamedLimitBytes,
          requestAgeNanos,
          null,
          null);
    }

    SortedMap<ShardId, Long> versionByShard() {
      return VersionFloors.unpack(versions, shardVersions);
    }

    @Override
    public int formatLevel() {
      if (shardVersions != null) {
        return FormatLevels.RELEASE_0_4;
      }
      return compared == null ? FormatLevels.FIRST : FormatLevels.RELEASE_0_2;
    }
  }

  /// Reads or changes the [PartitionRecords].
  @JsonTypeName("records")
  record OnRecords(RecordCommand records) implements PlanChainCommand {
    public OnRecords {
      Objects.requireNonNull(records, "records");
    }

    @Override
    public int formatLevel() {
      return records instanceof RecordCommand.ForgetShards
          ? FormatLevels.RELEASE_0_4
          : FormatLevels.RELEASE_0_2;
    }
  }

  /// Returns only what every reply has, such as the time.
  @JsonTypeName("read-clock")
  record ReadClock() implements PlanChainCommand {}

  /// Records the name under which a planner's schedule asks, or that it has no schedule.
  ///
  /// @param askedAt the chain's time just before; a command older than the planner's last is
  ///   ignored
  @JsonTypeName("reserve-name")
  record ReserveName(String planner, @Nullable String name, LeaderTime askedAt)
      implements PlanChainCommand {
    public ReserveName {
      Objects.requireNonNull(askedAt, "askedAt");
      Objects.requireNonNull(planner, "planner");
    }
  }

  /// Keeps a name reserved against one request, whatever becomes of the schedule. The request is
  /// not closed, since an administrator may be asking under the same id.
  @JsonTypeName("refuse-name")
  record RefuseName(String request, String name) implements PlanChainCommand {
    public RefuseName {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(name, "name");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// Removes a plan from the chain.
  @JsonTypeName("delete-plan")
  record Delete(long id) implements PlanChainCommand {}

  /// Finds the latest plan, of any name or of the one given: see [PlanChain].
  @JsonTypeName("latest")
  record Latest(@Nullable String name) implements PlanChainCommand {}

  /// Finds the newest complete plan on a subject, preferring one of the given name.
  @JsonTypeName("earlier")
  record Earlier(String subject, @Nullable String name) implements PlanChainCommand {}

  /// The same for a series, whose older plans have a subject that other series may share.
  ///
  /// @param passedOver the ids of plans that have turned out to be of those others
  @JsonTypeName("earlier-in-series")
  record EarlierInSeries(
      String series, String level4Subject, @Nullable String name, List<Long> passedOver)
      implements PlanChainCommand {
    public EarlierInSeries {
      Objects.requireNonNull(series, "series");
      Objects.requireNonNull(level4Subject, "level4Subject");
      passedOver = List.copyOf(passedOver);
    }

    boolean matches(PlanListing plan) {
      String subject = plan.header().subject();
      return (subject.equals(series) || subject.equals(level4Subject))
          && !passedOver.contains(plan.id());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Takes `count` consecutive site ids that are greater than `above`, and returns the [Numbering],
  /// whose counter then stands just past them. Applied twice, it leaves a gap.
  ///
  /// The first of these, or of [SkipIds], begins the numbering. The chain then lists only plans
  /// with the name of a [PlanSeries], since no others have their ids from the counter.
  ///
  /// @param seriesKey becomes the cluster's if it has none
  @JsonTypeName("take-site-ids")
  record TakeSiteIds(int count, long above, String seriesKey) implements PlanChainCommand {
    public TakeSiteIds {
      Objects.requireNonNull(seriesKey, "seriesKey");
      if (count < 0) {
        throw new IllegalArgumentException(count + " site ids");
      }
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Raises the ids of later plans and sites to at least these. Only logs from below format level 7
  /// have it.
  ///
  /// @param seriesKey becomes the cluster's if it has none
  @JsonTypeName("skip-ids")
  record SkipIds(IdCeilings to, String seriesKey) implements PlanChainCommand {
    public SkipIds {
      Objects.requireNonNull(to, "to");
      Objects.requireNonNull(seriesKey, "seriesKey");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Moves the ids of later plans and sites away from a lost cluster's, and records that a restore
  /// has done so. Only the first has any effect.
  ///
  /// @param seriesKey becomes the cluster's if it has none
  @JsonTypeName("resume-ids")
  record ResumeIds(IdCeilings at, String seriesKey) implements PlanChainCommand {
    public ResumeIds {
      Objects.requireNonNull(at, "at");
      Objects.requireNonNull(seriesKey, "seriesKey");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Lists a plan of a backup under its old id, unless the chain has reached that id. So the oldest
  /// comes first, while no other plan is published.
  ///
  /// @param savingBegan before its body was saved. It is refused once [UnlistedBodies] may have
  ///   deleted that
  @JsonTypeName("restore-plan")
  record RestorePlan(PlanListing listing, LeaderTime savingBegan) implements PlanChainCommand {
    public RestorePlan {
      Objects.requireNonNull(listing, "listing");
      Objects.requireNonNull(savingBegan, "savingBegan");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Makes a plan of a backup the latest of a name, or of any name for "", unless a newer one is.
  @JsonTypeName("restore-latest")
  record RestoreLatest(String name, long id) implements PlanChainCommand {
    public RestoreLatest {
      Objects.requireNonNull(name, "name");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Finds up to `limit` plans with ids below `before`, the newest first.
  @JsonTypeName("list-before")
  record Before(long before, @Nullable String name, int limit) implements PlanChainCommand {}

  /// Finds up to `limit` of a node's plans with ids below `before`, the newest first.
  @JsonTypeName("held-by")
  record HeldBy(String node, long before, int limit) implements PlanChainCommand {
    public HeldBy {
      Objects.requireNonNull(node, "node");
    }
  }

  /// Finds up to `limit` of the plans that release 0.1.0 marked as the last before a declared loss,
  /// the newest first. Only that release asks.
  @JsonTypeName("list-before-losses")
  record BeforeLosses(int limit) implements PlanChainCommand {
    @Override
    public int formatLevel() {
      return FormatLevels.FULLER_RECORDS;
    }
  }

  /// Finds the plans that have one of these [bodies][PlanBody#key].
  @JsonTypeName("with-bodies")
  record WithBodies(List<String> keys) implements PlanChainCommand {
    public WithBodies {
      keys = List.copyOf(keys);
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// For a purge: takes the questions out of the notes on all requests but those that are running.
  @JsonTypeName("forget-questions")
  record ForgetQuestions(List<String> running) implements PlanChainCommand {
    public ForgetQuestions {
      running = List.copyOf(running);
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// For a purge: takes out of all notes the [Positions] that release 0.2.0 left in some refusals.
  @JsonTypeName("forget-positions")
  record ForgetPositions() implements PlanChainCommand {
    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// Changes a plan's holders, unless they have changed since it was seen. Finds the plan if it has
  /// the new ones.
  ///
  /// @param newestSeen the newest plan from before the body was copied; see [PlanChain#MAX_LAG]
  @JsonTypeName("move-body")
  record Move(long id, long seenRevision, List<String> to, long newestSeen)
      implements PlanChainCommand {
    public Move {
      to = List.copyOf(to);
    }
  }

  /// Finds the plan that answered a request, and the note on it, after replacing that if given one.
  /// The note on a closed request is never replaced.
  @JsonTypeName("trace-request")
  record Trace(String request, @Nullable String note) implements PlanChainCommand {
    public Trace {
      Objects.requireNonNull(request, "request");
    }
  }

  /// Stores a request's final note and refuses any later plan for it, unless it is closed already.
  /// Returns the same as [Trace].
  @JsonTypeName("close-request")
  record Close(String request, String note) implements PlanChainCommand {
    public Close {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(note, "note");
    }
  }

  /// The same as [Close], but has no effect on a request whose note is another than the one that
  /// was seen. It may have been asked again since.
  @JsonTypeName("close-as-noted")
  record CloseAsNoted(String request, @Nullable String seen, String note)
      implements PlanChainCommand {
    public CloseAsNoted {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(note, "note");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.FULLER_RECORDS;
    }
  }

  /// Allows a plan to be published for a closed request again.
  ///
  /// @param note the final note that was seen; a request that has ended otherwise since stays
  ///   closed
  @JsonTypeName("reopen-request")
  record Reopen(String request, String note) implements PlanChainCommand {
    public Reopen {
      Objects.requireNonNull(note, "note");
      Objects.requireNonNull(request, "request");
    }
  }

  /// From here on the chain records, by its own clock, when it lists each named plan; those that it
  /// has already count from now. It also keeps the final notes of the schedule's requests apart:
  /// see [RequestNotes]. New listings say when their cut began, and replace their requests' open
  /// notes; and the notes lose the drops that an earlier release named in them.
  @JsonTypeName("begin-level-3")
  record BeginLevel3() implements PlanChainCommand {
    @Override
    public int formatLevel() {
      return FormatLevels.STRICT_ENTRIES;
    }
  }

  /// Finds up to `limit` named plans with ids below `before`, the newest first, that were listed at
  /// least so long ago by the chain's own clock. Finds none before [BeginLevel3].
  @JsonTypeName("list-aged")
  record Aged(long minAgeSeconds, long before, int limit) implements PlanChainCommand {
    @Override
    public int formatLevel() {
      return FormatLevels.STRICT_ENTRIES;
    }
  }

  /// The same as [Close], but also replaces an earlier final note.
  @JsonTypeName("withdraw-request")
  record Withdraw(String request, String note) implements PlanChainCommand {
    public Withdraw {
      Objects.requireNonNull(request, "request");
      Objects.requireNonNull(note, "note");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.STRICT_ENTRIES;
    }
  }

  /// Takes a place in the [PublicationQueue], unless the cut is stale. A ticket that has a place
  /// keeps it unchanged.
  ///
  /// @param renewing the planner will send [Renew], and is not evicted while it does
  @JsonTypeName("reserve")
  record Reserve(
      PublicationTicket ticket,
      Requester requester,
      @JsonSerialize(converter = PackedCut.Packer.class)
          @JsonDeserialize(converter = PackedCut.Unpacker.class)
          Coverage pinned,
      boolean renewing)
      implements PlanChainCommand {
    public Reserve {
      Objects.requireNonNull(ticket, "ticket");
      Objects.requireNonNull(requester, "requester");
      Objects.requireNonNull(pinned, "pinned");
    }
  }

  /// Shows that a ticket's planner is alive. Returns the ticket's state and the request's plan.
  @JsonTypeName("renew")
  record Renew(PublicationTicket ticket) implements PlanChainCommand {
    public Renew {
      Objects.requireNonNull(ticket, "ticket");
    }
  }

  /// Gives up a ticket's place.
  @JsonTypeName("release")
  record Release(PublicationTicket ticket) implements PlanChainCommand {
    public Release {
      Objects.requireNonNull(ticket, "ticket");
    }
  }
}
