package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.LeaderTime;
import depot.plan.Plan;
import depot.runtime.Timing;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/// Reads the whole archive for a backup, and brings a backup's plans back under their ids. From any
/// node. It needs format level 5.
public final class ArchiveBackup {
  private static final int MAX_ATTEMPTS = 3;

  /// What a restored plan needs beside its body.
  ///
  /// @param body its [PlanBody#key]
  public record Entry(long id, Instant publishedAt, String request, String body) {}

  /// @param latest the id of the latest plan of each name, and under "" that of any name
  /// @param endedNights the final notes of the schedule's recent requests that have no plan, as
  ///   after a deletion. From format level 6
  public record Ids(
      long newestPlan,
      long nextSite,
      Map<String, Long> latest,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Map<String, String>> endedNights) {
    public Ids {
      latest = new TreeMap<>(Map.copyOf(latest));
    }
  }

  /// @param plans the oldest first
  public record Listed(List<PlanListing> plans, Ids ids) {}

  private final PlanArchive archive;
  private final PlanChainClient chain;
  private final PlanBodyClient bodies;

  ArchiveBackup(PlanArchive archive, PlanChainClient chain, PlanBodyClient bodies) {
    this.archive = archive;
    this.chain = chain;
    this.bodies = bodies;
  }

  /// @param nights the dates that the schedule might plan after a restore
  public Listed list(List<LocalDate> nights) throws ArchiveUnavailableException {
    var plans = new TreeMap<Long, PlanListing>();
    var names = new TreeSet<>(Set.of(""));
    for (PlanListing plan : archive.listAll(Timing.CLIENT_COMMIT)) {
      plans.put(plan.id(), plan);
      names.add(Objects.requireNonNullElse(plan.header().name(), ""));
    }
    var latest = new TreeMap<String, Long>();
    for (String name : names) {
      PlanChainReply reply = submit(new PlanChainCommand.Latest(name.isEmpty() ? null : name));
      // It may have been published since the list was read.
      reply.first().ifPresent(plan -> plans.put(plan.id(), plan));
      latest.put(name, reply.latestId());
    }
    Map<String, String> ended = new TreeMap<>();
    for (LocalDate night : nights) {
      String request = Requester.SCHEDULED_ID_PREFIX + night;
      PlanChainReply trace = submit(new PlanChainCommand.Trace(request, null));
      if (Objects.equals(trace.closed(), true) && trace.first().isEmpty()) {
        ended.put(request, Objects.requireNonNull(trace.note()));
      }
    }
    PlanChainReply counters = chain.takeSiteIds(0, -1, Timing.CLIENT_COMMIT);
    return new Listed(
        List.copyOf(plans.values()),
        new Ids(
            counters.newestId(),
            counters.requireNumbering().nextSiteId(),
            latest,
            Optional.of(ended).filter(it -> !it.isEmpty())));
  }

  /// Empty if the plan has been deleted since it was listed, or is lost for good.
  public Optional<byte[]> body(PlanListing plan) throws ArchiveUnavailableException {
    Optional<byte[]> body = bodies.fetch(plan, PlanBody.Extent.WHOLE).map(PlanBody::bytes);
    if (body.isEmpty()
        && submit(new PlanChainCommand.WithBodies(List.of(plan.header().body())))
            .first()
            .isPresent()
        && !archive.isLost(plan)) {
      throw new ArchiveUnavailableException(
          "none of the nodes that hold plan %s, %s, serves it now; see 'depot status'"
              .formatted(plan.id(), plan.holders()));
    }
    return body;
  }

  /// No plan up to this id can be restored any more.
  public long newestId() throws ArchiveUnavailableException {
    return submit(new PlanChainCommand.ReadClock()).newestId();
  }

  /// See [PlanChainCommand.RestorePlan].
  public void restore(Entry entry, byte[] bytes)
      throws ArchiveUnavailableException, InterruptedException {
    var body = new PlanBody(bytes);
    Plan plan = body.plan();
    String series = chain.seriesOf(plan.question(), Timing.CLIENT_COMMIT);
    var header = PlanHeader.of(entry.request(), series, plan, body);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      LeaderTime began = submit(new PlanChainCommand.ReadClock()).time();
      Optional<PlanListing> saved =
          bodies
              .save(body, header.body(), PlanBodyClient.Staging.NONE)
              .map(PlanBodyClient.Saved::holders)
              .map(holders ->
                  new PlanListing(entry.id(), entry.publishedAt(), header, holders, false));
      if (saved.isPresent()
          && submit(new PlanChainCommand.RestorePlan(saved.get(), began)).newestId()
              >= entry.id()) {
        return;
      }
    }
    throw new ArchiveUnavailableException(
        "plan %s could not be saved on two machines in time; see 'depot status'"
            .formatted(entry.id()));
  }

  /// A plan of this cluster that has one of a backup's ids, as one can that was being published
  /// when the restore began.
  public Optional<Long> planInPlaceOf(List<Entry> entries, Ids ids)
      throws ArchiveUnavailableException {
    Map<Long, String> requests =
        entries.stream().collect(Collectors.toMap(Entry::id, Entry::request));
    return archive.listAll(Timing.CLIENT_COMMIT).stream()
        .filter(it ->
            it.id() <= ids.newestPlan() && !it.header().request().equals(requests.get(it.id())))
        .map(PlanListing::id)
        .findFirst();
  }

  /// Call it after the last plan. Later plans and sites get no id that the backup's cluster has
  /// issued.
  ///
  /// @param earlierRestore the plan id from which an earlier restore went on, or 0
  public void restore(Ids ids, long earlierRestore) throws ArchiveUnavailableException {
    chain.skipIdsOfLostClusters(Math.max(ids.newestPlan(), earlierRestore));
    for (Map.Entry<String, String> night : ids.endedNights().orElse(Map.of()).entrySet()) {
      var _ = submit(new PlanChainCommand.Close(night.getKey(), night.getValue()));
    }
    for (Map.Entry<String, Long> latest : ids.latest().entrySet()) {
      var _ = submit(new PlanChainCommand.RestoreLatest(latest.getKey(), latest.getValue()));
    }
  }

  private PlanChainReply submit(PlanChainCommand command) throws ArchiveUnavailableException {
    return chain.submit(command, Timing.CLIENT_COMMIT);
  }
}
