package depot.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/// Lets a copy of a checkpoint leave out the runs that only pinned versions need. A store that
/// opens it treats those versions as merged away.
public final class LiveRuns {
  private static final Pattern RUN = Pattern.compile("(\\d{1,18})-(\\d{1,18})\\.[a-z]+");

  private LiveRuns() {}

  /// Those of a checkpoint's files that are runs, and have been merged into others. See [RunSet].
  public static Set<String> mergedAmong(List<String> files) {
    var runs = new TreeMap<VersionRange, String>();
    for (String file : files) {
      Matcher name = RUN.matcher(file);
      if (name.matches()) {
        runs.put(
            new VersionRange(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))), file);
      }
    }
    return runs.entrySet().stream()
        .filter(run -> runs.keySet().stream().anyMatch(other -> encloses(other, run.getKey())))
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  private static boolean encloses(VersionRange outer, VersionRange inner) {
    return outer.from() <= inner.from() && inner.to() <= outer.to() && !outer.equals(inner);
  }

  /// Replaces a copy's manifest by one without the merged runs that are absent. Returns its name.
  public static String forgetAbsent(Path copy) throws IOException {
    Path file = copy.resolve(StoreManifest.FILE_NAME);
    StoreManifest manifest = StoreManifest.decode(Files.readAllBytes(file));
    Set<String> merged = mergedAmong(manifest.runs());
    List<String> kept =
        manifest.runs().stream()
            .filter(run -> !merged.contains(run) || Files.exists(copy.resolve(run)))
            .toList();
    // It is a link to the file that was copied.
    Files.delete(file);
    Files.write(file, manifest.withRuns(kept).encode());
    return StoreManifest.FILE_NAME;
  }
}
