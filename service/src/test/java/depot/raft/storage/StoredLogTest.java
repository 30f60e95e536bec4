package depot.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredLogTest {
  @TempDir Path directory;

  private static List<LogEntryProto> entries(long term, int first, int last) {
    var command =
        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("drop"));
    return IntStream.rangeClosed(first, last)
        .mapToObj(index ->
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(command)
                .build())
        .toList();
  }

  private StoredLog open(LogPosition checkpoint) throws IOException {
    var log = new StoredLog(directory, checkpoint);
    log.normalize();
    return log;
  }

  /// Every file but those that were set aside.
  private List<String> names() throws IOException {
    return DurableFiles.list(directory).stream()
        .map(DurableFiles::name)
        .filter(name -> !name.startsWith("replaced-"))
        .toList();
  }

  /// The old file's pages may be in the cache only, if its last sync failed.
  @Test
  void theOpenFileIsWrittenAnewAndNotJustSyncedAgain() throws IOException {
    Path open = directory.resolve("log_inprogress_1");
    Files.move(LogFile.write(directory, entries(2, 1, 4)).path(), open);
    Path old = Files.createLink(directory.resolve("old"), open);
    assertThat(open(LogPosition.GENESIS).last()).isEqualTo(new LogPosition(2, 4));
    assertThat(names()).containsExactly("log_1-4", "old");
    assertThat(Files.isSameFile(old, directory.resolve("log_1-4"))).isFalse();
  }

  @Test
  void noFlippedBitAndNoCutYieldsAWrongEntry() throws IOException {
    List<LogEntryProto> written = entries(2, 1, 4);
    byte[] bytes = Files.readAllBytes(LogFile.write(directory, written).path());
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      List<LogEntryProto> read = LogFile.parse(flipped, 1).entries();
      assertThat(read).hasSizeLessThan(4).isEqualTo(written.subList(0, read.size()));
    }
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      for (byte[] torn : List.of(cut, Arrays.copyOf(cut, 4096))) {
        LogFile.Content content = LogFile.parse(torn, 1);
        assertThat(content.corrupt()).as("cut at %d", length).isFalse();
        assertThat(content.entries()).isEqualTo(written.subList(0, content.entries().size()));
      }
    }
  }

  @Test
  void theLogEndsAtAGapAfterTheCheckpointButNotAtOneBeforeIt() throws IOException {
    LogFile.write(directory, entries(2, 1, 3));
    LogFile.write(directory, entries(2, 7, 9));
    LogFile.write(directory, entries(3, 10, 11));
    LogFile.write(directory, entries(3, 14, 15));
    StoredLog log = open(new LogPosition(2, 8));
    assertThat(log.last()).isEqualTo(new LogPosition(3, 11));
    assertThat(log.corrupt()).isTrue();
    assertThat(names()).containsExactly("log_10-11", "log_7-9");
  }

  @Test
  void aLogThatContradictsTheCheckpointIsDropped() throws IOException {
    LogFile.write(directory, entries(2, 1, 9));
    assertThat(open(new LogPosition(3, 5)).last()).isEqualTo(new LogPosition(3, 5));
    assertThat(names()).isEmpty();
  }

  @Test
  void entriesThatOutliveAnUnsyncedTruncationStayReplaced() throws IOException {
    Files.move(LogFile.write(directory, entries(2, 1, 6)).path(), directory.resolve("log_1-3"));
    LogFile.write(directory, entries(3, 4, 6));
    LogFile.write(directory, entries(4, 7, 8));
    assertThat(open(LogPosition.GENESIS).last()).isEqualTo(new LogPosition(4, 8));
    assertThat(names()).containsExactly("log_1-3", "log_4-6", "log_7-8");
    assertThat(LogFile.parse(Files.readAllBytes(directory.resolve("log_1-3")), 1).entries())
        .isEqualTo(entries(2, 1, 3));
  }

  @Test
  void aFileThatOutlivesAnUnsyncedDeletionIsNotSplicedOn() throws IOException {
    LogFile.write(directory, entries(3, 1, 4));
    LogFile.write(directory, entries(2, 5, 9));
    assertThat(open(LogPosition.GENESIS).last()).isEqualTo(new LogPosition(3, 4));
  }

  @Test
  void mergingKeepsWhatAgreesAndReplacesTheRest() throws IOException {
    StoredLog log = open(LogPosition.GENESIS);
    log.merge(entries(2, 1, 6));
    log.merge(entries(3, 7, 8));
    log.merge(entries(2, 1, 4));
    assertThat(log.last()).isEqualTo(new LogPosition(3, 8));
    log.merge(entries(4, 5, 5));
    assertThat(open(LogPosition.GENESIS).last()).isEqualTo(new LogPosition(4, 5));
    assertThat(names()).containsExactly("log_1-4", "log_5-5");
  }
}
