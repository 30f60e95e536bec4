package depot.client;

import static depot.client.StreamSender.OFFSETS_PER_RANGE;

import depot.client.StreamBatches.Answer;
import depot.geometry.Drops;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Saves the rows of one range of a stream, a request at a time. For one thread at a time, apart
/// from [#hasSpans].
///
/// A batch names a *span* of offsets. The partition refuses it if a saved span overlaps, and says
/// which. The rows below that one are then sent, and those within it are passed over.
///
/// Below format level 8 a batch names no offsets, and is a *link* of its range's chain, under an id
/// of its own. A link's receipt has only a count and a hash, so rows are matched with it by those.
/// Spans go under the first id that no link has, which ends the chain. The first of them starts
/// where the range does, and so accounts for the chain's offsets too.
final class RangeSender {
  private final StreamBatches batches;
  private final long firstOffset;

  /// Whether the caller has left out the first offsets, so that no link can be matched.
  private final boolean startsLate;

  private int links;
  private int linkedRows;
  private String id;

  /// The rows of the link that has the present id; 0 if none is known.
  private int rowsOfLink;

  private boolean soughtEndOfChain;

  /// One that has some of the offsets that are still to be confirmed.
  private Answer.@Nullable Span overlap;

  private volatile boolean hasSpans;

  RangeSender(StreamBatches batches, long firstOffset, boolean startsLate) {
    this.batches = batches;
    this.firstOffset = firstOffset;
    this.startsLate = startsLate;
    this.id = batches.idOf(firstOffset, 0);
  }

  /// Whether a later sender is known to need none of the rows that have been confirmed.
  boolean hasSpans() {
    return hasSpans;
  }

  /// Whether [#sendNext] has all the rows that it needs.
  ///
  /// @param offsets those of the rows that are not confirmed
  /// @param nextOffset no row below it is still to come
  boolean isReady(long[] offsets, long nextOffset) {
    if (offsets.length == 0) {
      return false;
    } else if (rowsOfLink > 0) {
      return offsets.length >= rowsOfLink
          || nextOffset - firstOffset >= OFFSETS_PER_RANGE
          || (!soughtEndOfChain && hasGap(offsets));
    }
    return overlap == null || offsets[0] < overlap.first() || nextOffset > overlap.last();
  }

  /// Returns how many of the rows, from the first, are now known to be saved.
  int sendNext(long[] offsets, Drops rows) throws IOException {
    if (rowsOfLink > 0) {
      return !soughtEndOfChain && hasGap(offsets) ? seekEndOfChain(rows) : matchLink(offsets, rows);
    } else if (overlap != null && offsets[0] >= overlap.first()) {
      return passOver(overlap, offsets, rows);
    } else if (!batches.takesOffsets()) {
      return saveLink(rows);
    }
    int count = overlap == null ? offsets.length : rowsUpTo(overlap.first() - 1, offsets);
    long first = links > 0 && !hasSpans ? firstOffset : offsets[0];
    Answer answer = batches.saveSpan(id, first, offsets[count - 1], rows.slice(0, count));
    if (answer instanceof Answer.Saved) {
      hasSpans = true;
      return count;
    }
    return note(answer);
  }

  private int note(Answer refusal) throws IOException {
    switch (refusal) {
      case Answer.Span span -> overlap = span;
      case Answer.Link link -> {
        if (hasSpans || link.rows() > OFFSETS_PER_RANGE) {
          throw otherRows();
        }
        rowsOfLink = link.rows();
      }
      case Answer.Saved _, Answer.NeedsOffsets _, Answer.Absent _ -> {}
    }
    return 0;
  }

  /// With fewer rows than the span has, some have left the source, and nothing can be compared.
  private int passOver(Answer.Span saved, long[] offsets, Drops rows) throws IOException {
    int count = rowsUpTo(saved.last(), offsets);
    if (count > saved.rows()) {
      throw otherRows();
    } else if (count == saved.rows()) {
      Answer answer = batches.saveSpan(id, saved.first(), saved.last(), rows.slice(0, count));
      if (!(answer instanceof Answer.Saved
          || answer.equals(new Answer.Span(saved.first(), saved.last(), count, true)))) {
        throw otherRows();
      }
    }
    overlap = null;
    hasSpans = true;
    return count;
  }

  private int saveLink(Drops rows) throws IOException {
    if (startsLate) {
      throw cannotMatch("below format level 8 a stream resumes only at a multiple of 500");
    }
    Answer answer = batches.saveLink(id, rows);
    return answer instanceof Answer.Saved ? pastLink(rows.size()) : note(answer);
  }

  /// Where no offset is missing so far, the link's count gives its offsets.
  private int matchLink(long[] offsets, Drops rows) throws IOException {
    if (startsLate) {
      throw cannotMatch("this sender began after the first of them");
    } else if (offsets.length < rowsOfLink) {
      throw cannotMatch("some of those rows have left the source");
    }
    Answer answer = batches.saveLink(id, rows.slice(0, rowsOfLink));
    boolean forgotten = answer.equals(new Answer.Link(rowsOfLink, true));
    if (answer instanceof Answer.Saved || (forgotten && !hasGap(offsets))) {
      return pastLink(rowsOfLink);
    } else if (!hasGap(offsets)) {
      throw otherRows();
    }
    throw cannotMatch(
        forgotten
            ? "a purge has forgotten those rows, of which some may have left the source"
            : "some of those rows have changed or left the source");
  }

  private int pastLink(int rows) {
    links++;
    linkedRows += rows;
    rowsOfLink = 0;
    id = batches.idOf(firstOffset, links);
    return rows;
  }

  /// Whether an offset is missing, from the start of the range to the last row of the known link.
  private boolean hasGap(long[] offsets) {
    int last = Math.min(rowsOfLink, offsets.length) - 1;
    return offsets[last] != firstOffset + linkedRows + last;
  }

  /// If a span has ended the chain, no link need be matched.
  private int seekEndOfChain(Drops rows) throws IOException {
    soughtEndOfChain = true;
    for (int next = links + 1; next < OFFSETS_PER_RANGE && batches.takesOffsets(); next++) {
      String nextId = batches.idOf(firstOffset, next);
      Answer answer = batches.lookUp(nextId, firstOffset, rows.slice(0, 1));
      if (answer instanceof Answer.Span span) {
        links = next;
        id = nextId;
        rowsOfLink = 0;
        // Its own count leaves out the rows of the chain.
        overlap = new Answer.Span(span.first(), span.last(), Integer.MAX_VALUE, false);
      }
      if (!(answer instanceof Answer.Link)) {
        break;
      }
    }
    return 0;
  }

  private static int rowsUpTo(long last, long[] offsets) {
    int found = Arrays.binarySearch(offsets, last);
    return found >= 0 ? found + 1 : -found - 1;
  }

  private IOException otherRows() {
    return ClusterException.of(
        409,
        "partition %s has other rows for its offsets %s to %s. Send the same rows as before, or give another stream a name of its own"
            .formatted(batches.partition, firstOffset, firstOffset + OFFSETS_PER_RANGE - 1));
  }

  private IOException cannotMatch(String reason) {
    return ClusterException.of(
        409,
        "partition %s cannot tell which of the offsets %s to %s it saved in the format of depot 0.4: %s. Read all the rows from %s; or resume at %s, and send only those of these rows that you know to be unsaved, under another name"
            .formatted(
                batches.partition,
                firstOffset,
                firstOffset + OFFSETS_PER_RANGE - 1,
                reason,
                firstOffset,
                firstOffset + OFFSETS_PER_RANGE));
  }
}
