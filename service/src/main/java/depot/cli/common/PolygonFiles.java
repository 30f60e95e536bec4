package depot.cli.common;

import depot.files.PolygonReader;
import depot.files.PolygonValidator;
import depot.files.ReferenceSystemCheck;
import depot.formats.BadInputException;
import depot.formats.JsonValue;
import depot.geometry.Polygon;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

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
    return files.stream()
        .flatMap(file -> read(file.toString(), bytes(file), reader).stream())
        .toList();
  }

  /// The polygons of each feature, under the value of a property. A file of one area needs none.
  public SequencedMap<String, List<Polygon>> readNamed(
      Path file, PolygonReader reader, Optional<String> property) {
    byte[] json = bytes(file);
    // Its faults are then named by their place in the whole file.
    List<Polygon> all = read(file.toString(), json, reader);
    var named = new LinkedHashMap<String, List<Polygon>>();
    var document = (ObjectNode) JsonValue.parse(json).node();
    List<JsonNode> features = List.copyOf(document.path("features").values());
    if (features.size() <= 1) {
      JsonNode only = features.isEmpty() ? document : features.getFirst();
      named.put(nameOf(only, property).orElse(String.valueOf(file.getFileName())), all);
      return named;
    }
    for (JsonNode feature : features) {
      if (!feature.path("geometry").isNull()) {
        String name = nameOf(feature, property).orElseThrow(() -> unnamed(file, feature, property));
        document.putArray("features").add(feature);
        byte[] alone = JsonMapper.shared().writeValueAsBytes(document);
        named
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .addAll(read(file + ", " + BadInputException.quote(name), alone, reader));
      }
    }
    return named;
  }

  private static Optional<String> nameOf(JsonNode feature, Optional<String> property) {
    return feature.path("properties").properties().stream()
        .filter(it -> it.getKey().equalsIgnoreCase(property.orElse("name")))
        .map(Map.Entry::getValue)
        .filter(value -> value.isString() || value.isNumber())
        .map(JsonNode::asString)
        .findFirst();
  }

  private static BadInputException unnamed(Path file, JsonNode feature, Optional<String> property) {
    return new BadInputException(
        file.toString(),
        "a feature has no property %s, but only %s; give the one that names the districts with --district-name"
            .formatted(
                BadInputException.quote(property.orElse("name")),
                BadInputException.quote(
                    String.join(", ", feature.path("properties").propertyNames()))));
  }

  private List<Polygon> read(String source, byte[] json, PolygonReader reader) {
    var validator = new PolygonValidator();
    var polygons = new ArrayList<Polygon>();
    reader.read(
        source,
        json,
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
      throw new BadInputException(source, "its polygons enclose no area");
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
