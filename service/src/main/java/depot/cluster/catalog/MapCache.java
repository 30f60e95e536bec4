package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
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
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's copy of the [CatalogMap], kept on disk and spread by [GossipPartners].
///
/// Only committed maps exist, so a newer map always replaces an older one. Two nodes compare
/// epochs, and whichever is ahead sends the difference. A catalog that has lost entries breaks that
/// order, until it is told of [the fork][#forkedAt].
public final class MapCache implements Topology {
  private static final Logger log = LoggerFactory.getLogger(MapCache.class);
  private static final RpcMethod<Offer, Offer> EXCHANGE =
      RpcMethod.of("map.exchange", Offer.class, Offer.class);

  /// @param epoch the sender's; 0 if it has no map
  /// @param digest of the sender's map, if the receiver is to end up with that. Release 0.3.0 sends
  ///   none
  record Offer(
      long epoch,
      Optional<CatalogMap.Update> update,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Integer> digest) {}

  private final Member self;
  private final RpcTransport transport;
  private final Path file;
  private final AtomicLong exchangesAnswered = new AtomicLong();
  private final AtomicReference<@Nullable CatalogMap> map = new AtomicReference<>();
  private final AtomicBoolean refreshRequested = new AtomicBoolean(true);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable CatalogMap> firstMap = new AtomicReference<>();
  private final AtomicLong forkEpoch = new AtomicLong();
  private volatile long replicaEpoch;
  private long savedEpoch;
  private volatile Predicate<MapChange> changes = _ -> false;
  private volatile MapConfirmation confirmation =
      new MapConfirmation(() -> false, System::nanoTime);

  public MapCache(Member self, RpcTransport transport, Path file) {
    this.self = self;
    this.transport = transport;
    this.file = file;
    read(file).ifPresent(saved -> accept(saved.since(0)));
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

  /// The first that this process knew, as from its disk. Call it only once a map is [#known].
  public CatalogMap firstMap() {
    return Objects.requireNonNullElseGet(firstMap.get(), this::map);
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

  @Override
  public void exchangeWith(String node) {
    map()
        .member(node)
        .filter(other -> !other.id().equals(self.id()))
        .map(Member::endpoint)
        .ifPresent(this::exchange);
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
    replicaEpoch = committed.epoch();
    if (committed.epoch() > epoch()) {
      accept(committed.since(epoch()));
    }
    compare(committed.epoch(), committed::digest);
  }

  /// Whether the map is newer than the last that was [adopted][#adopt].
  public boolean isAheadOfOwnReplica() {
    return epoch() > replicaEpoch;
  }

  /// An epoch at which some node's map is known to differ from the catalog's, unless this node's is
  /// of a later generation by now.
  public OptionalLong forkedAt() {
    long fork = forkEpoch.get();
    return fork > 0 && CatalogMap.generationOf(fork) >= map().generation()
        ? OptionalLong.of(fork)
        : OptionalLong.empty();
  }

  void noteFork(long epoch) {
    forkEpoch.accumulateAndGet(epoch, Math::max);
  }

  private void compare(long otherEpoch, IntSupplier otherDigest) {
    CatalogMap mine = map.get();
    if (mine != null && mine.epoch() == otherEpoch && mine.digest() != otherDigest.getAsInt()) {
      noteFork(otherEpoch);
    }
  }

  private void accept(CatalogMap.Update update) {
    long before = epoch();
    try {
      map.updateAndGet(old ->
          old != null ? old.updatedBy(update) : update.since() == 0 ? CatalogMap.of(update) : null);
    } catch (IllegalArgumentException misfit) {
      log.debug(
          "the update to epoch {} follows another map: {}", update.epoch(), misfit.getMessage());
      noteFork(update.epoch());
    }
    firstMap.compareAndSet(null, map.get());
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
      Offer theirs = transport.call(other, EXCHANGE, offerTo(Long.MAX_VALUE), Timeouts.CALL);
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
    theirs.digest().ifPresent(digest -> compare(theirs.epoch(), () -> digest));
    return offerTo(theirs.epoch());
  }

  private Offer offerTo(long theirEpoch) {
    Optional<CatalogMap> mine = known();
    return new Offer(
        mine.map(CatalogMap::epoch).orElse(0L),
        mine.filter(it -> it.epoch() > theirEpoch).map(it -> it.since(theirEpoch)),
        mine.filter(it -> it.epoch() >= theirEpoch).map(CatalogMap::digest));
  }
}
