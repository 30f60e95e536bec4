package depot.cluster.catalog;

import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's copy of the [CatalogMap], kept on disk and spread by [GossipPartners].
///
/// Only committed maps exist, so a newer map always replaces an older one. Two nodes compare
/// epochs, and whichever is ahead sends the difference.
public final class MapCache implements Topology {
  private static final Logger log = LoggerFactory.getLogger(MapCache.class);
  private static final RpcMethod<Offer, Offer> EXCHANGE =
      RpcMethod.of("map.exchange", Offer.class, Offer.class);

  /// @param epoch the sender's; 0 if it has no map
  record Offer(long epoch, Optional<CatalogMap.Update> update) {}

  private final Member self;
  private final RpcTransport transport;
  private final Path file;
  private final AtomicLong exchangesAnswered = new AtomicLong();
  private final AtomicReference<@Nullable CatalogMap> map = new AtomicReference<>();
  private final AtomicBoolean refreshRequested = new AtomicBoolean(true);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private long savedEpoch;
  private volatile Predicate<MapChange> changes = _ -> false;
  private volatile MapConfirmation confirmation =
      new MapConfirmation(() -> false, System::nanoTime);

  public MapCache(Member self, RpcTransport transport, Path file) {
    this.self = self;
    this.transport = transport;
    this.file = file;
    read(file).ifPresent(this::adopt);
    savedEpoch = epoch();
    transport.serve(
        EXCHANGE,
        (offer, _) -> {
          exchangesAnswered.incrementAndGet();
          return answer(offer);
        });
  }

  @Override
  public long exchangesAnswered() {
    return exchangesAnswered.get();
  }

  /// The map that a cache saved, unless it is missing or damaged.
  public static Optional<CatalogMap> read(Path file) {
    try {
      return Optional.of(
          CatalogMap.of(JsonCodec.decode(Files.readAllBytes(file), CatalogMap.Update.class)));
    } catch (NoSuchFileException e) {
      log.debug("no map of the cluster in {}; asking the seeds", file.getParent());
    } catch (IOException | IllegalArgumentException e) {
      log.warn("{} is unreadable; asking the seeds: {}", file, e.toString());
    }
    return Optional.empty();
  }

  /// Whether a cache saved this file in a format that this program cannot read. A file that is
  /// missing or damaged is not one.
  public static boolean isOfAnotherFormat(Path file) {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException _) {
      return false;
    }
    return JsonCodec.isIntactButUnreadable(bytes, CatalogMap.Update.class);
  }

  /// Writes the map to disk if it has changed.
  public synchronized void save() throws IOException {
    CatalogMap current = map.get();
    if (current != null && current.epoch() > savedEpoch) {
      DurableFiles.replace(file, JsonCodec.encodeChecked(current.since(0)));
      DurableFiles.sync(file.toAbsolutePath().resolveSibling(""));
      savedEpoch = current.epoch();
    }
  }

  @Override
  public Member self() {
    return self;
  }

  /// The cached map. Call it only once a map is [#known].
  @Override
  public CatalogMap map() {
    return Objects.requireNonNull(map.get(), "this node has not found its cluster yet");
  }

  public Optional<CatalogMap> known() {
    return Optional.ofNullable(map.get());
  }

  private long epoch() {
    return known().map(CatalogMap::epoch).orElse(0L);
  }

  @Override
  public void doubt() {
    refreshRequested.set(true);
  }

  /// The catalog's client needs this cache, and so is made after it.
  void confirmBy(BooleanSupplier commit, Predicate<MapChange> commitChange) {
    confirmation = new MapConfirmation(commit, System::nanoTime);
    changes = commitChange;
  }

  @Override
  public boolean recordErasure(long erasure) {
    return changes.test(new MapChange.RecordErasure(erasure));
  }

  @Override
  public boolean confirmPartitions() {
    return confirmation.confirm();
  }

  @Override
  public void refreshPartitions() {
    confirmation.confirmUnlessFailing();
  }

  /// The listener runs after each change, on any thread, and must not block.
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /// Takes a map from this node's replica of the catalog.
  public void adopt(CatalogMap committed) {
    if (committed.epoch() > epoch()) {
      accept(committed.since(epoch()));
    }
  }

  private void accept(CatalogMap.Update update) {
    long before = epoch();
    map.updateAndGet(old ->
        old != null ? old.updatedBy(update) : update.since() == 0 ? CatalogMap.of(update) : null);
    if (epoch() > before) {
      listeners.forEach(Runnable::run);
    }
  }

  /// Whether [#doubt] was called since the last call of this method.
  boolean takeRefreshRequest() {
    return refreshRequested.getAndSet(false);
  }

  /// Leaves this node and another with the newer of their maps. Returns whether it answered.
  public boolean exchange(RpcEndpoint other) {
    try {
      Offer theirs =
          transport.call(other, EXCHANGE, new Offer(epoch(), Optional.empty()), Timeouts.CALL);
      Offer mine = answer(theirs);
      if (mine.update().isPresent()) {
        transport.call(other, EXCHANGE, mine, Timeouts.CALL);
      }
      return true;
    } catch (RpcException e) {
      log.debug("no exchange of maps: {}", e.getMessage());
      return false;
    }
  }

  private Offer answer(Offer theirs) {
    theirs.update().ifPresent(this::accept);
    Optional<CatalogMap> newer = known().filter(mine -> mine.epoch() > theirs.epoch());
    return new Offer(epoch(), newer.map(mine -> mine.since(theirs.epoch())));
  }
}
