package depot.cluster.archive;

import depot.cluster.catalog.Ledger;
import depot.store.UnknownFormatException;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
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
public final class PlanChain implements Ledger {
  public static final String NAME = "plans";

  /// A plan is refused if this many others were published while it was on its way. So a body that
  /// stays unlisted for this many plans will never be listed, and can go without asking a clock.
  static final int LONGEST_LAG = 16;

  private static final int FORMAT = 1;
  private static final int MOST_UNNAMED = 5_000;
  private static final int MOST_NOTES = 1_000;

  private record Saved(
      int format,
      Collection<Listing> listings,
      long[] floors,
      Map<String, String> notes,
      @Nullable Collection<String> closed,
      List<Turns.Place> turns) {
    Saved {
      listings = List.copyOf(listings);
      Objects.requireNonNull(floors, "floors");
      Objects.requireNonNull(notes, "notes");
      turns = List.copyOf(turns);
    }
  }

  /// The newest never expires, so its key is the last id given out.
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
  public byte[] apply(byte[] command) {
    return JsonMapper.shared().writeValueAsBytes(apply(parse(command, Command.class)));
  }

  Findings apply(Command command) {
    return switch (command) {
      case Command.Publish publish -> found(publish(publish).stream());
      case Command.Latest(String name) -> found(latest(header -> isNamed(header, name)).stream());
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
      case Command.Attend attend -> new Findings(newestId(), List.of(), turns.attend(attend), null);
      case Command.Leave(String ticket) -> {
        turns.leave(ticket);
        yield found(Stream.empty());
      }
    };
  }

  private Optional<Listing> publish(Command.Publish publish) {
    Header header = publish.header();
    Optional<Listing> answer = answerTo(header.request());
    if (answer.isPresent()
        || closed.contains(header.request())
        || goesBack(publish.versions())
        || newestId() - publish.newestSeen() >= LONGEST_LAG) {
      return answer;
    }
    raiseFloors(publish.versions());
    newest(other -> Objects.equals(other.name(), header.name()))
        .ifPresent(old -> put(new Listing(old.id(), old.header(), old.holders(), true)));
    Listing listing = put(new Listing(newestId() + 1, header, publish.holders(), false));
    expire(publish.unnamedLimitBytes());
    return Optional.of(listing);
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
    long latestId = latest(_ -> true).map(Listing::id).orElse(0L);
    long newestId = newestId();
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
        .map(old -> put(new Listing(old.id(), old.header(), move.to(), old.superseded())));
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
    return new Findings(newestId(), answer, List.of(), notes.get(trace.request()));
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

  private Optional<Listing> latest(Predicate<Header> wanted) {
    return newest(wanted.and(Header::isWholePlan));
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

  private long newestId() {
    return listings.isEmpty() ? 0 : listings.lastKey();
  }

  private Findings found(Stream<Listing> found) {
    return new Findings(newestId(), found.toList(), List.of(), null);
  }

  @Override
  public byte[] save() {
    return JsonMapper.shared()
        .writeValueAsBytes(
            new Saved(FORMAT, listings.values(), floors, notes, closed, turns.places()));
  }

  @Override
  public void restore(byte[] bytes) {
    Saved saved = parse(bytes, Saved.class);
    if (saved.format() != FORMAT) {
      throw new UnknownFormatException(
          "a plan chain in format %s, not %s".formatted(saved.format(), FORMAT));
    }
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
