package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.archive.PlanChainReply.TicketState;
import depot.cluster.catalog.CatalogTable;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.TableVersions;
import depot.cluster.partition.Marks;
import depot.plan.Coverage;
import depot.store.UnknownFormatException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// The order of all published plans, kept in the catalog. No shard's version decreases from one
/// plan to the next.
///
/// The *latest* plan of a name is the newest that is complete, covers all partitions and does not
/// merely score given sites. The latest of all must also leave no drop out, unless the schedule
/// made it. Their ids are recorded when they are published, so the removal of one never makes an
/// older plan the latest.
public final class PlanChain implements CatalogTable {
  public static final String NAME = "plans";

  /// A plan, or a move of its body, is refused if this many plans were published while it was in
  /// progress. So a body that stays unlisted for this many plans will never be listed, and can be
  /// deleted without consulting a clock.
  static final int MAX_LAG = 16;

  /// A plan is refused if its cut began longer ago than this, by the clock of the catalog's leader.
  public static final Duration MAX_CUT_AGE = Duration.ofSeconds(5);

  /// The key for the latest plan of any name. No real name is empty.
  private static final String ANY_NAME = "";

  private static final int FORMAT = 1;
  private static final int MAX_UNNAMED = 5_000;

  private record Saved(
      int format,
      long newestId,
      LeaderTime time,
      long elapsedNanos,
      Map<String, Long> latestIds,
      Map<String, String> scheduleNames,
      Map<String, LeaderTime> reservedAt,
      Collection<PlanListing> listings,
      long[] floors,
      @JsonInclude(JsonInclude.Include.NON_NULL) long @Nullable [] shardFloors,
      RequestNotes.Stored notes,
      List<PublicationQueue.Reservation> queue,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Long, Long> listedAtNanos,
      @JsonInclude(JsonInclude.Include.NON_NULL) PartitionRecords.@Nullable Stored records,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Numbering numbering,
      @JsonInclude(JsonInclude.Include.NON_NULL) TableVersions.@Nullable Stored publications) {
    Saved {
      Objects.requireNonNull(time, "time");
      latestIds = new TreeMap<>(Map.copyOf(latestIds));
      scheduleNames = new TreeMap<>(Map.copyOf(scheduleNames));
      reservedAt = new TreeMap<>(Map.copyOf(reservedAt));
      listings = List.copyOf(listings);
      Objects.requireNonNull(floors, "floors");
      Objects.requireNonNull(notes, "notes");
      queue = List.copyOf(queue);
      listedAtNanos = listedAtNanos == null ? null : new TreeMap<>(Map.copyOf(listedAtNanos));
    }
  }

  private long newestId;

  /// The latest time of any command so far.
  private LeaderTime now = LeaderTime.NONE;

  /// The chain's own clock: the sum of the times that each leader has measured between commands.
  private long elapsedNanos;

  /// The id of the latest plan of each name, and of [#ANY_NAME].
  private SortedMap<String, Long> latestIds = new TreeMap<>();

  /// The name reserved for each planner's schedule.
  private SortedMap<String, String> scheduleNames = new TreeMap<>();

  /// When each planner asked for that name, or for none.
  private SortedMap<String, LeaderTime> reservedAt = new TreeMap<>();

  private NavigableMap<Long, PlanListing> listings = new TreeMap<>();

  /// When each named plan was listed, by the chain's own clock. Absent before
  /// [PlanChainCommand.BeginLevel3].
  private @Nullable SortedMap<Long, Long> listedAtNanos;

  private VersionFloors floors = new VersionFloors(new long[0], null);

  /// A plan for all partitions must cover, or list as missing, this many. 0 until some are added.
  private int requiredPartitions;

  private PartitionRecords records = new PartitionRecords(null);

  /// Absent until the first [PlanChainCommand.TakeSiteIds].
  private @Nullable Numbering numbering;

  /// The id and the time of each plan, deleted or not. It begins with the [#numbering]. A
  /// checkpoint omits it while the listings say the same.
  private volatile @Nullable TableVersions publications;

