package depot.query;

import java.nio.ByteBuffer;

/// Runs another query on only the drops that pass a filter. Its result is that of the other.
///
/// ```
/// fields = filter query
/// ```
///
/// Filters nest in the order of [QueryType#FILTERS].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record FilteredQuery<R>(DropFilter filter, PartitionQuery<R> inner)
    implements PartitionQuery<R> {
  @Override
  public R answer(PartitionSnapshot snapshot) {
    return inner.answer(filter.view(snapshot));
  }

  @Override
  public boolean returnsSummary() {
    return inner.returnsSummary();
  }

  @Override
  public long maxResultBytes() {
    return inner.maxResultBytes();
  }

  @Override
  public boolean isBulk() {
    return inner.isBulk();
  }

  @Override
  public boolean mayRepeat() {
    return inner.mayRepeat();
  }

  @Override
  public R emptyResult() {
    return inner.emptyResult();
  }

  @Override
  public R combine(R left, R right) {
    return inner.combine(left, right);
  }

  @Override
  public QueryType type() {
    return filter.type();
  }

  @Override
  public int formatLevel() {
    return Math.max(type().formatLevel(), inner.formatLevel());
  }

  @Override
  public byte[] encode() {
    byte[] query = inner.encode();
    ByteBuffer bytes = type().header(filter.space(), filter.encodedBytes() + query.length);
    filter.encode(bytes);
    return bytes.put(query).array();
  }

  /// Reads the query that follows a filter. The order of filters bounds the depth of this
  /// recursion.
  static FilteredQuery<?> decode(DropFilter filter, ByteBuffer bytes) {
    QueryType.Header next = QueryType.Header.read(bytes.duplicate());
    QueryFields.require(
        next.space() == filter.space() && filter.type().mayHold(next.type()),
        "a filter of type %s holds %s",
        filter.type(),
        next);
    return new FilteredQuery<>(filter, QueryType.decode(bytes));
  }

  @Override
  public byte[] encodeResult(R result) {
    return inner.encodeResult(result);
  }

  @Override
  public R decodeResult(ByteBuffer bytes) {
    return inner.decodeResult(bytes);
  }
}
