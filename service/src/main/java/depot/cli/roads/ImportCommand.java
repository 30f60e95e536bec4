package depot.cli.roads;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.RoadMaps;
import depot.cli.common.ExitCode;
import depot.cli.common.InputPaths;
import depot.cli.common.OutputFormat;
import depot.cli.common.Terminal;
import depot.files.RoadTables;
import depot.formats.DistanceLiteral;
import depot.formats.DraftFile;
import depot.geometry.RoadGraph;
import depot.geometry.Space;
import depot.osm.OsmRoads;
import depot.plan.RoadMap;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot roads import`.
@Command(
    name = "import",
    description = "Makes a road map of an OpenStreetMap extract, or of your own vertices and arcs.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
final class ImportCommand implements Callable<Integer> {
  /// Smaller parts of an extract are mostly car parks and streets that its edge has cut off. Each
  /// would need a depot of its own.
  private static final int MIN_OSM_COMPONENT = 1_000;

  @Spec private CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "FILE.osm.pbf", description = "The extract.")
  private @Nullable Path extract;

  @Option(
      names = "--vertices",
      paramLabel = "FILE",
      description = "In place of an extract: CSV with the columns id,lat,lon and perhaps stop.")
  private @Nullable Path vertices;

  @Option(
      names = "--arcs",
      paramLabel = "FILE",
      description =
          "CSV with the columns from,to,seconds. A two-way road takes two rows, or false in a column oneway.")
  private @Nullable Path arcs;

  // Gains a way in for a table whose roads are mostly one-way; there is nothing to measure. Off,
  // because a table with one row for each two-way road would give wrong times. Turn it on if each
  // row is one direction. See journal/bugs/files-that-meant-two-things.md.
  @Option(
      names = "--one-way",
      description = "Each row of --arcs is one direction, even if few have a row for the way back.")
  private boolean oneWay;

  @Option(
      names = "--max-leg",
      paramLabel = "LENGTH",
      description = "A drop farther from every road is off the map (default: ${DEFAULT-VALUE}).")
  private String maxLeg = "5km";

  @Option(
      names = "--min-component",
      paramLabel = "N",
      description =
          "Leave out groups of fewer vertices that cannot be both reached and left (default: 1000 for an extract, and otherwise 1).")
  private @Nullable Integer minComponent;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The map to write, NAME.roads.")
  private Path out;

  @Override
  public Integer call() throws IOException {
    if ((vertices == null) != (arcs == null) || (extract == null) == (vertices == null)) {
      throw new IllegalArgumentException("give either FILE.osm.pbf, or both --vertices and --arcs");
    }
    if (oneWay && arcs == null) {
      throw new IllegalArgumentException("--one-way is for --arcs; an extract has its own tags");
    }
    int least = Objects.requireNonNullElse(minComponent, extract == null ? 1 : MIN_OSM_COMPONENT);
    RoadMaps.Builder builder =
        new RoadMaps.Builder()
            .maxLeg(DistanceLiteral.parse("--max-leg", maxLeg).in(Space.GEO))
            .minComponent(least);
    try (Terminal terminal = Terminal.of(spec);
        DraftFile draft = InputPaths.draftOfOutput(spec, out)) {
      var _ = OutputFormat.of("--out", out, OutputFormat.ROAD_MAP);
      RoadMap map;
      try (OutputStream file = draft.open()) {
        read(builder, terminal);
        map = builder.build(share -> terminal.progress("Indexing %.0f%%".formatted(100 * share)));
        RoadMaps.write(map, file);
      }
      Files.move(draft.synced(), out, ATOMIC_MOVE);
      RoadGraph graph = map.graph();
      terminal.result(
          "%,d vertices, of which %,d are stops, and %,d arcs"
              .formatted(
                  graph.vertices(), graph.stops().cardinality(), graph.arcs().heads().length));
      if (builder.vertices() > graph.vertices()) {
        terminal.result(
            "LEFT OUT: %,d vertices, in groups of under %,d that cannot be both reached and left. Drops there snap to the nearest road that is kept; see --min-component"
                .formatted(builder.vertices() - graph.vertices(), least));
      }
      int[] cutOff = graph.cutOffStops();
      if (cutOff.length > 0) {
        terminal.result(
            "CUT OFF: %,d of those are far from every road that is kept, such as [%s, %s]. Drops by them are off the map instead"
                .formatted(
                    cutOff.length / 2,
                    cutOff[0] / RoadGraph.UNITS_PER_DEGREE,
                    cutOff[1] / RoadGraph.UNITS_PER_DEGREE));
      }
      if (!map.credit().isEmpty()) {
        terminal.result("Roads " + map.credit());
      }
      terminal.result("Map %s is in %s".formatted(map.hash(), out));
      return ExitCode.DONE;
    }
  }

  private void read(RoadMaps.Builder builder, Terminal terminal) throws IOException {
    if (vertices != null && arcs != null) {
      RoadTables.read(vertices, arcs, oneWay, builder, terminal.meter("Reading", 0, "rows"));
    } else if (extract != null) {
      // GraphHopper says nothing of how far it is.
      String work =
          "Reading %,d MB of OpenStreetMap".formatted(Math.ceilDiv(Files.size(extract), 1_000_000));
      var seconds = new AtomicInteger();
      Duration second = Duration.ofSeconds(1);
      try (var _ =
          PeriodicTask.withFixedDelay(
              Threads.virtual("progress"),
              second,
              second,
              () -> terminal.progress("%s: %s s".formatted(work, seconds.incrementAndGet())))) {
        OsmRoads.read(extract, builder);
      }
    }
  }
}