  /// As of the last command. Only replies depend on it.
  private @Nullable ClusterMap map;

  private RequestNotes notes = new RequestNotes();

  private PublicationQueue queue = new PublicationQueue(List.of());

  @Override
  public int validate(byte[] command) {
    return parse(command, PlanChainCommand.class).formatLevel();
  }

  @Override
  public byte[] apply(byte[] command, LeaderTime time) {
    return JsonMapper.shared()
        .writeValueAsBytes(apply(parse(command, PlanChainCommand.class), time));
  }

  PlanChainReply apply(PlanChainCommand command, LeaderTime time) {
    LeaderTime previous = now;
    now = now.advancedTo(time);
    elapsedNanos += now.since(previous).orElse(Duration.ZERO).toNanos();
    advanceQueue();
    return switch (command) {
      case PlanChainCommand.Reserve reserve -> reserve(reserve);
      case PlanChainCommand.Publish publish -> {
        publish(publish, time);
        yield stateOf(publish.ticket());
      }
      case PlanChainCommand.Renew(PublicationTicket ticket) -> {
        queue.renew(ticket, now);
        yield stateOf(ticket);
      }
      case PlanChainCommand.Release(PublicationTicket ticket) -> {
        queue.remove(ticket);
        advanceQueue();
        yield stateOf(ticket);
      }
      case PlanChainCommand.OnRecords(RecordCommand onRecords) -> onRecords(onRecords);
      case PlanChainCommand.RestorePlan(PlanListing listing, LeaderTime began) -> {
        if (listing.id() > newestId && !UnlistedBodies.isTooOld(began, now)) {
          list(listing);
        }
        yield found(Stream.empty());
      }
      case PlanChainCommand.RestoreLatest(String name, long id) -> {
        latestIds.merge(name, Math.min(id, newestId), Math::max);
        yield found(Stream.empty());
      }
      case PlanChainCommand.Latest(String name) -> latest(name);
      case PlanChainCommand.ReadClock() -> found(Stream.empty());
      case PlanChainCommand.ReserveName reservation -> {
        reserveName(reservation);
        yield found(Stream.empty());
      }
      case PlanChainCommand.RefuseName(String request, String name) -> {
        notes.refuseName(request, name, elapsedNanos);
        yield found(Stream.empty());
      }
      case PlanChainCommand.Delete(long id) -> found(delete(id).stream());
      case PlanChainCommand.Earlier(String subject, String name) ->
          earlier(name, it -> it.header().subject().equals(subject));
      case PlanChainCommand.EarlierInSeries search -> earlier(search.name(), search::matches);
      case PlanChainCommand.TakeSiteIds(int count, long above, String seriesKey) -> {
        numbering = beginNumbering(seriesKey).afterTaking(count, above);
        yield found(Stream.empty()).withNumbering(numbering);
      }
      case PlanChainCommand.SkipIds(IdCeilings to, String seriesKey) -> {
        numbering = beginNumbering(seriesKey).skippedTo(to.site());
        newestId = Math.max(newestId, to.plan());
        yield found(Stream.empty());
      }
      case PlanChainCommand.ResumeIds(IdCeilings at, String seriesKey) -> {
        numbering = beginNumbering(seriesKey);
        if (!numbering.followsARestore()) {
          numbering = numbering.resumedAt(at.site());
          newestId = Math.max(newestId, at.plan());
        }
        yield found(Stream.empty());
      }
      case PlanChainCommand.Before(long before, String name, int limit) ->
          page(before, limit, listing -> isNamed(listing.header(), name));
      case PlanChainCommand.HeldBy(String node, long before, int limit) ->
          page(before, limit, listing -> listing.holders().contains(node));
      case PlanChainCommand.BeforeLosses(int limit) ->
          page(Long.MAX_VALUE, limit, listing -> listing.lastBeforeLoss() != null);
      case PlanChainCommand.WithBodies(List<String> keys) -> {
        Set<String> wanted = Set.copyOf(keys);
        yield found(listings.values().stream().filter(it -> wanted.contains(it.header().body())));
      }
      case PlanChainCommand.ForgetQuestions(List<String> running) -> {
        notes.forgetQuestions(Set.copyOf(running));
        yield found(Stream.empty());
      }
      case PlanChainCommand.ForgetPositions() -> {
        notes.forgetPositions();
        yield found(Stream.empty());
      }
      case PlanChainCommand.Move move -> found(move(move).stream());
      case PlanChainCommand.Trace trace -> trace(trace);
      case PlanChainCommand.Close close -> close(close);
      case PlanChainCommand.CloseAsNoted(String request, String seen, String note) -> {
        String present = notes.get(request);
        yield present == null || present.equals(seen)
            ? close(new PlanChainCommand.Close(request, note))
            : trace(new PlanChainCommand.Trace(request, null));
      }
      case PlanChainCommand.Reopen(String request, String note) -> {
        notes.reopen(request, note);
        yield found(Stream.empty());
      }
      case PlanChainCommand.Withdraw(String request, String note) -> {
        notes.replace(request, note, elapsedNanos);
        yield trace(new PlanChainCommand.Trace(request, null));
      }
      case PlanChainCommand.BeginLevel3() -> {
        beginLevel3();
        yield found(Stream.empty());
      }
      case PlanChainCommand.Aged(long minAgeSeconds, long before, int limit) ->
          page(before, limit, listing -> hasAged(listing, minAgeSeconds));
    };
  }

