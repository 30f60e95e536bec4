package depot.query;

import depot.audit.TripAudit;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.CellBoxes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// Asks for a [TripAudit].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record TripQuery(TripAudit audit) implements RoutableQuery<TripAudit.Result> {
  private static final int COUNT_BYTES = Integer.BYTES + Long.BYTES;

  @Override
  public TripAudit.Result answer(PartitionSnapshot snapshot) {
    return audit.run(snapshot.partition(), snapshot.segments());
  }

  @Override
  public TripAudit.Result emptyResult() {
    return TripAudit.Result.NONE;
  }

  @Override
  public TripAudit.Result combine(TripAudit.Result left, TripAudit.Result right) {
    return left.merge(right);
  }

  @Override
  public int boxCount() {
    return audit.boxStarts().length - 1;
  }

  @Override
  public Points lows() {
    return CellBoxes.lowsOf(audit.corners());
  }

  /// It has only the sites of its own boxes.
  @Override
  public Part<TripAudit.Result> partFor(CellBoxes extent) {
    int[] boxes = extent.touchedAmong(audit.corners().coordinates());
    int[] starts = audit.boxStarts();
    var ownStarts = new int[boxes.length + 1];
    for (int i = 0; i < boxes.length; i++) {
      ownStarts[i + 1] = ownStarts[i] + starts[boxes[i] + 1] - starts[boxes[i]];
    }
    int[] rowSites =
        Arrays.stream(boxes)
            .flatMap(box -> Arrays.stream(audit.rowSites(), starts[box], starts[box + 1]))
            .toArray();
    int[] sites = Arrays.stream(rowSites).sorted().distinct().toArray();
    var own =
        new TripAudit(
            audit.sites().select(sites),
            CellBoxes.cornersOf(audit.corners(), boxes),
            ownStarts,
            Arrays.stream(rowSites).map(site -> Arrays.binarySearch(sites, site)).toArray());
    return new Part<>(new TripQuery(own), boxes.length, result -> result.renumbered(boxes, sites));
  }

  @Override
  public long maxResultBytes() {
    return 2L * COUNT_BYTES * audit.boxStarts().length
        + (long) PerSiteQuery.FINDING_BYTES * audit.sites().size();
  }

  @Override
  public QueryType type() {
    return QueryType.TRIPS;
  }

  /// `count:4 (boxStart:4)* count:4 (site:4)* (low:points high:points)* sites:points`
  @Override
  public byte[] encode() {
    Points points = audit.corners().concat(audit.sites());
    int numbers = 2 + audit.boxStarts().length + audit.rowSites().length;
    ByteBuffer bytes =
        type().header(points.space(), Integer.BYTES * numbers + QueryFields.size(points));
    for (int[] list : List.of(audit.boxStarts(), audit.rowSites())) {
      bytes.putInt(list.length);
      Arrays.stream(list).forEachOrdered(bytes::putInt);
    }
    return QueryFields.endWith(bytes, points);
  }

  static TripQuery decode(ByteBuffer bytes, Space space) {
    int[] boxStarts = numbers(bytes);
    int[] rowSites = numbers(bytes);
    long cornerBytes = (boxStarts.length - 1L) * BoxQuery.BOX_BYTES;
    QueryFields.require(
        cornerBytes >= 0 && cornerBytes <= bytes.remaining(),
        "%s boxes in %s bytes",
        boxStarts.length - 1,
        bytes.remaining());
    Points corners = QueryFields.points(bytes, space, (int) cornerBytes);
    return new TripQuery(
        new TripAudit(
            QueryFields.points(bytes, space, bytes.remaining()), corners, boxStarts, rowSites));
  }

  /// `count:4 (box:4)* (drops:8)*`, and then the trips as [AuditResultCodec] has them
  @Override
  public byte[] encodeResult(TripAudit.Result result) {
    byte[] trips = AuditResultCodec.encode(result.trips(), audit.sites().space());
    ByteBuffer bytes =
        QueryFields.allocate(Integer.BYTES + COUNT_BYTES * result.boxes().length + trips.length);
    bytes.putInt(result.boxes().length);
    Arrays.stream(result.boxes()).forEachOrdered(bytes::putInt);
    Arrays.stream(result.drops()).forEachOrdered(bytes::putLong);
    return bytes.put(trips).array();
  }

  @Override
  public TripAudit.Result decodeResult(ByteBuffer source) {
    return QueryFields.read(source, this::result);
  }

  private TripAudit.Result result(ByteBuffer bytes) {
    int[] boxes = numbers(bytes);
    var drops = new long[boxes.length];
    for (int i = 0; i < boxes.length; i++) {
      drops[i] = bytes.getLong();
      if (drops[i] <= 0
          || boxes[i] <= (i == 0 ? -1 : boxes[i - 1])
          || boxes[i] >= audit.boxStarts().length - 1) {
        throw new IllegalArgumentException("%s drops in box %s".formatted(drops[i], boxes[i]));
      }
    }
    return new TripAudit.Result(boxes, drops, AuditResultCodec.decode(bytes, audit.sites()));
  }

  private static int[] numbers(ByteBuffer bytes) {
    int count = bytes.getInt();
    QueryFields.require(
        count >= 0 && count <= bytes.remaining() / Integer.BYTES,
        "%s numbers in %s bytes",
        count,
        bytes.remaining());
    var numbers = new int[count];
    Arrays.setAll(numbers, _ -> bytes.getInt());
    return numbers;
  }
}
