package depot.osm;

import com.graphhopper.reader.ReaderElement;
import com.graphhopper.reader.ReaderNode;
import com.graphhopper.reader.ReaderWay;
import com.graphhopper.routing.ev.EdgeIntAccess;
import com.graphhopper.routing.ev.EncodedValueLookup;
import com.graphhopper.routing.util.parsers.CarAccessParser;
import com.graphhopper.util.PMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// GraphHopper's rules of access for cars, with the tags that they overlook. As OpenStreetMap's
/// wiki has it, the tag for the narrowest class of vehicle decides, in each direction by itself.
final class VanAccessParser extends CarAccessParser {
  /// The classes that a van is in, narrowest first.
  private static final List<String> CLASSES =
      List.of("motorcar", "motor_vehicle", "vehicle", "access");

  /// Gates and doors open too. Any other barrier stops a van unless its tags allow one.
  private static final Set<String> OPEN_BARRIERS =
      Set.of(
          "",
          "no",
          "entrance",
          "arch",
          "coupure",
          "sally_port",
          "kerb",
          "cattle_grid",
          "spikes",
          "height_restrictor",
          "toll_booth",
          "border_control",
          "checkpoint",
          "sliding_beam");

  VanAccessParser(EncodedValueLookup lookup, PMap properties) {
    super(lookup, properties);
    restrictedValues.remove("delivery");
    allowedValues.add("delivery");
    // As a value of access, another class means that class alone.
    restrictedValues.addAll(
        List.of(
            "psv",
            "bus",
            "taxi",
            "minibus",
            "share_taxi",
            "tourist_bus",
            "coach",
            "hgv",
            "motorcycle",
            "moped",
            "mofa",
            "atv",
            "golf_cart",
            "snowmobile",
            "horse",
            "foot",
            "bicycle"));
  }

  @Override
  public void handleWayTags(int edge, EdgeIntAccess flags, ReaderWay way) {
    accessEnc.setBool(false, edge, flags, isOpen(way, false));
    accessEnc.setBool(true, edge, flags, isOpen(way, true));
    if (way.hasTag("gh:barrier_edge")) {
      List<Map<String, Object>> nodes = way.getTag("node_tags", List.of());
      handleBarrierEdge(edge, flags, nodes.getFirst());
    }
  }

  @Override
  public boolean isBarrier(ReaderNode mapped) {
    var node = new ReaderNode(0, 0, 0, new HashMap<>(mapped.getTags()));
    CLASSES.stream()
        .filter(vehicles -> closesAtTimes(mapped, vehicles, ""))
        .forEach(vehicles -> node.setTag(vehicles, "no"));
    boolean opens =
        Stream.of(node.getTag("barrier", "").split("; *", -1))
            .allMatch(
                kind -> OPEN_BARRIERS.contains(kind) || kind.matches("(?!wicket).*(gate|door)"));
    // Access is a matter of law, and opens no lock.
    return super.isBarrier(node)
        || node.hasTag("locked", "yes")
        || ConditionalTags.valuesAtTimes(node, "locked").contains("yes")
        || Stream.of(node.getFirstValue(restrictionKeys).split("; *", -1))
            .allMatch(restrictedValues::contains)
        || (!opens && !allowedValues.contains(node.getFirstValue(restrictionKeys)));
  }

  private boolean isOpen(ReaderWay way, boolean backwards) {
    String direction = backwards ? ":backward" : ":forward";
    var oneSide = new ReaderWay(way.getId());
    oneSide.setTags(way.getTags());
    for (String vehicles : CLASSES) {
      // A van cannot count on a road that is open only at some times.
      oneSide.removeTag(vehicles + ":conditional");
      if (way.hasTag(vehicles, "unknown")) {
        oneSide.removeTag(vehicles);
      }
      if (way.hasTag(vehicles + direction)) {
        oneSide.setTag(vehicles, way.getTag(vehicles + direction));
      } else if (closesAtTimes(way, vehicles, "")) {
        oneSide.setTag(vehicles, "no");
      }
      if (closesAtTimes(way, vehicles, direction)) {
        oneSide.setTag(vehicles, "no");
      }
    }
    return !way.hasTag("smoothness", "impassable")
        && !getAccess(oneSide).canSkip()
        && !isAgainstOneWay(way, direction, backwards);
  }

  /// Whether a class is shut out at times, unless a later rule or a narrower class lets a van in.
  private boolean closesAtTimes(ReaderElement element, String vehicles, String direction) {
    List<ConditionalTags.Rule> own = ConditionalTags.rules(element, vehicles + direction);
    for (int at = 0; at < own.size(); at++) {
      ConditionalTags.Rule rule = own.get(at);
      if (rule.recurs()
          && shutsOut(rule)
          && Stream.concat(
                  own.stream().skip(at + 1L),
                  CLASSES.subList(0, CLASSES.indexOf(vehicles)).stream()
                      .flatMap(it -> ConditionalTags.rules(element, it + direction).stream()))
              .noneMatch(exception -> !shutsOut(exception) && exception.covers(rule))) {
        return true;
      }
    }
    return false;
  }

  private boolean shutsOut(ConditionalTags.Rule rule) {
    return Stream.of(rule.value().split("; *", -1)).allMatch(restrictedValues::contains);
  }

  private boolean isAgainstOneWay(ReaderWay way, String direction, boolean backwards) {
    for (String vehicles : CLASSES) {
      boolean isForAll = vehicles.equals("access");
      if (!isForAll && way.hasTag(vehicles + direction, allowedValues)) {
        return false;
      }
      String key = isForAll ? "oneway" : "oneway:" + vehicles;
      if (ConditionalTags.valuesAtTimes(way, key).contains(backwards ? "yes" : "-1")) {
        return true;
      }
      switch (way.getTag(key, "")) {
        case "yes", "true", "1" -> {
          return backwards;
        }
        case "-1", "reverse" -> {
          return !backwards;
        }
        case "no", "false", "0", "alternating" -> {
          return false;
        }
        // It keeps one direction for hours, so a van can count on neither.
        case "reversible" -> {
          return true;
        }
        default -> {}
      }
    }
    return backwards
        && (way.hasTag("highway", "motorway") || way.hasTag("junction", "roundabout", "circular"));
  }
}