  private PlanChainReply onRecords(RecordCommand command) {
    if (command instanceof RecordCommand.FinishRestore(Marks restored)) {
      // A cut may have been pinned before the restore ended, and compared after.
      restored.list().forEach(mark -> floors.raise(mark.shard(), mark.version()));
    }
    return found(Stream.empty())
        .withRecords(records.apply(command, floors).withSplits(map == null ? 0 : map.openSplits()));
  }

  private Numbering beginNumbering(String seriesKey) {
    if (numbering != null) {
      return numbering;
    }
    notes.removeLevel4SiteIds();
    beginPublications();
    return Numbering.first(seriesKey, newestId > 0);
  }

  /// A replica that began at an earlier checkpoint may know of plans that are no longer listed.
  private void beginPublications() {
    var begun = new TableVersions();
    publications = begun;
    for (PlanListing listing : listings.values()) {
      begun.addUnknownUpTo(listing.id() - 1);
      recordPublication(listing);
    }
    begun.addUnknownUpTo(newestId);
  }

  private void recordPublication(PlanListing listing) {
    versions().ifPresent(it -> it.add(listing.id(), listing.publishedAt().toEpochMilli()));
  }

  @Override
  public Optional<TableVersions> versions() {
    return Optional.ofNullable(publications);
  }

  private void beginLevel3() {
    if (listedAtNanos == null) {
      listedAtNanos = new TreeMap<>();
      listings.values().forEach(this::recordListingTime);
      notes.keepScheduledApart();
    }
    notes.removeNamedDrops();
  }

  private void recordListingTime(PlanListing listing) {
    if (listedAtNanos != null && listing.header().name() != null) {
      listedAtNanos.put(listing.id(), elapsedNanos);
    }
  }

  private boolean hasAged(PlanListing listing, long minAgeSeconds) {
    Long listedAt = listedAtNanos == null ? null : listedAtNanos.get(listing.id());
    return listedAt != null
        && Duration.ofNanos(elapsedNanos - listedAt).toSeconds() >= minAgeSeconds;
  }

  /// A reserved version may be among the batches that were lost.
  @Override
  public void nodeDeclaredLost() {
    queue.clear();
  }

  @Override
  public void partitionsAdded(int partitions) {
    requiredPartitions = partitions;
  }

  @Override
  public void mapChanged(ClusterMap now) {
    map = now;
  }

  @Override
  public long newestPlanId() {
    return newestId;
  }

  private PlanChainReply page(long before, int limit, Predicate<PlanListing> wanted) {
    return found(
        listings.headMap(before, false).reversed().values().stream().filter(wanted).limit(limit));
  }

