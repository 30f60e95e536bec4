package depot.cli.common;

import depot.files.PolygonReader;
import depot.files.PolygonValidator;
import depot.files.ReferenceSystemCheck;
import depot.formats.BadInputException;
import depot.geometry.Polygon;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/// Reads GeoJSON files of polygons, and has the option that repairs them.
public final class PolygonFiles {
  private static final int MAX_BYTES = 512 << 20;

  // Gains the use of polygons that would be refused; there is no figure for that. Off, because the
  // area of a ring that crosses itself is a guess. Turn it on when you cannot mend the file, and
  // check how many drops the result covers. See journal/decisions/reading-other-formats.md.
  @Option(
      names = "--repair-polygons",
      description = "Repair polygons that are not valid, such as those that cross themselves.")
  private boolean repair;

  public List<Polygon> read(List<Path> files, TargetSpace.Lookup space) {
    return read(files, new PolygonReader(new TargetSpace(space), new ReferenceSystemCheck()));
  }

  public List<Polygon> read(List<Path> files, PolygonReader reader) {
    return files.stream().flatMap(file -> read(file, reader).stream()).toList();
  }

  private List<Polygon> read(Path file, PolygonReader reader) {

    var validator = new PolygonValidator();
    var polygons = new ArrayList<Polygon>();
    reader.read(
        file.toString(),
        bytes(file),
        polygon -> {
          if (repair) {
            polygons.addAll(validator.repair(polygon));
          } else {
            validator.requireValid(polygon, "; see --repair-polygons");
            polygons.add(polygon);
          }
        });
    // No polygons would mean no limit on the area.
    if (polygons.isEmpty()) {
      throw new BadInputException(file.toString(), "its polygons enclose no area");
    }
    return polygons;
  }

  private static byte[] bytes(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES);
      if (in.read() >= 0) {
        throw new BadInputException(file.toString(), "it is over 512 MiB");
      }
      return bytes;
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }
}
