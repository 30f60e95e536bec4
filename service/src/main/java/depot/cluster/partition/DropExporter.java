package depot.cluster.partition;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.geometry.Space;
import depot.index.Segment;
import depot.store.BackupReceipt;
import depot.store.Digest;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;

/// Reads a partition's drops at a version, a page at a time, from any node. A page is named by the
/// place before it, so any replica can serve any page, and nothing is held between them.
public final class DropExporter {
  /// A page with fewer places is the last.
  public static final int PAGE_PLACES = 65_536;

  private static final String PAGE = "partition.page";
  private static final String DIGEST = "partition.digest";
  private static final String RECEIPTS = "partition.receipts";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /// A page, or why there is none.
  public sealed interface Outcome {
    record Page(Segment places) implements Outcome {}

    /// Every replica has passed the version and let it go.
    record Gone() implements Outcome {}

    record Unavailable() implements Outcome {}
  }

  /// The whole reply of a replica that has let the version go. One that cannot say sends nothing.
  private static final byte[] GONE = {0};

  private final Topology topology;
  private final RpcTransport wire;
  private final PartitionHost host;

  public DropExporter(Topology topology, RpcTransport wire, PartitionHost host) {
    this.topology = topology;
    this.wire = wire;
    this.host = host;
    wire.handle(PAGE, this::serve);
    wire.handle(DIGEST, this::serveDigest);
    wire.handle(RECEIPTS, this::serveReceipts);
  }

  /// Asks each replica in turn.
  ///
  /// @param after the coordinates of the last place of the page before; none for the first page
  public Outcome page(int partition, long version, double[] after) {
    var request = ByteBuffer.allocate(Integer.BYTES + Long.BYTES + after.length * Double.BYTES);
    request.putInt(partition).putLong(version).asDoubleBuffer().put(after);
    var replicas = topology.map().replicas(partition);
    boolean gone = !replicas.isEmpty();
    for (Member replica : replicas) {
      byte[] reply = ask(replica, PAGE, request.array());
      if (reply.length > GONE.length) {
        return new Outcome.Page(Segment.open(MemorySegment.ofArray(reply)));
      }
      gone &= Arrays.equals(reply, GONE);
    }
    topology.doubt();
    return gone ? new Outcome.Gone() : new Outcome.Unavailable();
  }

  /// The digest of a partition's history up to a version, whether or not its drops are still kept
  /// apart. Empty if no replica answers.
  ///
  /// @param pinned a version that was just pinned, and is not below `version`
  public OptionalLong digest(int partition, long pinned, long version) {
    var request = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES);
    request.putInt(partition).putLong(pinned).putLong(version);
    for (Member replica : topology.map().replicas(partition)) {
      byte[] reply = ask(replica, DIGEST, request.array());
      if (reply.length == Long.BYTES) {
        return OptionalLong.of(ByteBuffer.wrap(reply).getLong());
      }
    }
    topology.doubt();
    return OptionalLong.empty();
  }

  private byte[] serveDigest(byte[] bytes) {
    var request = ByteBuffer.wrap(bytes);
    int partition = request.getInt();
    long pinned = request.getLong();
    long version = request.getLong();
    return host.read(partition, pinned, held -> held.digests().applyAsLong(version))
        .map(digest -> ByteBuffer.allocate(Long.BYTES).putLong(digest).array())
        .orElse(new byte[0]);
  }

  /// A page of the encoded [BackupReceipt]s of the batches up to a version; empty if no replica can
  /// serve it now.
  ///
  /// @param after the last id of the page before
  public Optional<byte[]> receipts(int partition, long version, Optional<Digest> after) {
    var request =
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES + (after.isPresent() ? Digest.BYTES : 0));
    request.putInt(partition).putLong(version);
    after.ifPresent(id -> id.write(request));
    for (Member replica : topology.map().replicas(partition)) {
      byte[] reply = ask(replica, RECEIPTS, request.array());
      if (reply.length > 0) {
        return Optional.of(Arrays.copyOf(reply, reply.length - 1));
      }
    }
    topology.doubt();
    return Optional.empty();
  }

  /// A page is followed by one byte, which tells an empty page from none.
  private byte[] serveReceipts(byte[] bytes) {
    var request = ByteBuffer.wrap(bytes);
    int partition = request.getInt();
    long version = request.getLong();
    Optional<Digest> after =
        request.hasRemaining() ? Optional.of(Digest.read(request)) : Optional.empty();
    return host.receipts(partition, version, after)
        .map(BackupReceipt::encode)
        .map(page -> Arrays.copyOf(page, page.length + 1))
        .orElseGet(() -> new byte[0]);
  }

  private byte[] ask(Member replica, String method, byte[] request) {
    try {
      return wire.call(replica.endpoint(), method, request, TIMEOUT);
    } catch (RpcException silent) {
      return new byte[0];
    }
  }

  private byte[] serve(byte[] bytes) {
    Space space = topology.map().space();
    var request = ByteBuffer.wrap(bytes);
    int partition = request.getInt();
    long version = request.getLong();
    var place = new double[space.axes()];
    Optional<double[]> after = Optional.of(place).filter(_ -> request.hasRemaining());
    after.ifPresent(request.asDoubleBuffer()::get);
    return host.read(
            partition, version, held -> Segment.page(space, held.segments(), after, PAGE_PLACES))
        .map(page -> page.bytes().toArray(JAVA_BYTE))
        .orElseGet(() -> host.hasLetGo(partition, version) ? GONE : new byte[0]);
  }
}