  private PlanChainReply reserve(PlanChainCommand.Reserve reserve) {
    PublicationTicket ticket = reserve.ticket();
    Coverage cut = queue.find(ticket).map(PublicationQueue.Reservation::cut).orElse(null);
    if (cut == null) {
      cut = queue.raised(reserve);
      if (ticket.ageIfValid(now).isEmpty()
          || VersionFloors.isBelow(VersionFloors.of(cut), floors.all())) {
        return stateOf(ticket);
      }
      if (!queue.add(reserve, cut, newestId, now)) {
        return reply(0, List.of(), TicketState.QUEUE_FULL, Coverage.NONE, null);
      }
    }
    Coverage raised = cut.restrictedTo(cut.differingFrom(reserve.pinned()).partitions());
    List<PlanListing> answer =
        notes.isClosed(ticket.request()) ? answerTo(ticket.request()).stream().toList() : List.of();
    return about(ticket.request(), reply(0, answer, TicketState.RESERVED, raised, null));
  }

  private PlanChainReply stateOf(PublicationTicket ticket) {
    TicketState state = queue.find(ticket).isPresent() ? TicketState.RESERVED : TicketState.ABSENT;
    List<PlanListing> answer = answerTo(ticket.request()).stream().toList();
    return about(ticket.request(), reply(0, answer, state, Coverage.NONE, null));
  }

  private PlanChainReply about(String request, PlanChainReply reply) {
    return reply.forRequest(notes.isClosed(request), namesReservedAgainst(request));
  }

  private void publish(PlanChainCommand.Publish publish, LeaderTime time) {
    PublicationTicket ticket = publish.ticket();
    if (time.since(ticket.cutBegan()).isEmpty() || !isAcceptable(publish)) {
      queue.remove(ticket);
    } else if (!queue.finish(publish, now)
        && !removedAfter(publish.newestSeen())
        && queue.admitsUnreserved(publish, newestId)) {
      append(publish);
    }
    advanceQueue();
  }

  /// Lists the plans that need wait no longer. One command thus publishes all that waited for it.
  private void advanceQueue() {
    for (var next = queue.takeNext(newestId, now);
        next.isPresent();
        next = queue.takeNext(newestId, now)) {
      next.filter(this::isAcceptable).ifPresent(this::append);
    }
  }

  /// The cut's age is counted up to the latest time in the log, which may be after the command's
  /// own. So a read that the leader received after a plan's `publishedAt` always finds that plan.
  private boolean isAcceptable(PlanChainCommand.Publish publish) {
    PlanHeader header = publish.header();
    long askedAtNanos = elapsedNanos - publish.requestAgeNanos() - ageOfCut(publish).toNanos();
    return answerTo(header.request()).isEmpty()
        && publish.ticket().ageIfValid(now).isPresent()
        && !notes.mayBeClosed(header.request(), askedAtNanos)
        && !(publish.requester() == Requester.USER && hasReservedName(header))
        && (numbering == null || PlanSeries.isName(header.subject()))
        && (header.scoped() || publish.versions().length >= requiredPartitions)
        && !VersionFloors.isBelow(publish.versionByShard(), floors.all())
        && records.admits(publish.compared(), publish.versions())
        && !mayBeSwept(publish.newestSeen(), newestId);
  }

  private Duration ageOfCut(PlanChainCommand.Publish publish) {
    return now.since(publish.ticket().cutBegan()).orElse(Duration.ZERO);
  }

  private void append(PlanChainCommand.Publish publish) {
    PlanHeader header = publish.header();
    queue.removeRequest(header.request());
    // Not the leader's time of day, which may have jumped since the cut began.
    Instant publishedAt = header.issuedAt().plus(ageOfCut(publish));
    floors.raise(publish.versions(), publish.shardVersions());
    Optional.ofNullable(publish.compared()).ifPresent(records::advance);
    LeaderTime cutBegan = listedAtNanos == null ? null : publish.ticket().cutBegan();
    list(
        new PlanListing(
            newestId + 1, publishedAt, header, publish.holders(), false, 0, cutBegan, null));
    if (listedAtNanos != null) {
      // The listing says what became of it. Its note would push out that of a request that runs.
      notes.removeIfOpen(header.request());
    }
    if (header.isWholePlan() && header.name() != null) {
      latestIds.put(header.name(), newestId);
    }
    if (header.isWholePlan()
        && (header.leftOut() == 0 || publish.requester() == Requester.SCHEDULE)) {
      latestIds.put(ANY_NAME, newestId);
    }
    expire(publish.unnamedLimitBytes());
  }

