package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.Ledger;
import depot.store.UnknownFormatException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/// The order of all published plans, kept in the catalog. Along it no partition's version falls.
///
/// The *latest* plan of a name is the newest that is complete, covers all partitions and is no
/// score. The latest of all must also leave no drop out, unless the schedule made it. Their ids are
/// recorded when they are published, so the removal of one never makes an older plan the latest.
public final class PlanChain implements Ledger {
  public static final String NAME = "plans";

  /// A plan is refused if this many others were published while it was on its way. So a body that
  /// stays unlisted for this many plans will never be listed, and can go without asking a clock.
  static final int LONGEST_LAG = 16;

  /// A plan is refused if its cut began longer ago than this, by the clock of the catalog's leader.
  static final Duration MAX_CUT_AGE = Duration.ofSeconds(5);

  /// In place of a name, which is never empty.
  private static final String ANY_NAME = "";

  private static final int FORMAT = 1;
  private static final int MOST_UNNAMED = 5_000;
  private static final int MOST_NOTES = 1_000;

  private record Saved(
      int format,
      long newestId,
      LeaderTime time,
      Map<String, Long> latestIds,
      Map<String, String> scheduleNames,
      Collection<Listing> listings,
      long[] floors,
      Map<String, String> notes,
      @Nullable Collection<String> closed,
      List<Turns.Place> turns) {
    Saved {
      Objects.requireNonNull(time, "time");
      latestIds = new TreeMap<>(Map.copyOf(latestIds));
      scheduleNames = new TreeMap<>(Map.copyOf(scheduleNames));
      listings = List.copyOf(listings);
      Objects.requireNonNull(floors, "floors");
      Objects.requireNonNull(notes, "notes");
      turns = List.copyOf(turns);
    }
  }

  private long newestId;

  /// The latest time of any command so far.
  private LeaderTime now = LeaderTime.NONE;

  /// By name, and for [#ANY_NAME].
  private SortedMap<String, Long> latestIds = new TreeMap<>();

  /// By planner.
  private SortedMap<String, String> scheduleNames = new TreeMap<>();

  private NavigableMap<Long, Listing> listings = new TreeMap<>();

  /// Each partition's greatest version in any plan so far, whether partial or expired.
  private long[] floors = {};

  private SequencedMap<String, String> notes = new LinkedHashMap<>();

  /// The noted requests whose clients may have been told that there will be no plan.
  private SortedSet<String> closed = new TreeSet<>();

  private Turns turns = new Turns(List.of());

  @Override
  public int validate(byte[] command) {
    return parse(command, Command.class).formatLevel();
  }

  @Override
  public byte[] apply(byte[] command, LeaderTime time) {
    return JsonMapper.shared().writeValueAsBytes(apply(parse(command, Command.class), time));
  }

  Findings apply(Command command, LeaderTime time) {
    now = now.advancedTo(time);
    return switch (command) {
      case Command.Publish publish -> found(publish(publish, time).stream());
      case Command.Latest(String name) -> latest(name);
      case Command.ReadClock() -> found(Stream.empty());
      case Command.ReserveName(String planner, String name) -> {
        scheduleNames.compute(planner, (_, _) -> name);
        yield found(Stream.empty());
      }
      case Command.Delete(long id) -> found(Stream.ofNullable(listings.remove(id)));
      case Command.Earlier earlier -> found(earlier(earlier).stream());
      case Command.Before(long before, String name, int limit) ->
          found(
              listings.headMap(before, false).reversed().values().stream()
                  .filter(listing -> isNamed(listing.header(), name))
                  .limit(limit));
      case Command.HeldBy(String node) ->
          found(listings.values().stream().filter(listing -> listing.holders().contains(node)));
      case Command.Move move -> found(move(move).stream());
      case Command.Trace trace -> trace(trace);
      case Command.Close close -> close(close);
      case Command.Reopen(String request) -> {
        closed.remove(request);
        yield found(Stream.empty());
      }
      case Command.Attend attend -> findings(0, List.of(), turns.attend(attend), null);
      case Command.Leave(String ticket) -> {
        turns.leave(ticket);
        yield found(Stream.empty());
      }
    };
  }

  private Optional<Listing> publish(Command.Publish publish, LeaderTime time) {
    Header header = publish.header();
    Optional<Listing> answer = answerTo(header.request());
    Optional<Duration> age = ageOfFreshCut(publish.cutBegan(), time);
    if (answer.isPresent()
        || age.isEmpty()
        || closed.contains(header.request())
        || (publish.requester() == Requester.USER && isReserved(header.name()))
        || goesBack(publish.versions())
        || newestId - publish.newestSeen() >= LONGEST_LAG) {
      return answer;
    }
    // Not the leader's time of day, which may have jumped since the cut began.
    Instant publishedAt = header.issuedAt().plus(age.get());
    raiseFloors(publish.versions());
    newest(other -> Objects.equals(other.name(), header.name()))
        .ifPresent(old -> put(old.asSuperseded()));
    Listing listing = put(new Listing(++newestId, publishedAt, header, publish.holders(), false));
    if (header.isWholePlan() && header.name() != null) {
      latestIds.put(header.name(), newestId);
    }
    if (header.isWholePlan()
        && (header.leftOut() == 0 || publish.requester() == Requester.SCHEDULE)) {
      latestIds.put(ANY_NAME, newestId);
    }
    expire(publish.unnamedLimitBytes());
    return Optional.of(listing);
  }

