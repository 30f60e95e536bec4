package depot.raft;

import depot.store.UnknownFormatException;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;

/// The deterministic state that a group replicates.
///
/// [#restore], [#apply] and [#checkpoint] are never called at the same time. The state is always a
/// checkpoint plus the commands after it, so nothing but checkpoints needs to survive a crash. If
/// any of the three throws, the replica stops, and starts again with [#restore]; but after an
/// [UnknownFormatException] it stays stopped, and keeps its files.
public interface StateMachine {
  /// Replaces the whole state by a checkpoint's. An empty directory means the initial state.
  ///
  /// Called before the first command, and again whenever the replica starts over. The checkpoint
  /// may be older than the current state, or a peer's, whose file names may mean other contents
  /// here. The directory will be deleted: hard-link what is still needed, and never change it.
  ///
  /// Files of up to 4 MiB have just been checked against their digests. Larger ones are checked
  /// when they are copied and by the scrub, so that a start doesn't read everything: whatever is
  /// read from them needs a checksum of its own.
  ///
  /// @throws IOException if the checkpoint is unusable. All its files are then checked, and those
  ///   that are damaged are replaced by a peer's
  void restore(Path checkpoint) throws IOException;

  /// Applies a committed command and returns the submitter's reply. A command that is refused must
  /// be refused in the reply, alike on every replica, not by throwing.
  ///
  /// @throws UnknownFormatException if it cannot be parsed. Another replica may have applied it, so
  ///   it must never be skipped or refused. Whoever submits a command must parse it first
  byte[] apply(byte[] command) throws IOException;

  /// Puts the current state into an empty directory, as plain files without subdirectories.
  ///
  /// Hard-link immutable files instead of copying them. The caller checksums and syncs them, once
  /// each. A peer that already has a file of the same content doesn't fetch it.
  void checkpoint(Path directory) throws IOException;

  /// Checks a file that [#checkpoint] has just put there against a checksum that was computed from
  /// memory as it was written. The file may be much older than the checkpoint, and a digest of what
  /// the disk now returns would certify any damage since. It runs beside [#apply].
  ///
  /// @throws IOException if the file is damaged or can't be read
  void verify(Path file) throws IOException;

  /// Those of a checkpoint's files that only old versions need, and that a copy may leave out.
  default Set<String> dispensableAmong(List<String> names) {
    return Set.of();
  }

  /// Makes a whole checkpoint of a copy that lacks such files, and returns the names of the files
  /// that it has replaced for that. It may be called before [#restore].
  default Set<String> forgetAbsent(Path copy) throws IOException {
    return Set.of();
  }

  /// Checks the working files that no checkpoint holds yet, from a background thread.
  ///
  /// @param throttle must be called with the size of each read, and may block
  /// @throws IOException if one is damaged, missing or can't be read
  default void scrub(IntConsumer throttle) throws IOException {}

  /// The current version. It is called after each command, so it must be cheap.
  ///
  /// A machine that has versions must make the same ones from the same log, and know the digest of
  /// each for ever. Its replicas can then be compared however long ago they parted.
  default VersionDigest latest() throws IOException {
    return VersionDigest.INITIAL;
  }

  /// The digest of any version so far, from any thread. Empty if it cannot tell just now.
  default Optional<Long> digestAt(long version) throws IOException {
    return Optional.empty();
  }

  /// The latest version in a checkpoint that is not above a limit. It changes nothing, and may be
  /// called before [#restore].
  default VersionDigest latestIn(Path checkpoint, long limit) throws IOException {
    return VersionDigest.INITIAL;
  }
}
