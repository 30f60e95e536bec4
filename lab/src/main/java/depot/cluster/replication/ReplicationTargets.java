package depot.cluster.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.lab.fuzz.Samples;
import depot.lab.fuzz.Scratch;
import depot.lab.fuzz.Target;
import depot.lab.fuzz.Wholeness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// Fuzzing of a replica's log files and checkpoints, with checksums made good, and of its calls.
public final class ReplicationTargets {
  private static final int LOG_HEADER_BYTES = 8;
  private static final Peer PEER = new Peer("n0", "127.0.0.1:7401");
  private static final Membership MEMBERS =
      new Membership(2, List.of(PEER), List.of(new Peer("n1", "host:1")));
  private static final Manifest MANIFEST =
      new Manifest(
          Manifest.FORMAT,
          new UUID(1, 2),
          new Position(2, 7),
          MEMBERS,
          List.of(
              new Manifest.Item(
                  "0-3.flushed", 0, new String(Manifest.digestOf(new byte[0]), UTF_8))));
  private static final List<Record> CALLS =
      List.of(
          PEER,
          MEMBERS,
          new Call.Groups(List.of("catalog")),
          new Call.Standings(
              Map.of("catalog", Standing.withNothing(Standing.Kind.BLANK, List.of(PEER)))),
          new Call.Summons("catalog", "n0"),
          new Call.EntriesAfter("catalog", Position.GENESIS),
          new Call.FileRange("catalog", "00", 1));

  private ReplicationTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "log-file", IOException.class, ReplicationTargets::recover, ReplicationTargets::logs),
        new Target(
            "checkpoint",
            IOException.class,
            ReplicationTargets::verify,
            () -> List.of(Json.encode(MANIFEST))),
        new Target(
            "replication-calls",
            IOException.class,
            input ->
                Wholeness.require(
                    Json.decode(Samples.rest(input), Samples.choice(input, CALLS).getClass())),
            () ->
                CALLS.stream()
                    .map(call -> Samples.choosing(CALLS.indexOf(call), Json.encode(call)))
                    .toList()));
  }

  /// The first byte says whether to reseal, as a torn file is of interest too. No file may be
  /// refused: what is bad in it is cut off.
  private static void recover(byte[] input) {
    byte[] file = Samples.rest(input);
    if (Samples.choice(input, List.of(true, false))) {
      reseal(file);
    }
    try (var scratch = Scratch.open()) {
      scratch.write("log_inprogress_1", file);
      var log = new StoredLog(scratch.root(), Position.GENESIS);
      log.members();
      log.tidy();
      var tidied = new StoredLog(scratch.root(), Position.GENESIS);
      Target.require(
          !tidied.corrupt() && tidied.last().equals(log.last()), "tidying keeps the good entries");
    } catch (IOException e) {
      throw new AssertionError("a log was thrown out instead of being cut", e);
    }
  }

  /// For entries of under 128 bytes, whose length is one byte.
  private static void reseal(byte[] file) {
    for (int at = LOG_HEADER_BYTES; at < file.length && file[at] > 0; ) {
      int end = at + 1 + file[at];
      if (end + Integer.BYTES <= file.length) {
        var checksum = new CRC32C();
        checksum.update(file, at, end - at);
        ByteBuffer.wrap(file).putInt(end, (int) checksum.getValue());
      }
      at = end + Integer.BYTES;
    }
  }

  private static List<byte[]> logs() throws IOException {
    var command =
        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("drops"));
    List<LogEntryProto> entries =
        List.of(
            LogEntryProto.newBuilder()
                .setTerm(2)
                .setIndex(1)
                .setStateMachineLogEntry(command)
                .build(),
            MEMBERS.toEntry().toBuilder().setTerm(2).build());
    try (var scratch = Scratch.open()) {
      byte[] file = Files.readAllBytes(LogFile.write(scratch.root(), entries).path());
      return List.of(Samples.choosing(0, file), Samples.choosing(1, Arrays.copyOf(file, 600)));
    }
  }

  private static void verify(byte[] json) throws IOException, ReflectiveOperationException {
    byte[] sealed = Samples.join(Manifest.digestOf(json), json);
    Wholeness.require(Manifest.decode(sealed));
    try (var scratch = Scratch.open()) {
      scratch.write("manifest", sealed);
      Files.createFile(scratch.directory("files").resolve(MANIFEST.items().getFirst().name()));
      new Checkpoint(scratch.root(), 1, MANIFEST.position()).verify(true);
    }
  }
}
