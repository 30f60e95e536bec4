package depot.cli.plans;

import depot.cli.common.Wording;
import depot.client.format.BadInputException;
import depot.client.format.DropCsv;
import depot.geometry.Points;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/// The files that are part of a question, and so are read whole.
final class Inputs {
  private static final int MOST_BYTES = 512 << 20;

  private Inputs() {}

  static byte[] bytes(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MOST_BYTES);
      if (in.read() >= 0) {
        throw new BadInputException(file.toString(), "it is over 512 MiB");
      }
      return bytes;
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  /// Sites in the same CSV as drops.
  static Points sites(Path file, int most) {
    Points sites = DropCsv.read(file.toString(), bytes(file));
    if (sites.isEmpty() || sites.size() > most) {
      throw new BadInputException(
          file.toString(),
          "it has %s, but must have from 1 to %s"
              .formatted(Wording.count(sites.size(), "site"), most));
    }
    return sites;
  }
}