  private void list(PlanListing listing) {
    newest(other -> Objects.equals(other.name(), listing.header().name()))
        .ifPresent(old -> put(old.asSuperseded()));
    newestId = put(listing).id();
    recordListingTime(listing);
    recordPublication(listing);
  }

  /// Whether a node may have deleted an unlisted body that it stored after that plan was published.
  static boolean mayBeSwept(long newestSeen, long newestId) {
    return newestId - newestSeen >= MAX_LAG;
  }

  /// Whether a plan that was published after that one has been removed. It may be the very plan
  /// that a repeated command would list again.
  private boolean removedAfter(long newestSeen) {
    return listings.tailMap(newestSeen, false).size() < newestId - newestSeen;
  }

  private void reserveName(PlanChainCommand.ReserveName reservation) {
    LeaderTime askedAt = reservation.askedAt();
    if (reservedAt.merge(reservation.planner(), askedAt, LeaderTime::advancedTo).equals(askedAt)) {
      scheduleNames.compute(reservation.planner(), (_, _) -> reservation.name());
    }
  }

  private boolean hasReservedName(PlanHeader header) {
    return header.name() != null && namesReservedAgainst(header.request()).contains(header.name());
  }

  private List<String> namesReservedAgainst(String request) {
    return Stream.concat(
            scheduleNames.values().stream(), Stream.ofNullable(notes.nameRefusedTo(request)))
        .distinct()
        .sorted()
        .toList();
  }

  /// Keeps the newest unnamed plans that fit the limit, and whatever `latest` returns.
  private void expire(long limitBytes) {
    long latestId = latestIds.getOrDefault(ANY_NAME, 0L);
    long bytes = 0;
    int count = 0;
    for (var older = listings.reversed().values().iterator(); older.hasNext(); ) {
      PlanListing listing = older.next();
      if (listing.header().name() == null) {
        bytes += listing.header().bodyBytes();
        count++;
        boolean needed = listing.id() == latestId || listing.id() == newestId;
        if (!needed && (bytes > limitBytes || count > MAX_UNNAMED)) {
          older.remove();
          forgetRequestOf(listing);
        }
      }
    }
  }

  private Optional<PlanListing> delete(long id) {
    Optional<PlanListing> deleted = Optional.ofNullable(listings.remove(id));
    deleted.ifPresent(this::forgetRequestOf);
    if (listedAtNanos != null) {
      listedAtNanos.remove(id);
    }
    return deleted;
  }

  /// An open request's note says that it is running. Without its plan, the next node that is asked
  /// about the request would run it again.
  private void forgetRequestOf(PlanListing removed) {
    notes.removeIfOpen(removed.header().request());
  }

  private PlanChainReply earlier(@Nullable String name, Predicate<PlanListing> inSeries) {
    Predicate<PlanListing> wanted = inSeries.and(listing -> listing.header().complete());
    PlanChainReply named = page(Long.MAX_VALUE, 1, wanted.and(it -> isNamed(it.header(), name)));
    return named.first().isPresent() ? named : page(Long.MAX_VALUE, 1, wanted);
  }

  private Optional<PlanListing> move(PlanChainCommand.Move move) {
    return Optional.ofNullable(listings.get(move.id()))
        .map(old ->
            old.revision() == move.seenRevision() && !mayBeSwept(move.newestSeen(), newestId)
                ? put(old.heldBy(move.to()))
                : old)
        .filter(listing -> listing.holders().equals(move.to()));
  }

