package depot.lab.faults.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.lab.faults.rig.FileTrace.Operation;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// If states were missing from the enumeration, the power-loss test would pass without checking
/// them.
class CrashStatesTest {
  private static final long ROOT = 1;
  private static final long OLD = 2;
  private static final long DRAFT = 3;

  private final CrashStates states = new CrashStates(Path.of("/disk"), ROOT, Path.of("state"));
  private long position;

  @Test
  void aRenameWithoutASyncCanLeaveAnEmptyFile() {
    saveOldStateAndWriteDraft();
    trace('R', DRAFT, 0, "/disk/draft\n/disk/state");
    assertThat(contents()).containsExactlyInAnyOrder("old", "", "new");
  }

  @Test
  void aRenameAfterASyncLeavesTheOldOrTheNewUntilItsDirectoryIsSynced() {
    saveOldStateAndWriteDraft();
    trace('S', DRAFT, position, "");
    trace('R', DRAFT, 0, "/disk/draft\n/disk/state");
    assertThat(contents()).containsExactlyInAnyOrder("old", "new");
    trace('S', ROOT, position, "");
    assertThat(contents()).containsExactly("new");
  }

  @Test
  void syncingAFileDoesNotSaveItsName() {
    trace('C', OLD, 0, "/disk/state");
    trace('W', OLD, 0, "old");
    trace('S', OLD, position, "");
    assertThat(contents()).containsExactlyInAnyOrder("absent", "old");
  }

  @Test
  void aWriteDuringASyncMayBeLostOrTorn() {
    saveOldStateAndWriteDraft();
    long began = position;
    trace('W', OLD, 0, "x".repeat(513));
    trace('S', OLD, began, "");
    assertThat(contents())
        .containsExactlyInAnyOrder(
            "old", "x".repeat(513), "x".repeat(512), "old" + "\0".repeat(509) + "x");
  }

  private void saveOldStateAndWriteDraft() {
    trace('C', OLD, 0, "/disk/state");
    trace('W', OLD, 0, "old");
    trace('S', OLD, position, "");
    trace('S', ROOT, position, "");
    trace('C', DRAFT, 0, "/disk/draft");
    trace('W', DRAFT, 0, "new");
  }

  private void trace(char kind, long inode, long offset, String bytes) {
    states.advance(new Operation(position++, kind, inode, offset, bytes.getBytes(UTF_8)));
  }

  private Set<String> contents() {
    var found = new HashSet<String>();
    states.forEach(state -> {
      var file = state.entries().get(Path.of("state"));
      found.add(file == null ? "absent" : UTF_8.decode(file.orElseThrow()).toString());
    });
    return found;
  }
}
