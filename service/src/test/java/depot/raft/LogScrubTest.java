package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.DiskCheck;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.LogFile;
import depot.raft.storage.StoredReplica;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Files whose checksums are sound, as far as the page cache or the file itself can tell.
class LogScrubTest {
  @TempDir Path root;

  @Test
  void aLogFileOfAnotherClusterIsDamage() throws Exception {
    try (var group = new TestGroup(root.resolve("own"), 1, 1);
        var other = new TestGroup(root.resolve("other"), 1, 1)) {
      Node own = group.node("a");
      Node foreign = other.node("a");
      for (Node node : List.of(own, foreign)) {
        node.stop();
        node.wipe();
        node.cluster = new UUID(7, node.equals(own) ? 1 : 2);
        node.start();
      }
      group.write(3);
      for (int i = 0; i < 10; i++) {
        other.request(it -> it.submit("foreign".getBytes(UTF_8), Duration.ofSeconds(2)));
      }
      own.stop();
      foreign.stop();
      for (LogFile file : LogFile.all(foreign.replicaDir().log())) {
        Path target = own.replicaDir().log().resolve(DurableFiles.name(file.path()));
        Files.copy(file.path(), target, StandardCopyOption.REPLACE_EXISTING);
      }

      assertThat(new StoredReplica(own.replicaDir()).damage()).isPresent();
      own.start();
      eventually(() -> own.replica().status().detail().contains("there is no other copy"));
      assertThat(own.machine.lines()).doesNotContain("foreign");
    }
  }

  @Test
  void theScrubComparesTerms() throws Exception {
    try (var group = new TestGroup(root, 1, 1)) {
      Node a = group.node("a");
      group.write(3);
      a.stop();
      a.start();
      group.write(1);
      DiskCheck scrub = Stalls.running(a).diskCheck();
      Path log = a.replicaDir().log();
      List<LogEntryProto> entries = LogFile.all(log).getFirst().read().entries();

      LogFile.write(log, entries.stream().map(it -> it.toBuilder().setTerm(1).build()).toList());

      assertThatThrownBy(() -> scrub.checkLogContents(_ -> {})).hasMessageContaining("corrupt");
    }
  }

  /// Both files have just been written, so the page cache has them whole.
  @Test
  void checksReadTheDiskItself() throws IOException {
    var entry = LogEntryProto.newBuilder().setTerm(2).setIndex(1);
    entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(new byte[1 << 20]));
    long atStart = diskBytes("write_bytes");
    LogFile file = LogFile.write(root, List.of(entry.build()));
    assumeTrue(diskBytes("write_bytes") > atStart, "the system counts this disk's traffic");
    var item = CheckpointManifest.Item.describe(file.path(), _ -> {});

    long before = diskBytes("read_bytes");
    assertThat(file.read().entries()).hasSize(1);
    long afterLog = diskBytes("read_bytes");
    item.verify(file.path(), _ -> {});

    assertThat(afterLog - before).as("read for the log").isGreaterThanOrEqualTo(1 << 20);
    assertThat(diskBytes("read_bytes") - afterLog)
        .as("read for a checkpoint")
        .isGreaterThanOrEqualTo(1 << 20);
  }

  private static long diskBytes(String counter) throws IOException {
    Path counters = Path.of("/proc/thread-self/io");
    assumeTrue(Files.isReadable(counters));
    return Files.readAllLines(counters).stream()
        .filter(line -> line.startsWith(counter + ": "))
        .mapToLong(line -> Long.parseLong(line.substring(counter.length() + 2)))
        .sum();
  }
}