  /// Empty if the cut is too old, or began under another leader, whose clock means nothing now.
  ///
  /// The age is counted up to the latest time in the log, which may be after the command's own. So
  /// a read that the leader received after a plan's `publishedAt` always finds that plan.
  private Optional<Duration> ageOfFreshCut(LeaderTime cutBegan, LeaderTime commandTime) {
    return commandTime
        .since(cutBegan)
        .flatMap(_ -> now.since(cutBegan))
        .filter(age -> !age.isNegative() && age.compareTo(MAX_CUT_AGE) <= 0);
  }

  private boolean isReserved(@Nullable String name) {
    return name != null && scheduleNames.containsValue(name);
  }

  private boolean goesBack(long[] versions) {
    return IntStream.range(0, Math.min(versions.length, floors.length))
        .anyMatch(partition -> versions[partition] >= 0 && versions[partition] < floors[partition]);
  }

  private void raiseFloors(long[] versions) {
    floors = Arrays.copyOf(floors, Math.max(floors.length, versions.length));
    for (int partition = 0; partition < versions.length; partition++) {
      floors[partition] = Math.max(floors[partition], versions[partition]);
    }
  }

  /// Keeps the newest unnamed plans that fit the limit, and whatever `latest` returns.
  private void expire(long limitBytes) {
    long latestId = latestIds.getOrDefault(ANY_NAME, 0L);
    long bytes = 0;
    int count = 0;
    for (var older = listings.reversed().values().iterator(); older.hasNext(); ) {
      Listing listing = older.next();
      if (listing.header().name() == null) {
        bytes += listing.header().bodyBytes();
        count++;
        boolean needed = listing.id() == latestId || listing.id() == newestId;
        if (!needed && (bytes > limitBytes || count > MOST_UNNAMED)) {
          older.remove();
        }
      }
    }
  }

  private Optional<Listing> earlier(Command.Earlier earlier) {
    Predicate<Header> onSubject =
        header -> header.complete() && header.subject().equals(earlier.subject());
    return newest(onSubject.and(header -> isNamed(header, earlier.name())))
        .or(() -> newest(onSubject));
  }

  private Optional<Listing> move(Command.Move move) {
    return Optional.ofNullable(listings.get(move.id()))
        .filter(old -> old.holders().equals(move.from()))
        .map(old -> put(old.heldBy(move.to())));
  }

  private Findings trace(Command.Trace trace) {
    if (trace.note() != null) {
      notes.putLast(trace.request(), trace.note());
      closed.remove(trace.request());
      if (notes.size() > MOST_NOTES) {
        closed.remove(notes.pollFirstEntry().getKey());
      }
    }
    List<Listing> answer = answerTo(trace.request()).stream().toList();
    return findings(0, answer, List.of(), notes.get(trace.request()));
  }

  private Findings close(Command.Close close) {
    String note = closed.contains(close.request()) ? null : close.note();
    Findings findings = trace(new Command.Trace(close.request(), note));
    closed.add(close.request());
    return findings;
  }

  private Optional<Listing> answerTo(String request) {
    return newest(header -> header.request().equals(request));
  }

  private Findings latest(@Nullable String name) {
    long id = latestIds.getOrDefault(Objects.requireNonNullElse(name, ANY_NAME), 0L);
    return findings(id, Stream.ofNullable(listings.get(id)).toList(), List.of(), null);
  }

  private Optional<Listing> newest(Predicate<Header> wanted) {
    return listings.reversed().values().stream()
        .filter(listing -> wanted.test(listing.header()))
        .findFirst();
  }

  private static boolean isNamed(Header header, @Nullable String name) {
    return name == null || name.equals(header.name());
  }

  private Listing put(Listing listing) {
    listings.put(listing.id(), listing);
    return listing;
  }

  private Findings found(Stream<Listing> found) {
    return findings(0, found.toList(), List.of(), null);
  }

  private Findings findings(
      long latestId, List<Listing> found, List<Turns.Place> ahead, @Nullable String note) {
    List<String> names = scheduleNames.values().stream().distinct().sorted().toList();
    return new Findings(newestId, now, names, latestId, found, ahead, note);
  }

  @Override
  public byte[] save() {
    return JsonMapper.shared()
        .writeValueAsBytes(
            new Saved(
                FORMAT,
                newestId,
                now,
                latestIds,
                scheduleNames,
                listings.values(),
                floors,
                notes,
                closed,
                turns.places()));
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
    latestIds = new TreeMap<>(saved.latestIds());
    scheduleNames = new TreeMap<>(saved.scheduleNames());
    listings = new TreeMap<>();
    saved.listings().forEach(this::put);
    floors = saved.floors();
    notes = new LinkedHashMap<>(saved.notes());
    closed = new TreeSet<>(Objects.requireNonNullElse(saved.closed(), List.of()));
    turns = new Turns(saved.turns());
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
