package depot.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.store.DurableFiles;
import depot.store.UncachedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One file of Ratis's log: `log_FIRST-LAST`, or `log_inprogress_FIRST` while it grows. Ratis
/// starts a new file for each term. We read and write the format ourselves because a replica's log
/// must be measured, served to peers and extended while Ratis is not running it.
///
/// ```
/// "RaftLog1" | (varint length | LogEntryProto | CRC32C of those two)* | zeros
/// ```
///
/// @param last the last index that its name allows
public record LogFile(Path path, long first, long last) {
  private static final Logger LOG = LoggerFactory.getLogger(LogFile.class);
  private static final long OPEN_END = Long.MAX_VALUE;
  private static final byte[] HEADER = "RaftLog1".getBytes(UTF_8);
  private static final int SECTOR_BYTES = 512;
  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");

  /// The entries up to the first that is bad.
  ///
  /// @param corrupt whether a bad one was written in full. A write torn by a crash instead has a
  ///   hole of zeros or lacks its end, and was never acknowledged
  public record Content(List<LogEntryProto> entries, boolean corrupt) {}

  /// In order of first index, and a closed file before an open one of the same.
  public static List<LogFile> all(Path directory) throws IOException {
    var found = new ArrayList<LogFile>();
    for (Path path : DurableFiles.list(directory)) {
      Matcher name = NAME.matcher(DurableFiles.name(path));
      if (name.matches()) {
        boolean open = name.group(1) != null;
        long last = open ? OPEN_END : Long.parseLong(name.group(3));
        found.add(new LogFile(path, Long.parseLong(name.group(open ? 1 : 2)), last));
      }
    }
    found.sort(Comparator.comparingLong(LogFile::first).thenComparing(LogFile::open));
    return found;
  }

  /// Writes consecutive entries of one term as a closed file. The caller syncs the directory.
  public static LogFile write(Path directory, List<LogEntryProto> entries) throws IOException {
    var buffer = ByteBuffer.allocate(Math.toIntExact(bytesFor(entries))).put(HEADER);
    for (LogEntryProto entry : entries) {
      int start = buffer.position();
      int length = framedBytes(entry);
      CodedOutputStream.newInstance(buffer.array(), start, length).writeMessageNoTag(entry);
      buffer.position(start + length).putInt(checksum(buffer.array(), start, length));
    }
    LogFile file = closed(directory, entries.getFirst().getIndex(), entries.getLast().getIndex());
    DurableFiles.replace(file.path, buffer.array());
    return file;
  }

  static LogFile closed(Path directory, long first, long last) {
    return new LogFile(directory.resolve("log_" + first + "-" + last), first, last);
  }

  public boolean open() {
    return last == OPEN_END;
  }

  /// The length of a file that holds just these entries.
  static long bytesFor(List<LogEntryProto> entries) {
    return HEADER.length + entries.stream().mapToLong(e -> framedBytes(e) + Integer.BYTES).sum();
  }

  /// The file's name decides where it ends. When a leader replaces a tail, Ratis truncates the file
  /// and renames it but never syncs it again, so after a power loss the replaced entries may be
  /// back. A closed file with fewer entries than its name says is corrupt, as is one that can't be
  /// read, or is another group's.
  public Content read() {
    try {
      Content all = parse(UncachedFile.readAllBytes(path), first);
      if (isForeign(all.entries())) {
        LOG.debug("{} is of another cluster or group", path);
        return new Content(List.of(), true);
      }
      return all.entries().size() <= last - first
          ? new Content(all.entries(), all.corrupt() || !open())
          : new Content(all.entries().subList(0, (int) Math.max(0, last - first + 1)), false);
    } catch (IOException unreadable) {
      LOG.debug("{} can't be read", path, unreadable);
      return new Content(List.of(), true);
    }
  }

  private boolean isForeign(List<LogEntryProto> entries) {
    return ReplicaDirectory.groupOf(path)
        .filter(group -> entries.stream().anyMatch(entry -> GroupStamp.isForeign(entry, group)))
        .isPresent();
  }

  static Content parse(byte[] bytes, long first) {
    var entries = new ArrayList<LogEntryProto>();
    if (!Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER)) {
      return new Content(entries, !zeros(bytes, HEADER.length, bytes.length));
    }
    int at = HEADER.length;
    try {
      while (at < bytes.length && bytes[at] != 0) {
        var in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
        long end = Integer.toUnsignedLong(in.readRawVarint32()) + at + in.getTotalBytesRead();
        if (end + Integer.BYTES > bytes.length) {
          return new Content(entries, false);
        }
        if (ByteBuffer.wrap(bytes).getInt((int) end) != checksum(bytes, at, (int) end - at)) {
          return new Content(entries, !torn(bytes, at, (int) end + Integer.BYTES - 1));
        }
        int body = at + in.getTotalBytesRead();
        LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, body, (int) end - body);
        if (entry.getIndex() != first + entries.size() || !isWellFormed(entry, end - at)) {
          return new Content(entries, true);
        }
        entries.add(entry);
        at = (int) end + Integer.BYTES;
      }
    } catch (IOException unparsable) {
      return new Content(entries, !torn(bytes, at, at + Integer.BYTES));
    }
    return new Content(entries, !torn(bytes, at, at));
  }

  /// A file is cut at the length that its entries take when written, so they must have taken that.
  private static boolean isWellFormed(LogEntryProto entry, long storedBytes) {
    try {
      GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry());
      return framedBytes(entry) == storedBytes;
    } catch (IllegalArgumentException | IllegalStateException noPeer) {
      return false;
    }
  }

  private static int framedBytes(LogEntryProto entry) {
    return CodedOutputStream.computeMessageSizeNoTag(entry);
  }

  private static int checksum(byte[] bytes, int start, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }

  /// Whether the bytes from `first` to `last` were cut short, or have a sector that was never
  /// written.
  private static boolean torn(byte[] bytes, int first, int last) {
    for (int at = first; at <= last; at += SECTOR_BYTES - at % SECTOR_BYTES) {
      if (zeros(bytes, at, at + SECTOR_BYTES - at % SECTOR_BYTES)) {
        return true;
      }
    }
    return zeros(bytes, last, bytes.length);
  }

  private static boolean zeros(byte[] bytes, int start, int end) {
    for (int at = start; at < Math.min(end, bytes.length); at++) {
      if (bytes[at] != 0) {
        return false;
      }
    }
    return true;
  }
}
