package depot.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcEndpoint;
import depot.raft.storage.ReplicasOnDisk;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The directory of a node's state: used by one process at a time, and always by the same node of
/// the same cluster. Until it is [claimed][#claim], nothing in it is changed.
///
/// ```
/// identity     the cluster's name and identity, the node's name and its seeds
/// map          the cached map of the cluster
/// groups/      the replicas, and the latest starts of their peers
/// partitions/  the partitions' working files
/// plans/       the archive's bodies
/// roads/       blocks of road maps: all of them, or the stops near this node's drops
/// summaries/   nets, hulls and bitmaps of the large replicas, which can be made again
/// foreign/N/   what was found here and belongs to another cluster; never read, and deleted
///              only by a purge that asks for it
/// ```
final class NodeDirectory implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(NodeDirectory.class);
  static final String FOREIGN = "foreign";
  private static final String IDENTITY = "identity";
  private static final String MAP = "map";
  static final String GROUPS = "groups";
  static final String SUMMARIES = "summaries";
  static final String ROADS = "roads";

  /// The identity is last, so that a crash while these are set aside leaves the rest foreign.
  private static final List<String> STATE =
      List.of(GROUPS, "partitions", "plans", SUMMARIES, ROADS, MAP, IDENTITY);

  /// @param seeds their addresses at the last start, in order. Earlier versions recorded none
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  record Owner(String clusterName, UUID cluster, String node, Optional<List<String>> seeds) {}

  private final Path directory;
  private final String clusterName;
  private final String node;
  private final FileChannel lock;
  private final Optional<Owner> recorded;
  private final Optional<CatalogMap> map;

  /// For each part of the disk, the identities of the clusters that it was found to belong to.
  private final Map<Path, Set<UUID>> parts = new TreeMap<>();

  /// @throws IllegalArgumentException if the directory is in use, is another node's, or was written
  ///   by a version whose formats this one cannot read
  NodeDirectory(Path directory, String clusterName, String node) throws IOException {
    this.directory = directory;
    this.clusterName = clusterName;
    this.node = node;
    if (Files.exists(directory.resolve("owner"))) {
      throw new IllegalArgumentException(
          ("%s was written by a version of depot from before format level 1, and is left untouched."
                  + " Use that version to run 'depot backup', and restore into a new cluster")
              .formatted(directory));
    }
    // Every build that wrote other entries within level 1 also left fields out of its map.
    if (MapCache.isOfAnotherFormat(mapFile())) {
      throw new IllegalArgumentException(
          ("%s was written by a version of depot whose formats this one cannot read, such as a"
                  + " development build from before 5ba89f93, and is left untouched. Use that version"
                  + " to run 'depot backup', and restore into a new cluster")
              .formatted(directory));
    }
    if (!Files.isDirectory(directory)) {
      DurableFiles.createDirectories(directory);
      // The logs and segments hold every drop, which tokens would otherwise guard in vain.
      if (Files.getFileStore(directory).supportsFileAttributeView("posix")) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      }
    }
    lock =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IllegalArgumentException("another process is using " + directory);
      }
      recorded = readOwner(directory);
      recorded.ifPresent(this::requireSameNames);
      map = MapCache.read(mapFile());
      parts.putAll(ReplicasOnDisk.clusters(groups()));
      mapsCluster().ifPresent(cluster -> parts.put(mapFile(), Set.of(cluster)));
      recorded.ifPresent(owner -> parts.put(directory.resolve(IDENTITY), Set.of(owner.cluster())));
    } catch (IOException | IllegalArgumentException e) {
      lock.close();
      throw e;
    }
  }

  /// A damaged identity file must not stop the node: the map and the replicas carry the identity
  /// too.
  private static Optional<Owner> readOwner(Path directory) {
    Path file = directory.resolve(IDENTITY);
    try {
      return Optional.of(JsonCodec.decode(Files.readAllBytes(file), Owner.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      log.warn("{} is damaged, and will be written again: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /// Whether the identity or the map in a directory is of that cluster. It takes no lock.
  static boolean holdsCluster(Path directory, String cluster) {
    return Stream.concat(
            readOwner(directory).map(owner -> owner.cluster().toString()).stream(),
            MapCache.read(directory.resolve(MAP)).map(CatalogMap::identity).stream())
        .anyMatch(cluster::equals);
  }

  /// Other names are more likely a mistake in the command than a foreign disk, so the node stops.
  private void requireSameNames(Owner owner) {
    if (!owner.clusterName().equals(clusterName) || !owner.node().equals(node)) {
      throw new IllegalArgumentException(
          ("%s belongs to node %s of cluster %s, not to %s of %s, and is left untouched. Correct"
                  + " --dir, --id or --cluster, or move the directory away")
              .formatted(directory, owner.node(), owner.clusterName(), node, clusterName));
    }
  }

  Path mapFile() {
    return directory.resolve(MAP);
  }

  Path groups() {
    return directory.resolve(GROUPS);
  }

  /// The cluster to which most of the disk belongs. The identity file, the map and each replica
  /// count once.
  Optional<UUID> storedCluster() {
    return parts.values().stream()
        .flatMap(Set::stream)
        .collect(Collectors.groupingBy(id -> id, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /// The map of the [#storedCluster] that was found on the disk.
  Optional<CatalogMap> storedMap() {
    return map.filter(_ -> mapsCluster().equals(storedCluster()));
  }

  private Optional<UUID> mapsCluster() {
    return map.map(it -> UUID.fromString(it.identity()));
  }

  /// Whether the last start is known to have had other seeds.
  boolean hadOtherSeeds(List<RpcEndpoint> seeds) {
    return recorded.flatMap(Owner::seeds).filter(it -> !it.equals(addresses(seeds))).isPresent();
  }

  private static List<String> addresses(List<RpcEndpoint> seeds) {
    return seeds.stream().map(RpcEndpoint::address).sorted().toList();
  }

  /// Claims the directory for a node of that cluster, and sets aside whatever belongs to another
  /// cluster.
  void claim(UUID cluster, List<RpcEndpoint> seeds) throws IOException {
    Optional<UUID> stored = storedCluster();
    if (stored.filter(other -> !other.equals(cluster)).isPresent()) {
      Path aside = setAside(STATE.stream().map(directory::resolve).filter(Files::exists).toList());
      log.warn(
          "{} is a foreign disk: it is from cluster {}, and the cluster here is {}. Its files are"
              + " set aside, unchanged, in {}; delete them if they are not needed. This node joins"
              + " as an empty one",
          directory,
          stored.get(),
          cluster,
          aside);
    } else {
      setAsideForeignParts(cluster);
    }
    var owner = new Owner(clusterName, cluster, node, Optional.of(addresses(seeds)));
    try {
      if (!recorded.equals(Optional.of(owner))) {
        DurableFiles.replace(directory.resolve(IDENTITY), JsonCodec.encodeChecked(owner));
      }
      DurableFiles.sync(directory);
    } catch (IOException e) {
      if (!stored.equals(Optional.of(cluster))) {
        throw new IOException(
            "%s cannot be written: %s".formatted(directory.resolve(IDENTITY), e.getMessage()), e);
      }
      // The map and the replicas carry the identity too.
      log.warn(
          "{} cannot be written; the next start tries again: {}",
          directory.resolve(IDENTITY),
          e.toString());
    }
  }

  private void setAsideForeignParts(UUID cluster) throws IOException {
    List<Path> foreign =
        parts.keySet().stream()
            .filter(part -> !Set.of(cluster).containsAll(parts.get(part)))
            .toList();
    if (!foreign.isEmpty()) {
      Path aside = setAside(foreign);
      log.warn(
          "{} are foreign: they are not from cluster {}, or not from the group that they are named"
              + " for. They are set aside, unchanged, in {}, and will be replaced",
          foreign,
          cluster,
          aside);
    }
  }

  /// Renames files and directories, in order, into a new directory, and returns that.
  private Path setAside(List<Path> paths) throws IOException {
    Path aside;
    int serial = 0;
    do {
      aside = directory.resolve(FOREIGN).resolve(Integer.toString(++serial));
    } while (Files.exists(aside));
    for (Path path : paths) {
      Path target = aside.resolve(directory.relativize(path));
      DurableFiles.createDirectories(target.resolveSibling(""));
      Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(target.resolveSibling(""));
      DurableFiles.sync(path.resolveSibling(""));
    }
    return aside;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
