package depot.raft.recovery;

import depot.runtime.Threads;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// Fetches the pieces of one copy's files, several at a time, and writes them in order. So a long
/// link is kept full, and a file's length still says where to resume.
///
/// The window grows by one with each piece that comes quickly, and halves with each that does not.
/// A slow link therefore has one piece in flight, which the call's timeout allows for.
final class PieceStream {
  /// Several round trips between zones. It also bounds what other calls wait behind a copy.
  private static final Duration QUICK_PIECE = Duration.ofMillis(500);

  interface Source {
    ByteString pieceAt(long offset) throws IOException;
  }

  private record Piece(ByteString bytes, boolean quick) {}

  private record Request(long offset, Future<Piece> reply, TransferLimit.Turn turn) {}

  private final TransferLimit transfers;
  private final String group;
  private final String peer;
  private int window = 1;

  PieceStream(TransferLimit transfers, String group, String peer) {
    this.transfers = transfers;
    this.group = group;
    this.peer = peer;
  }

  /// Writes a file's bytes from an offset to its end. For one thread.
  ///
  /// @param beforePiece may block
  void copy(Source source, long from, long end, OutputStream out, Runnable beforePiece)
      throws IOException, InterruptedException {
    Deque<Request> inFlight = new ArrayDeque<>();
    ExecutorService calls = Threads.virtualPerTask("copy-piece");
    try {
      for (long next = from; next < end || !inFlight.isEmpty(); ) {
        Optional<TransferLimit.Turn> turn = Optional.empty();
        if (inFlight.isEmpty()) {
          beforePiece.run();
          turn = Optional.of(transfers.acquire(group, peer));
        } else if (next < end && inFlight.size() < window) {
          beforePiece.run();
          turn = transfers.tryReadAhead();
        }
        if (turn.isPresent()) {
          long offset = next;
          inFlight.add(new Request(offset, calls.submit(() -> fetch(source, offset)), turn.get()));
          next += CatchUpSource.PIECE_BYTES;
        } else {
          write(inFlight.getFirst(), end, out);
          inFlight.removeFirst().turn().release();
        }
      }
    } finally {
      calls.shutdownNow();
      inFlight.forEach(request -> request.turn().release());
    }
  }

  private static Piece fetch(Source source, long offset) throws IOException {
    long startNanos = System.nanoTime();
    ByteString bytes = source.pieceAt(offset);
    return new Piece(bytes, System.nanoTime() - startNanos < QUICK_PIECE.toNanos());
  }

  private void write(Request request, long end, OutputStream out)
      throws IOException, InterruptedException {
    Piece piece;
    try {
      piece = request.reply().get();
    } catch (ExecutionException e) {
      throw Threads.causeOf(e, IOException.class);
    }
    if (piece.bytes().size() != Math.min(CatchUpSource.PIECE_BYTES, end - request.offset())) {
      throw new CatchUp.SourceException(
          "%s has sent %s bytes at %s of %s"
              .formatted(peer, piece.bytes().size(), request.offset(), end));
    }
    piece.bytes().newInput().transferTo(out);
    window = Math.clamp(piece.quick() ? window + 1 : window / 2, 1, TransferLimit.MAX_READ_AHEAD);
  }
}
