package depot.cluster.catalog;

import depot.cluster.rpc.JsonCodec;
import depot.raft.StateMachine;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.UnknownFormatException;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The catalog's replicated state: the [CatalogMap], and the [CatalogTable]s beside it.
public final class CatalogState implements StateMachine {
  /// Used instead of a table's name for a [MapChange].
  static final String MAP = "map";

  /// An entry of the log.
  ///
  /// @param identity the cluster's, as the sender knows it. A catalog founded anew on emptied seeds
  ///   thus refuses the old cluster's nodes, instead of showing them an empty chain of plans.
  /// @param ledger the name of a [CatalogTable], or [#MAP]
  /// @param time when the leader received it
  record Command(String identity, String ledger, byte[] body, LeaderTime time) {
    Command(String identity, String table, byte[] body) {
      this(identity, table, body, LeaderTime.NONE);
    }
  }

  /// @param refusal why the command had no effect
  /// @param epoch of the map after the command
  record Verdict(Optional<String> refusal, long epoch, byte[] reply) {}

  private final Map<String, Supplier<CatalogTable>> tableFactories;
  private final Consumer<CatalogMap> onChange;
  private final Map<String, CatalogTable> tables = new ConcurrentSkipListMap<>();

  /// By file name: the digests of what the last checkpoint wrote.
  private final Map<String, byte[]> written = new ConcurrentHashMap<>();

  private @Nullable CatalogMap map;

  /// @param onChange is called with each map once it is committed, though perhaps more than once
  public CatalogState(
      Map<String, Supplier<CatalogTable>> tableFactories, Consumer<CatalogMap> onChange) {
    this.tableFactories = tableFactories;
    this.onChange = onChange;
  }

  /// The command that founds a cluster. It has no effect if one has been founded already.
  public static byte[] founding(MapChange.Found found) {
    return JsonCodec.encode(new Command(found.identity(), MAP, JsonCodec.encode(found)));
  }

  /// A valid command, with the time at which the leader received it.
  static byte[] stamped(byte[] bytes, LeaderTime time) {
    Command command = JsonCodec.decodeStored(bytes, Command.class);
    return JsonCodec.encode(
        new Command(command.identity(), command.ledger(), command.body(), time));
  }

  /// Checks a command before it is appended, from any thread. One that passes cannot stop a replica
  /// on any member.
  ///
  /// @throws IllegalArgumentException if it cannot be parsed, or is above the cluster's level
  void validate(byte[] bytes, int clusterLevel) {
    Command command = JsonCodec.decodeStored(bytes, Command.class);
    int level =
        command.ledger().equals(MAP)
            ? JsonCodec.decodeStored(command.body(), MapChange.class).formatLevel()
            : named(tableFactories, command.ledger()).get().validate(command.body());
    if (level > clusterLevel) {
      throw new IllegalArgumentException(FormatLevels.notReached(level, clusterLevel));
    }
  }

  @Override
  public byte[] apply(byte[] bytes) {
    try {
      return verdict(Optional.empty(), apply(JsonCodec.decodeStored(bytes, Command.class)));
    } catch (UnknownFormatException unknown) {
      throw unknown;
    } catch (IllegalArgumentException refused) {
      return verdict(Optional.of(String.valueOf(refused.getMessage())), new byte[0]);
    }
  }

  private byte[] verdict(Optional<String> refusal, byte[] reply) {
    return JsonCodec.encode(new Verdict(refusal, map == null ? 0 : map.epoch(), reply));
  }

  private byte[] apply(Command command) {
    if (!command.ledger().equals(MAP)) {
      CatalogTable table = named(tables, command.ledger());
      mapOf(command.identity());
      return table.apply(command.body(), command.time());
    }
    MapChange change = JsonCodec.decodeStored(command.body(), MapChange.class);
    if (map == null && change instanceof MapChange.Found found) {
      adopt(found.firstMap());
    }
    long lastPlan = tables.values().stream().mapToLong(CatalogTable::newestPlanId).max().orElse(0);
    adopt(change.applyTo(mapOf(command.identity()), lastPlan));
    if (change instanceof MapChange.SetNodeState set && set.standing() == NodeState.LOST) {
      tables.values().forEach(CatalogTable::nodeDeclaredLost);
    }
    return new byte[0];
  }

  /// @throws IllegalArgumentException unless this is the catalog of that cluster
  private CatalogMap mapOf(String identity) {
    if (map == null || !map.identity().equals(identity)) {
      throw new IllegalArgumentException("this is not the catalog of " + identity);
    }
    return map;
  }

  private static <T> T named(Map<String, T> byTable, String table) {
    T found = byTable.get(table);
    if (found == null) {
      throw new UnknownFormatException("the catalog has no table '%s'".formatted(table));
    }
    return found;
  }

  private void adopt(CatalogMap next) {
    map = next;
    if (next.partitions() > next.config().partitions()) {
      tables.values().forEach(table -> table.partitionsAdded(next.partitions()));
    }
    tables.values().forEach(table -> table.mapChanged(next));
    onChange.accept(next);
  }

  @Override
  public VersionDigest latest() {
    return versionUpTo(Long.MAX_VALUE);
  }

  @Override
  public Optional<Long> digestAt(long version) {
    return Optional.of(versionUpTo(version))
        .filter(found -> found.version() == version)
        .map(VersionDigest::digest);
  }

  @Override
  public VersionDigest latestIn(Path checkpoint, long limit) throws IOException {
    var copy = new CatalogState(tableFactories, _ -> {});
    try {
      copy.restore(checkpoint);
    } catch (IllegalArgumentException damaged) {
      throw new IOException(checkpoint + " cannot be read", damaged);
    }
    return copy.versionUpTo(limit);
  }

  private VersionDigest versionUpTo(long limit) {
    return tables.values().stream()
        .flatMap(table -> table.versions().stream())
        .map(versions -> versions.upTo(limit))
        .findFirst()
        .orElse(VersionDigest.INITIAL);
  }

  @Override
  public void checkpoint(Path directory) throws IOException {
    if (map == null) {
      return;
    }
    write(directory.resolve(MAP), JsonCodec.encodeChecked(map.since(0)));
    for (var table : tables.entrySet()) {
      byte[] saved = table.getValue().save();
      if (saved.length > 0) {
        write(directory.resolve(table.getKey()), saved);
      }
    }
  }

  private void write(Path file, byte[] content) throws IOException {
    written.put(DurableFiles.name(file), Digest.sha256().digest(content));
    Files.write(file, content);
  }

  @Override
  public void verify(Path file) throws IOException {
    byte[] found = Digest.sha256().digest(Files.readAllBytes(file));
    if (!Arrays.equals(found, written.get(DurableFiles.name(file)))) {
      throw new IOException(file + " is not what was written");
    }
  }

  @Override
  public void restore(Path checkpoint) throws IOException {
    map = null;
    tableFactories.forEach((name, empty) -> tables.put(name, empty.get()));
    List<String> files = DurableFiles.list(checkpoint).stream().map(DurableFiles::name).toList();
    if (files.isEmpty()) {
      return;
    }
    // A table that is newer than the checkpoint has no file, and starts empty.
    for (String file : files) {
      if (!file.equals(MAP)) {
        named(tables, file).restore(Files.readAllBytes(checkpoint.resolve(file)));
      }
    }
    byte[] stored = Files.readAllBytes(checkpoint.resolve(MAP));
    JsonCodec.verifyChecksum(stored);
    adopt(CatalogMap.of(JsonCodec.decodeStored(stored, CatalogMap.Update.class)));
  }
}
