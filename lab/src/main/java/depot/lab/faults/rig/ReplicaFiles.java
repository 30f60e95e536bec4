package depot.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.store.Digest;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One replica's checkpoint and log on a disk, read without the node's own code. Under a running
/// node a read can lose a race with a rename, and should then be repeated.
///
/// @param group `catalog` or `partition-N`
public record ReplicaFiles(NodeDisk disk, String group) {
  private static final Pattern CHECKPOINT = Pattern.compile("checkpoint-(\\d+)-(\\d+)-(\\d+)");
  private static final Pattern LOG = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final byte[] LOG_HEADER = "RaftLog1".getBytes(UTF_8);
  private static final int DIGEST_DIGITS = 64;

  public record CheckpointDirectory(Path path, long serial, TermIndex position) {
    public Path files() {
      return path.resolve("files");
    }
  }

  /// @param last [Long#MAX_VALUE] while the file is open
  public record LogSegmentFile(Path path, long first, long last) {
    public boolean open() {
      return last == Long.MAX_VALUE;
    }
  }

  public Path directory() {
    return disk.root().resolve("groups").resolve(group);
  }

  /// The latest.
  public CheckpointDirectory checkpoint() throws IOException {
    var found = new ArrayList<CheckpointDirectory>();
    for (Path path : DurableFiles.list(directory())) {
      Matcher name = CHECKPOINT.matcher(DurableFiles.name(path));
      if (name.matches()) {
        var position = TermIndex.valueOf(number(name, 2), number(name, 3));
        found.add(new CheckpointDirectory(path, number(name, 1), position));
      }
    }
    return found.stream()
        .max(Comparator.comparingLong(CheckpointDirectory::serial))
        .orElseThrow(() -> new IOException("there is no checkpoint"));
  }

  public Path logDirectory() throws IOException {
    return DurableFiles.list(directory()).stream()
        .filter(path -> DurableFiles.name(path).matches("[0-9a-f-]{36}"))
        .findFirst()
        .orElseThrow(() -> new IOException("there is no log"))
        .resolve("current");
  }

  /// In order of first index.
  public List<LogSegmentFile> logFiles() throws IOException {
    var found = new ArrayList<LogSegmentFile>();
    for (Path path : DurableFiles.list(logDirectory())) {
      Matcher name = LOG.matcher(DurableFiles.name(path));
      if (name.matches()) {
        long last = name.group(2) == null ? Long.MAX_VALUE : number(name, 2);
        found.add(new LogSegmentFile(path, number(name, 1), last));
      }
    }
    found.sort(Comparator.comparingLong(LogSegmentFile::first));
    return found;
  }

  /// Checks the checkpoint and the log after it against their checksums.
  ///
  /// @return the last entry that this disk alone could restore
  /// @throws IOException if the checkpoint is damaged, or the log has a gap or a bad entry
  public TermIndex verify() throws IOException {
    CheckpointDirectory checkpoint = checkpoint();
    verifyCheckpoint(checkpoint);
    TermIndex last = checkpoint.position();
    for (LogSegmentFile file : logFiles()) {
      if (file.last() > checkpoint.position().getIndex()) {
        for (LogEntryProto entry : entries(file)) {
          if (entry.getIndex() == last.getIndex() + 1) {
            last = TermIndex.valueOf(entry);
          } else if (entry.getIndex() > checkpoint.position().getIndex()) {
            throw new IOException("the log goes from %s to %d".formatted(last, entry.getIndex()));
          }
        }
      }
    }
    return last;
  }

  private void verifyCheckpoint(CheckpointDirectory checkpoint) throws IOException {
    byte[] manifest = disk.read(checkpoint.path().resolve("manifest"));
    int jsonStart = Math.min(DIGEST_DIGITS, manifest.length);
    byte[] json = Arrays.copyOfRange(manifest, jsonStart, manifest.length);
    if (!sha256(json).equals(new String(manifest, 0, jsonStart, UTF_8))) {
      throw new IOException("the checkpoint's manifest fails its checksum");
    }
    for (JsonNode item : JsonMapper.shared().readTree(json).required("items")) {
      String name = item.required("name").asString();
      if (!sha256(disk.read(checkpoint.files().resolve(name)))
          .equals(item.required("digest").asString())) {
        throw new IOException("the checkpoint's " + name + " fails its checksum");
      }
    }
  }

  /// The format is Ratis's: a header, then (varint length, entry, CRC32C of both)*, then zeros.
  private List<LogEntryProto> entries(LogSegmentFile file) throws IOException {
    byte[] bytes = disk.read(file.path());
    var entries = new ArrayList<LogEntryProto>();
    int at =
        Arrays.equals(Arrays.copyOf(bytes, LOG_HEADER.length), LOG_HEADER) ? LOG_HEADER.length : 0;
    while (at < bytes.length && bytes[at] != 0 && file.first() + entries.size() <= file.last()) {
      var in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
      byte[] body = in.readByteArray();
      var checksum = new CRC32C();
      checksum.update(bytes, at, in.getTotalBytesRead());
      at += in.getTotalBytesRead() + Integer.BYTES;
      if (at > bytes.length
          || ByteBuffer.wrap(bytes).getInt(at - Integer.BYTES) != (int) checksum.getValue()) {
        throw new IOException(
            DurableFiles.name(file.path()) + " has an entry that fails its checksum");
      }
      entries.add(LogEntryProto.parseFrom(body));
    }
    if (!file.open() && file.first() + entries.size() <= file.last()) {
      throw new IOException(
          "%s has %d entries".formatted(DurableFiles.name(file.path()), entries.size()));
    }
    return entries;
  }

  private static long number(Matcher name, int part) {
    return Long.parseLong(name.group(part));
  }

  private static String sha256(byte[] bytes) {
    return HexFormat.of().formatHex(Digest.sha256().digest(bytes));
  }
}
