package depot.cluster.catalog;

import depot.cluster.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The catalog's replicated state: the [Atlas], and the [Ledger]s beside it.
public final class CatalogState implements StateMachine {
  /// In place of a ledger's name, for a [Change].
  static final String MAP = "map";

  /// An entry of the log.
  ///
  /// @param identity the cluster's, as the sender knows it. A catalog founded anew on emptied seeds
  ///   thus refuses the old cluster's nodes, instead of showing them an empty chain of plans.
  record Command(String identity, String ledger, byte[] body) {}

  /// @param refusal why the command had no effect
  /// @param epoch of the map after the command
  record Verdict(Optional<String> refusal, long epoch, byte[] reply) {}

  private final Map<String, Supplier<Ledger>> emptyLedgers;
  private final Consumer<Atlas> onChange;
  private final Map<String, Ledger> ledgers = new TreeMap<>();
  private @Nullable Atlas map;

  /// @param onChange hears of each map once it is committed, though perhaps more than once
  public CatalogState(Map<String, Supplier<Ledger>> emptyLedgers, Consumer<Atlas> onChange) {
    this.emptyLedgers = emptyLedgers;
    this.onChange = onChange;
  }

  /// The command that founds a cluster, unless one has been.
  public static byte[] founding(Change.Found found) {
    return Codec.encode(new Command(found.identity(), MAP, Codec.encode(found)));
  }

  @Override
  public byte[] apply(byte[] bytes) {
    Optional<String> refusal = Optional.empty();
    byte[] reply = new byte[0];
    try {
      reply = apply(Codec.decode(bytes, Command.class));
    } catch (IllegalArgumentException e) {
      refusal = Optional.of(String.valueOf(e.getMessage()));
    }
    return Codec.encode(new Verdict(refusal, map == null ? 0 : map.epoch(), reply));
  }

  private byte[] apply(Command command) {
    if (map == null && Codec.decode(command.body(), Change.class) instanceof Change.Found found) {
      adopt(found.firstMap());
    }
    if (map == null || !map.identity().equals(command.identity())) {
      throw new IllegalArgumentException("this is not the catalog of " + command.identity());
    }
    if (command.ledger().equals(MAP)) {
      adopt(Codec.decode(command.body(), Change.class).applyTo(map));
      return new byte[0];
    }
    Ledger ledger = ledgers.get(command.ledger());
    if (ledger == null) {
      throw new IllegalArgumentException("there is no ledger " + command.ledger());
    }
    return ledger.apply(command.body());
  }

  private void adopt(Atlas next) {
    map = next;
    onChange.accept(next);
  }

  @Override
  public void checkpoint(Path directory) throws IOException {
    if (map == null) {
      return;
    }
    Files.write(directory.resolve(MAP), Codec.encodeChecked(map.since(0)));
    for (var ledger : ledgers.entrySet()) {
      Files.write(directory.resolve(ledger.getKey()), ledger.getValue().save());
    }
  }

  @Override
  public void restore(Path checkpoint) throws IOException {
    map = null;
    emptyLedgers.forEach((name, empty) -> ledgers.put(name, empty.get()));
    if (!Files.exists(checkpoint.resolve(MAP))) {
      return;
    }
    try {
      for (var ledger : ledgers.entrySet()) {
        ledger.getValue().restore(Files.readAllBytes(checkpoint.resolve(ledger.getKey())));
      }
      adopt(
          Atlas.of(Codec.decode(Files.readAllBytes(checkpoint.resolve(MAP)), Atlas.Update.class)));
    } catch (IllegalArgumentException e) {
      throw new IOException("the catalog's checkpoint is unusable", e);
    }
  }
}
