package depot.load;

import depot.plan.OpenLoad;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;

/// One file's rows in one partition, and how many of them are saved.
///
/// @param rowsBySender the rows that each of the latest senders was the first to save. A sender
///   that lost a reply cannot otherwise tell its own batch from an earlier sender's
/// @param reopenings how often it was resumed after a closing. Clients are not told
public record Load(
    int partition,
    LoadManifest manifest,
    State state,
    long savedRows,
    SequencedMap<String, Long> rowsBySender,
    long reopenings) {

  public enum State {
    OPEN,
    /// All its rows are saved, or it was closed as it stood.
    COMPLETE,
    /// It takes no more batches. Its saved rows fall to 0 as its batches are taken back.
    RETRACTED,
    /// Its retraction was closed as it stood, and the rest of its rows stay. To clients it is
    /// `retracted` too.
    RETRACTED_IN_PART;

    /// @throws IllegalArgumentException if there is no such state
    public static State named(String word) {
      return switch (word) {
        case "open" -> OPEN;
        case "complete" -> COMPLETE;
        case "retracted" -> RETRACTED;
        default ->
            throw new IllegalArgumentException(
                "a load is open, complete or retracted, not '%s'".formatted(word));
      };
    }

    @Override
    public String toString() {
      return this == RETRACTED_IN_PART ? "retracted" : name().toLowerCase(Locale.ROOT);
    }
  }

  public Load {
    if (savedRows < 0 || savedRows > manifest.rows()) {
      throw new IllegalArgumentException(
          "load '%s' has %s rows, not %s".formatted(manifest.id(), manifest.rows(), savedRows));
    }
    rowsBySender = Collections.unmodifiableSequencedMap(new LinkedHashMap<>(rowsBySender));
  }

  public Load(
      int partition,
      LoadManifest manifest,
      State state,
      long savedRows,
      SequencedMap<String, Long> rowsBySender) {
    this(partition, manifest, state, savedRows, rowsBySender, 0);
  }

  public String id() {
    return manifest.id();
  }

  public boolean isOpen() {
    return state == State.OPEN;
  }

  public boolean isRetracted() {
    return state == State.RETRACTED || state == State.RETRACTED_IN_PART;
  }

  /// It differs for each time that the load is [unfinished][#isUnfinished], and is never 0.
  public long revision() {
    return 2 * reopenings + (isRetracted() ? 2 : 1);
  }

  /// Whether it is open, or its retraction has begun and not ended.
  public boolean isUnfinished() {
    return isOpen() || (state == State.RETRACTED && savedRows > 0);
  }

  /// Why another load of its partition may not be opened, if their periods overlap or it repeats
  /// rows of this one. One that has ended with no rows claims nothing.
  public Optional<String> overlapWith(LoadManifest other) {
    if ((!isOpen() && savedRows == 0) || id().equals(other.id())) {
      return Optional.empty();
    } else if (manifest.hasPart(other.id())
        || other.fingerprints().stream().filter(other::isOfWholeFile).anyMatch(manifest::hasPart)) {
      return Optional.of(
          "these rows are a part of load '%s' of partition %s, so they would count twice. To send that load again, give all its files and --period %s; if these are new deliveries, give a new id with --load"
              .formatted(id(), partition, manifest.period().orElseThrow()));
    } else if (!other.fingerprints().isEmpty()
        && (manifest.isKnownAs(other.id())
            || other.fingerprints().stream().anyMatch(manifest::isKnownAs)
            || manifest.fingerprints().stream().anyMatch(other::isKnownAs))) {
      return Optional.of(
          "these are the rows of load '%s' of partition %s, read with other options or to other digits, so they would count twice. To finish or retract that load, give the rows and options that it had. To save these all the same, give a new id with --load"
              .formatted(id(), partition));
    } else if (isSameShareOfAnotherFile(other)) {
      return Optional.of(
          "these rows for partition %s are those of its load '%s', so they would count twice. If they are new deliveries, give a new id with --load"
              .formatted(partition, id()));
    } else if (isUnfinishedUnderChosenId(other)) {
      return Optional.of(
          "these are the rows of load '%s' of partition %s, which has saved %s of them. To finish that load, give its id; if these are new deliveries, give a new id"
              .formatted(id(), partition, savedRows));
    }
    return manifest
        .period()
        .filter(own -> other.period().filter(own::overlaps).isPresent())
        .map(own ->
            "the period %s overlaps %s, which is that of load '%s' of partition %s. Retract that load to replace it, or send late rows in a load with no period"
                .formatted(other.period().orElseThrow(), own, id(), partition));
  }

  /// Whether one of two loads with no chosen id is a file's share of this partition, and the other
  /// is the same rows by themselves. A single row may be the same by chance.
  private boolean isSameShareOfAnotherFile(LoadManifest other) {
    return !other.fingerprints().isEmpty()
        && other.rows() > 1
        && manifest.hasSamePlacesAs(other)
        && LoadManifest.isHash(id())
        && (other.isNamedByHash() || manifest.isNamedByHash());
  }

  private boolean isUnfinishedUnderChosenId(LoadManifest other) {
    return manifest.fingerprints().isEmpty()
        && !hasAllRows()
        && !isRetracted()
        && !other.fingerprints().isEmpty()
        && other.isNamedByHash()
        && manifest.hasSamePlacesAs(other);
  }

  /// A measure of its size: the load, each of its senders, each of its parts and every three of its
  /// fingerprints count as one.
  public int records() {
    return 1 + rowsBySender.size() + manifest.parts().size() + manifest.fingerprints().size() / 3;
  }

  public boolean hasAllRows() {
    return savedRows == manifest.rows();
  }

  public OpenLoad asOpenLoad() {
    return new OpenLoad(partition, id(), manifest.rows(), savedRows);
  }
}
