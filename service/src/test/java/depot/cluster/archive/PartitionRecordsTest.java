package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.partition.Marks;
import depot.cluster.partition.Marks.Mark;
import depot.plan.Question;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// The orders in which commands may reach the catalog, which no cluster can be made to show.
class PartitionRecordsTest {
  private static final long[] COVERS_PARTITION_0 = {9};

  private PartitionRecords records = new PartitionRecords(null);

  @Test
  void aMarkGivesWayOnlyToOneThatWasComparedWithIt() {
    long seen = advance(read().serial(), new Mark(0, 1, 11));
    advance(seen, new Mark(0, 2, 22));
    // Pinned after a loss, and compared with the records from before version 2.
    seen = advance(seen, new Mark(0, 3, 33));
    assertThat(read().marks().list()).containsExactly(new Mark(0, 2, 22), new Mark(0, 3, 33));

    advance(seen, new Mark(0, 2, 22));
    assertThat(read().marks().list()).containsExactly(new Mark(0, 2, 22), new Mark(0, 3, 33));
    advance(read().serial(), new Mark(0, 4, 44));
    assertThat(read().marks().list()).containsExactly(new Mark(0, 4, 44));
  }

  @Test
  void nothingFromBeforeAnAcceptedLossIsRecordedOrPublishedAfterIt() {
    long seen = advance(0, new Mark(0, 2, 22));
    var late = new RecordCommand.Advance(seen, marks(new Mark(0, 9, 99)));
    assertThat(records.admits(late, COVERS_PARTITION_0)).isTrue();

    apply(new RecordCommand.AcceptLoss(seen, marks(new Mark(0, 3, 33))));
    apply(late);
    assertThat(read().marks().list()).containsExactly(new Mark(0, 3, 33));
    assertThat(records.admits(late, COVERS_PARTITION_0)).isFalse();
  }

  @Test
  void aPlanThatWasNotComparedIsRefusedOnceThereAreRecords() {
    assertThat(records.admits(null, COVERS_PARTITION_0)).isTrue();
    advance(0, new Mark(0, 2, 22));
    assertThat(records.admits(null, COVERS_PARTITION_0)).isFalse();
  }

  @Test
  void aPlanThatWasComparedBeforeARestoreBeganCannotCoverItsPartitions() {
    var compared = new RecordCommand.Advance(0, Marks.NONE);
    apply(new RecordCommand.BeginRestore(List.of(0)));

    assertThat(records.admits(compared, COVERS_PARTITION_0)).isFalse();
    assertThat(records.admits(compared, new long[] {-1, 9})).isTrue();
  }

  @Test
  void theMarksOfTheMostPartitionsFitACommandBesideTheirVersions() {
    var versions = new long[ClusterConfig.MAX_PARTITIONS];
    Arrays.fill(versions, 99_999_999);
    var all =
        new Marks(
            IntStream.range(0, versions.length)
                .mapToObj(partition -> new Mark(partition, versions[partition], Long.MIN_VALUE))
                .toList());
    var header =
        new PlanHeader(
            "r",
            null,
            "",
            Question.Kind.PLAN,
            true,
            false,
            Instant.EPOCH,
            1,
            1,
            1,
            1,
            0,
            0,
            "0".repeat(64),
            1,
            1);
    var ticket = new PublicationTicket("r", "n0", LeaderTime.NONE, 0);

    assertThat(
            PlanChainClient.fits(
                new PlanChainCommand.Publish(
                    header,
                    Requester.USER,
                    ticket,
                    versions,
                    List.of(),
                    0,
                    0,
                    0,
                    new RecordCommand.Advance(0, all),
                    new long[0])))
        .isTrue();
  }

  private long advance(long seenSerial, Mark mark) {
    return apply(new RecordCommand.Advance(seenSerial, marks(mark))).serial();
  }

  private PartitionRecords.Snapshot read() {
    return apply(new RecordCommand.Read(null));
  }

  /// Twice, with a checkpoint in between.
  private PartitionRecords.Snapshot apply(RecordCommand command) {
    records.apply(command, new VersionFloors(new long[0], null));
    records = new PartitionRecords(records.stored());
    return records.apply(command, new VersionFloors(new long[0], null));
  }

  private static Marks marks(Mark mark) {
    return new Marks(List.of(mark));
  }
}
