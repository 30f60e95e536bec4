package depot.raft.recovery;

import static depot.raft.recovery.CatchUpSource.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PieceStreamTest {
  private final byte[] file = new byte[40 * PIECE_BYTES + 7];
  private final TransferLimit transfers = new TransferLimit();
  private final PieceStream pieces = new PieceStream(transfers, "group", "peer");
  private final ByteArrayOutputStream copy = new ByteArrayOutputStream();

  @BeforeEach
  void fill() {
    new SplittableRandom(1).nextBytes(file);
  }

  @Test
  void manyPiecesAreInFlightAndAllAreWrittenInOrder() throws Exception {
    var asked = new AtomicInteger();
    var mostInFlight = new AtomicInteger();

    pieces.copy(
        this::pieceAt,
        0,
        file.length,
        copy,
        () ->
            mostInFlight.accumulateAndGet(
                asked.incrementAndGet() - copy.size() / PIECE_BYTES, Math::max));

    assertThat(Arrays.mismatch(copy.toByteArray(), file)).isEqualTo(-1);
    assertThat(mostInFlight).hasValueBetween(8, TransferLimit.MAX_READ_AHEAD);
  }

  @Test
  void aFailureLeavesAPrefixFromWhichItResumesAndKeepsNoTurn() throws Exception {
    PieceStream.Source failing =
        offset -> {
          if (offset == 20L * PIECE_BYTES) {
            throw new IOException("cut off");
          }
          return pieceAt(offset);
        };

    assertThatThrownBy(() -> pieces.copy(failing, 0, file.length, copy, () -> {}))
        .hasMessage("cut off");
    assertThat(copy.size()).isEqualTo(20 * PIECE_BYTES);

    // With no turn for reading ahead left, it goes on piece by piece.
    assertThat(
            Stream.generate(transfers::tryReadAhead).limit(TransferLimit.MAX_READ_AHEAD).toList())
        .allMatch(turn -> turn.isPresent());
    pieces.copy(this::pieceAt, copy.size(), file.length, copy, () -> {});
    assertThat(Arrays.mismatch(copy.toByteArray(), file)).isEqualTo(-1);
  }

  private ByteString pieceAt(long offset) {
    return ByteString.copyFrom(
        file, (int) offset, (int) Math.min(PIECE_BYTES, file.length - offset));
  }
}
