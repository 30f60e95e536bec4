package depot.cluster.archive;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The [PlanChain]'s notes on requests, and which requests are closed to plans.
///
/// Only so many closed requests are kept. Once one has been forgotten, any request that had begun
/// when it was closed may be that one, and gets no plan. From format level 3 the schedule's
/// requests, one a day, are exempt: their final notes are never forgotten, so no flood of others
/// can cost a night its plan.
///
/// Times are on the chain's own clock, which stands still between two leaders. That can only make a
/// request seem to have begun earlier.
final class RequestNotes {
  static final int MAX_OPEN = 1_000;

  /// Enough for tens of thousands of closed requests.
  static final int MAX_CLOSED_CHARS = 16 << 20;

  /// A planner counts a request's age without the time that messages took, and without the credit
  /// that it gets for taking the request over.
  static final Duration AGE_MARGIN = Duration.ofSeconds(30);

  /// With a request's id, the key of a final note that is the name which it was refused. No client
  /// can give an id with a null character.
  private static final String REFUSED_NAME_PREFIX = "\0name refused to ";

  private static final Pattern NAMED_DROP = Pattern.compile("the drop at \\[.* from the nearest");

  /// The question in a note, in base64, as the package `jobs` writes it.
  private static final Pattern QUESTION = Pattern.compile("\"json\":\"[^\"]++\"");

  /// The final note of a request whose clients may have been told that there will be no plan.
  record FinalNote(String text, long closedAtNanos) {
    FinalNote {
      Objects.requireNonNull(text, "text");
    }
  }

  /// The stored form. Both maps have the oldest note first.
  ///
  /// @param forgottenAtNanos when the last of the forgotten requests was closed, if there is one
  record Stored(
      Map<String, String> open, Map<String, FinalNote> closed, @Nullable Long forgottenAtNanos) {
    Stored {
      open.values().forEach(Objects::requireNonNull);
      closed.values().forEach(Objects::requireNonNull);
    }
  }

  private final SequencedMap<String, String> open = new LinkedHashMap<>();
  private final SequencedMap<String, FinalNote> closed = new LinkedHashMap<>();
  private long closedChars;
  private @Nullable Long forgottenAtNanos;
  private boolean scheduledApart;

  RequestNotes() {}

  RequestNotes(Stored stored) {
    open.putAll(stored.open());
    closed.putAll(stored.closed());
    closed.forEach((request, note) -> closedChars += chars(request, note));
    forgottenAtNanos = stored.forgottenAtNanos();
  }

  Stored stored() {
    return new Stored(open, closed, forgottenAtNanos);
  }

  void keepScheduledApart() {
    scheduledApart = true;
  }

  /// An earlier release stored refusals with the drop that was out of reach.
  void removeNamedDrops() {
    rewrite((_, text) -> withoutDrop(text));
  }

  /// Each note becomes like that of a large question, which the catalog never has.
  void forgetQuestions(Set<String> except) {
    removeLevel4SiteIds();
    rewrite((request, text) ->
        except.contains(request)
            ? text
            : withoutDrop(QUESTION.matcher(text).replaceAll("\"json\":\"\"")));
  }

  void forgetPositions() {
    rewrite((_, text) -> Positions.omittedFrom(text));
  }

  /// @param change from a request and its note
  private void rewrite(BinaryOperator<String> change) {
    open.replaceAll(change);
    closed.replaceAll(
        (request, note) -> new FinalNote(change.apply(request, note.text()), note.closedAtNanos()));
    closedChars = 0;
    closed.forEach((request, note) -> closedChars += chars(request, note));
  }

  private static String withoutDrop(String text) {
    return NAMED_DROP.matcher(text).replaceAll("a drop is too far from all of them");
  }

  /// Level 4 kept the next site id of deleted plans as a note, under their `Level4Subject`.
  void removeLevel4SiteIds() {
    Predicate<String> isSuch = request -> request.startsWith("\0site ids of ");
    open.keySet().removeIf(isSuch);
    closed.forEach(
        (request, note) -> closedChars -= isSuch.test(request) ? chars(request, note) : 0);
    closed.keySet().removeIf(isSuch);
  }

  private boolean isNeverForgotten(String request) {
    return scheduledApart && request.startsWith(Requester.SCHEDULED_ID_PREFIX);
  }

  boolean isClosed(String request) {
    return closed.containsKey(request);
  }

  @Nullable String get(String request) {
    FinalNote last = closed.get(request);
    return last != null ? last.text() : open.get(request);
  }

  /// Has no effect on a closed request.
  void put(String request, String note) {
    if (!closed.containsKey(request)) {
      open.putLast(request, note);
      if (open.size() > MAX_OPEN) {
        open.pollFirstEntry();
      }
    }
  }

  void removeIfOpen(String request) {
    open.remove(request);
  }

  /// Has no effect on a closed request.
  void close(String request, String text, long nowNanos) {
    var note = new FinalNote(text, nowNanos);
    if (closed.putIfAbsent(request, note) == null) {
      open.remove(request);
      closedChars += chars(request, note);
      for (var all = closed.entrySet().iterator();
          closedChars > MAX_CLOSED_CHARS && all.hasNext(); ) {
        Map.Entry<String, FinalNote> oldest = all.next();
        if (!oldest.getKey().equals(request) && !isNeverForgotten(oldest.getKey())) {
          closedChars -= chars(oldest.getKey(), oldest.getValue());
          forgottenAtNanos = oldest.getValue().closedAtNanos();
          all.remove();
        }
      }
    }
  }

  void refuseName(String request, String name, long nowNanos) {
    close(REFUSED_NAME_PREFIX + request, name, nowNanos);
  }

  @Nullable String nameRefusedTo(String request) {
    return get(REFUSED_NAME_PREFIX + request);
  }

  /// Closes a request with this note, whether or not it was closed before.
  void replace(String request, String text, long nowNanos) {
    FinalNote earlier = closed.remove(request);
    if (earlier != null) {
      closedChars -= chars(request, earlier);
    }
    close(request, text, nowNanos);
  }

  /// Has no effect unless the request was closed with that note.
  void reopen(String request, String text) {
    FinalNote note = closed.get(request);
    if (note != null && note.text().equals(text)) {
      closed.remove(request);
      closedChars -= chars(request, note);
      put(request, text);
    }
  }

  /// Whether a request that began at that time is closed, or may have been closed and forgotten.
  boolean mayBeClosed(String request, long beganAtNanos) {
    return closed.containsKey(request)
        || (forgottenAtNanos != null
            && !isNeverForgotten(request)
            && beganAtNanos - AGE_MARGIN.toNanos() <= forgottenAtNanos);
  }

  private static long chars(String request, FinalNote note) {
    return (long) request.length() + note.text().length();
  }
}