  private PlanChainReply trace(PlanChainCommand.Trace trace) {
    if (trace.note() != null) {
      notes.put(trace.request(), trace.note());
    }
    List<PlanListing> answer = answerTo(trace.request()).stream().toList();
    return about(
        trace.request(),
        reply(0, answer, TicketState.ABSENT, Coverage.NONE, notes.get(trace.request())));
  }

  private PlanChainReply close(PlanChainCommand.Close close) {
    notes.close(close.request(), close.note(), elapsedNanos);
    return trace(new PlanChainCommand.Trace(close.request(), null));
  }

  private Optional<PlanListing> answerTo(String request) {
    return newest(header -> header.request().equals(request));
  }

  private PlanChainReply latest(@Nullable String name) {
    long id = latestIds.getOrDefault(Objects.requireNonNullElse(name, ANY_NAME), 0L);
    return reply(
        id, Stream.ofNullable(listings.get(id)).toList(), TicketState.ABSENT, Coverage.NONE, null);
  }

  private Optional<PlanListing> newest(Predicate<PlanHeader> wanted) {
    return listings.reversed().values().stream()
        .filter(listing -> wanted.test(listing.header()))
        .findFirst();
  }

  private static boolean isNamed(PlanHeader header, @Nullable String name) {
    return name == null || name.equals(header.name());
  }

  private PlanListing put(PlanListing listing) {
    listings.put(listing.id(), listing);
    return listing;
  }

  private PlanChainReply found(Stream<PlanListing> found) {
    return reply(0, found.toList(), TicketState.ABSENT, Coverage.NONE, null);
  }

  private PlanChainReply reply(
      long latestId,
      List<PlanListing> found,
      TicketState ticket,
      Coverage raised,
      @Nullable String note) {
    List<String> names = scheduleNames.values().stream().distinct().sorted().toList();
    return new PlanChainReply(
        newestId, now, names, latestId, found, ticket, raised, note, null, null, null);
  }

  @Override
  public byte[] save() {
    return JsonMapper.shared()
        .writeValueAsBytes(
            new Saved(
                FORMAT,
                newestId,
                now,
                elapsedNanos,
                latestIds,
                scheduleNames,
                reservedAt,
                listings.values(),
                floors.storedRoots(),
                floors.storedOthers(),
                notes.stored(),
                queue.reservations(),
                listedAtNanos,
                records.stored(),
                numbering,
                versions()
                    .map(TableVersions::stored)
                    .filter(all -> all.countKnown() > listings.size())
                    .orElse(null)));
  }

  @Override
  public void restore(byte[] bytes) {
    Saved saved = parse(bytes, Saved.class);
    if (saved.format() != FORMAT) {
      throw new UnknownFormatException(
          "a plan chain in format %s, not %s".formatted(saved.format(), FORMAT));
    }
    newestId = saved.newestId();
    now = saved.time();
    elapsedNanos = saved.elapsedNanos();
    latestIds = new TreeMap<>(saved.latestIds());
    scheduleNames = new TreeMap<>(saved.scheduleNames());
    reservedAt = new TreeMap<>(saved.reservedAt());
    listings = new TreeMap<>();
    saved.listings().forEach(this::put);
    floors = new VersionFloors(saved.floors(), saved.shardFloors());
    numbering = saved.numbering();
    publications = saved.publications() == null ? null : new TableVersions(saved.publications());
    if (publications == null && numbering != null) {
      beginPublications();
    }
    records = new PartitionRecords(saved.records());
    notes = new RequestNotes(saved.notes());
    listedAtNanos = saved.listedAtNanos() == null ? null : new TreeMap<>(saved.listedAtNanos());
    if (listedAtNanos != null) {
      notes.keepScheduledApart();
    }
    queue = new PublicationQueue(saved.queue());
  }

  private static <T> T parse(byte[] bytes, Class<T> type) {
    try {
      Object value =
          JsonMapper.shared()
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(bytes);
      return Optional.ofNullable(type.cast(value))
          .orElseThrow(() -> new UnknownFormatException("null is no " + type.getSimpleName()));
    } catch (JacksonException e) {
      throw new UnknownFormatException("not a " + type.getSimpleName(), e);
    }
  }
}
