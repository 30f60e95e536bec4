package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.AreaFilter;
import depot.query.AuditQuery;
import depot.query.CountQuery;
import depot.query.CoveredResult;
import depot.query.PartitionSnapshot;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// On a clock by which every query is slow.
class QueryResultCacheTest {
  private final Random random = new Random(1);
  private long nanos;
  private final QueryResultCache recall = new QueryResultCache(() -> nanos += 1_000_000_000);

  @Test
  void everyAuditEqualsAPlainOneWhileSegmentsComeMergeAndAreReadAtOlderVersions() {
    List<AuditQuery> audits = List.of(countingAudit(), countingAudit());
    var segments = new ArrayList<>(List.of(segment(3_000)));
    for (int step = 0; step < 300; step++) {
      segments.add(segment(1 + random.nextInt(random.nextBoolean() ? 10 : 300)));
      if (random.nextInt(5) == 0) {
        List<Segment> newest = segments.subList(random.nextInt(segments.size()), segments.size());
        Segment merged = Segment.of(Space.EUCLIDEAN_2, newest);
        newest.clear();
        segments.add(merged);
      }
      int older = random.nextInt(4) == 0 ? random.nextInt(segments.size() + 1) : 0;
      var snapshot =
          PartitionSnapshot.of(step / 100, step + 1, segments.subList(0, segments.size() - older));
      AuditQuery query = audits.get(random.nextInt(8) / 7);
      assertSame(query, recall.run(query, query.encode(), snapshot, () -> {}), query.run(snapshot));
    }
  }

  @Test
  void theLargeSegmentsAreNotReadAgain() {
    AuditQuery query = countingAudit();
    Segment large = segment(3_000);
    var later = PartitionSnapshot.of(0, 3, List.of(large, segment(9)));
    CoveredResult<AuditResult> expected = query.run(later);
    recall.run(
        query, query.encode(), PartitionSnapshot.of(0, 2, List.of(large, segment(5))), () -> {});

    large.bytes().fill((byte) 0);
    assertThatThrownBy(() -> query.run(later)).isInstanceOf(DamagedSegmentException.class);
    assertSame(query, recall.run(query, query.encode(), later, () -> {}), expected);
  }

  /// No partition is slow by itself, but the node is slow over all of them. A second plan's audit
  /// comes in between.
  @Test
  void manyQuickPartitionsAreNotReadAgainEither() {
    var quick = new QueryResultCache(() -> nanos += 30_000_000);
    List<AuditQuery> audits = List.of(countingAudit(), countingAudit());
    List<PartitionSnapshot> snapshots =
        IntStream.range(0, 20)
            .mapToObj(p -> PartitionSnapshot.of(p, 1, List.of(segment(300))))
            .toList();
    CoveredResult<AuditResult> expected = audits.getFirst().run(snapshots.get(10));
    for (AuditQuery query : audits) {
      snapshots.forEach(snapshot -> quick.run(query, query.encode(), snapshot, () -> {}));
    }

    snapshots.get(10).segments().getFirst().bytes().fill((byte) 0);
    AuditQuery first = audits.getFirst();
    assertSame(first, quick.run(first, first.encode(), snapshots.get(10), () -> {}), expected);
  }

  @Test
  void aCountOfAnAreaIsNotRepeatedAndNamesTheVersionThatWasAskedFor() {
    var triangle = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 1, 0, 0, 1, 0, 0)));
    var census =
        new AreaFilter(new Area(Space.EUCLIDEAN_2, List.of(triangle), List.of()))
            .around(new CountQuery(Space.EUCLIDEAN_2));
    var large = new PartitionSnapshot.Layer(segment(3_000), 1);
    var small = new PartitionSnapshot.Layer(segment(9), 3);
    List<PartitionSnapshot> versions =
        List.of(
            new PartitionSnapshot(0, 2, List.of(large), version -> 100 + version),
            new PartitionSnapshot(0, 3, List.of(large, small), version -> 100 + version),
            new PartitionSnapshot(0, 1, List.of(large), version -> 100 + version));
    List<Coverage> expected = versions.stream().map(census::answer).toList();

    for (int i = 0; i < versions.size(); i++) {
      assertThat(recall.run(census, census.encode(), versions.get(i), () -> {}).result())
          .isEqualTo(expected.get(i));
      large.segment().bytes().fill((byte) 0);
    }
  }

  private static void assertSame(
      AuditQuery query, CoveredResult<AuditResult> found, CoveredResult<AuditResult> plain) {
    assertThat(found.coverage()).isEqualTo(plain.coverage());
    assertThat(query.encodeResult(found.result())).isEqualTo(query.encodeResult(plain.result()));
  }

  private AuditQuery countingAudit() {
    return new AuditQuery(AuditRequest.counting(points(20)));
  }

  private Segment segment(int drops) {
    return Segment.of(points(drops));
  }

  private Points points(int count) {
    return new Points(Space.EUCLIDEAN_2, random.doubles(2L * count).toArray());
  }
}
