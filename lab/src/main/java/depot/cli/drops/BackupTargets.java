package depot.cli.drops;

import depot.lab.fuzz.Scratch;
import depot.lab.fuzz.Target;
import depot.lab.fuzz.Wholeness;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/// Fuzzing of the description of a backup.
public final class BackupTargets {
  private static final Backup SEED =
      new Backup("geo", List.of(new Backup.Part(0, 2, 40, "00", "00", "00")));

  private BackupTargets() {}

  public static List<Target> all() {
    return List.of(
        new Target(
            "backup",
            IllegalArgumentException.class,
            BackupTargets::read,
            () -> List.of(JsonMapper.shared().writeValueAsBytes(SEED))));
  }

  private static void read(byte[] json) throws IOException, ReflectiveOperationException {
    try (var scratch = Scratch.open()) {
      scratch.write("backup.json", json);
      Wholeness.require(Backup.read(scratch.root()));
    }
  }
}
