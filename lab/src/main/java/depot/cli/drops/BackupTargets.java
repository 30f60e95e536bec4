package depot.cli.drops;

import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.NullnessCheck;
import depot.lab.fuzz.ScratchDirectory;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of the description of a backup.
public final class BackupTargets {
  private static final BackupManifest SEED =
      new BackupManifest("geo", List.of(new BackupManifest.Part(0, 2, 40, "00", "00", "00")));

  private BackupTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "backup",
            IllegalArgumentException.class,
            BackupTargets::read,
            () -> List.of(JsonMapper.shared().writeValueAsBytes(SEED))));
  }

  private static void read(byte[] json) throws IOException, ReflectiveOperationException {
    try (var scratch = ScratchDirectory.open()) {
      scratch.write("backup.json", json);
      NullnessCheck.require(BackupManifest.read(scratch.root()));
    }
  }
}
