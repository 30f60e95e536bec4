package depot.server;

import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.Member;
import depot.cluster.jobs.NightlySchedule;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.tls.TlsFiles;
import depot.server.http.AllowedHosts;
import depot.server.http.Credentials;
import depot.web.Basemap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// A node's settings at start-up.
///
/// @param cluster a name; nodes ignore callers that give another
/// @param bindHost the address to listen on
/// @param config the configuration with which to found a cluster, or to expect of an existing one
/// @param repairDelay how long a node may be silent before it is replaced
/// @param zoneRepairDelay the same, if its whole zone is silent
/// @param schedule run only by a planner
/// @param maxSeconds the longest time limit that a client's question may ask for
public record NodeSettings(
    String cluster,
    Member self,
    Path directory,
    String bindHost,
    List<RpcEndpoint> seeds,
    Optional<ClusterConfig> config,
    Credentials credentials,
    AllowedHosts allowedHosts,
    Optional<TlsFiles> tls,
    Duration repairDelay,
    Duration zoneRepairDelay,
    Optional<NightlySchedule> schedule,
    int maxSeconds,
    DataPolicy policy,
    Optional<Basemap> basemap) {
  public NodeSettings {
    seeds = List.copyOf(seeds);
    if (!cluster.matches("[A-Za-z0-9._-]{1,100}")) {
      throw new IllegalArgumentException(
          "a cluster's name has letters, digits, '.', '_' and '-', unlike '%s'".formatted(cluster));
    }
    if (seeds.isEmpty() || seeds.size() > 7) {
      throw new IllegalArgumentException("give 1 to 7 seeds, not " + seeds.size());
    }
    requireUsableDirectory(directory);
  }

  /// Ratis keeps the path in a property, which it splits at commas and searches for variables.
  ///
  /// @throws IllegalArgumentException if it would therefore use another directory
  public static void requireUsableDirectory(Path directory) {
    String path = directory.toAbsolutePath().toString();
    if (path.contains(",") || path.contains("${")) {
      throw new IllegalArgumentException(
          "the path of a node's directory cannot have a comma or '${', as %s has. Choose another"
              .formatted(path));
    }
  }

  /// Whether a node's directory belongs to the cluster with this identity.
  public static boolean holdsCluster(Path directory, String identity) {
    return NodeDirectory.holdsCluster(directory, identity);
  }
}
