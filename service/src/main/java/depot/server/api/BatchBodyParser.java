package depot.server.api;

import depot.cluster.partition.Batch;
import depot.formats.BadInputException;
import depot.formats.BadRowException;
import depot.formats.ColumnMapping;
import depot.formats.DropBinary;
import depot.formats.DropCsv;
import depot.formats.DropJson;
import depot.formats.LiteralCsv;
import depot.formats.RowRules.Edition;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.server.http.ProblemException;
import depot.spatial.Area;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Turns the body of a request into a batch, or refuses the whole of it.
final class BatchBodyParser {
  static final int MAX_BYTES = 32 << 20;
  static final int MAX_DROPS = 1_000_000;

  private static final String CSV = "text/csv";
  private static final String JSON = "application/json";

  /// The same, for a batch whose URL names a column. Release 0.1.0 would ignore that name, but
  /// refuses these types.
  private static final String NAMED_CSV = DropBinary.MEDIA_TYPE + "+csv";

  private static final String NAMED_JSON = DropBinary.MEDIA_TYPE + "+json";

  private BatchBodyParser() {}

  /// @throws ProblemException 400, 413 or 415
  static Batch parse(Space space, String id, String contentType, byte[] body) {
    return parse(space, id, contentType, body, ColumnMapping.DEFAULT, Optional.empty());
  }

  /// The same, but a drop outside the allowed area is refused too.
  ///
  /// @param columns of CSV or JSON. The binary form itself says whether it has weights or dates
  static Batch parse(
      Space space,
      String id,
      String contentType,
      byte[] body,
      ColumnMapping columns,
      Optional<Area> allowed) {
    return parse(space, id, contentType, body, columns, allowed, Days.LAST);
  }

  /// The same, and so is one with a later day than the last.
  static Batch parse(
      Space space,
      String id,
      String contentType,
      byte[] body,
      ColumnMapping columns,
      Optional<Area> allowed,
      int lastDay) {
    var batch = new Batch.Builder(space);
    Consumer<Drops> sink =
        drops -> {
          requireRoom(batch, drops);
          OptionalInt outside =
              allowed.map(area -> area.firstOutside(drops.places())).orElse(OptionalInt.empty());
          if (outside.isPresent()) {
            long row = batch.drops() + outside.getAsInt() + 1L;
            throw refusal(
                    "row %s, %s, is outside the cluster's allowed area"
                        .formatted(row, Arrays.toString(drops.places().at(outside.getAsInt()))))
                .with("row", row);
          }
          for (int drop = 0; drops.isDated() && drop < drops.size(); drop++) {
            if (drops.day(drop) > lastDay) {
              long row = batch.drops() + drop + 1L;
              throw refusal("row %s: %s".formatted(row, Days.tooFarAhead(drops.day(drop))))
                  .with("row", row);
            }
          }
          batch.add(drops);
        };
    String type = mediaType(contentType, body);
    if (!columns.equals(ColumnMapping.DEFAULT) && (type.equals(CSV) || type.equals(JSON))) {
      throw new ProblemException(
          415,
          "send a batch whose URL names a column with Content-Type: %s; nothing of this batch was saved"
              .formatted(type.equals(CSV) ? NAMED_CSV : NAMED_JSON));
    }
    try {
      switch (type) {
        case CSV, NAMED_CSV ->
            DropCsv.read("batch", body, space, columns, sink)
                .ifPresent(ambiguity -> {
                  throw ambiguity;
                });
        case JSON, NAMED_JSON -> DropJson.read(space, body, columns, Edition.CURRENT, sink);
        case DropBinary.MEDIA_TYPE -> {
          if (!columns.equals(ColumnMapping.DEFAULT)) {
            throw refusal(
                "named columns are for CSV and JSON; binary drops have weights and dates in format 2");
          }
          readBlock(space, body, batch.blockDrops(), sink);
        }
        default ->
            throw new ProblemException(
                415,
                "a batch is %s, %s or %s, not %s"
                    .formatted(CSV, JSON, DropBinary.MEDIA_TYPE, contentType));
      }
      if (batch.drops() == 0) {
        throw refusal("the batch has no drops");
      }
      return batch.build(id);
    } catch (BadRowException bad) {
      throw refusal(bad.getMessage()).with("row", bad.row());
    } catch (BadInputException bad) {
      throw refusalOfCsv(bad);
    } catch (IllegalArgumentException bad) {
      throw refusal(bad.getMessage());
    }
  }

  /// The batch that the body's coordinates spell, with no rule about what they may mean. That is
  /// what release 0.1 saved.
  static Optional<Batch> parseLiterally(Space space, String id, String contentType, byte[] body) {
    return parseAsSaved(space, id, contentType, body, ColumnMapping.DEFAULT, Edition.LITERAL);
  }

  /// What an earlier release saved, if it took the body, in any allowed area.
  static Optional<Batch> parseAsSaved(
      Space space,
      String id,
      String contentType,
      byte[] body,
      ColumnMapping columns,
      Edition edition) {
    var batch = new Batch.Builder(space);
    Consumer<Drops> sink =
        drops -> {
          requireRoom(batch, drops);
          batch.add(drops);
        };
    try {
      switch (mediaType(contentType, body)) {
        case CSV, NAMED_CSV -> {
          if (edition == Edition.LITERAL) {
            LiteralCsv.read(body, space, places -> sink.accept(Drops.of(places)));
          } else {
            var _ = DropCsv.read("batch", body, space, columns, edition, sink);
          }
        }
        case JSON, NAMED_JSON -> DropJson.read(space, body, columns, edition, sink);
        case DropBinary.MEDIA_TYPE -> readBlock(space, body, batch.blockDrops(), sink);
        default -> {}
      }
    } catch (IllegalArgumentException | ProblemException unreadable) {
      return Optional.empty();
    }
    return batch.drops() == 0 ? Optional.empty() : Optional.of(batch.build(id));
  }

  private static void requireRoom(Batch.Builder batch, Drops drops) {
    if (batch.drops() + drops.size() > MAX_DROPS) {
      throw new ProblemException(413, "a batch holds at most %s drops".formatted(MAX_DROPS));
    }
  }

  /// Tools such as curl send no type, or a generic one; the first bytes then decide.
  private static String mediaType(String contentType, byte[] body) {
    String type = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    return switch (type) {
      case "", "text/plain", "application/octet-stream", "application/x-www-form-urlencoded" -> {
        if (body.length > 3 && (body[3] == 1 || body[3] == 2)) {
          yield DropBinary.MEDIA_TYPE;
        }
        yield body.length > 0 && (body[0] == '{' || body[0] == '[') ? JSON : CSV;
      }
      default -> type;
    };
  }

  private static void readBlock(Space space, byte[] body, int step, Consumer<Drops> sink) {
    var block = DropBinary.open(space, ByteBuffer.wrap(body));
    for (int from = 0; from < block.size(); from += step) {
      sink.accept(block.drops(from, Math.min(from + step, block.size())));
    }
  }

  /// Rows count from the one after the header, as they do in the other formats.
  private static ProblemException refusalOfCsv(BadInputException bad) {
    return bad.row() == 0
        ? refusal(bad.reason())
        : refusal("row %s (line %s): %s".formatted(bad.row(), bad.line(), bad.reason()))
            .with("row", bad.row())
            .with("line", bad.line());
  }

  private static ProblemException refusal(@Nullable String reason) {
    return new ProblemException(400, reason + "; nothing of this batch was saved");
  }
}
