package depot.server.http;

import depot.runtime.Timing;
import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.util.IO;

/// Closes a new connection, before any work for TLS, if its handshake could not be made in time.
/// Otherwise each would wait for longer than its caller does, and the node would finish none.
///
/// It counts addresses, since they take turns. So a flood from one refuses nobody: behind a proxy
/// or on loopback, a stranger shares its address with honest callers. Hubs always pass.
///
/// While its replica of the catalog starts, a node gives further addresses only a small share of
/// its cores, so that the members reach one another first.
final class HandshakeAdmission implements SelectorManager.AcceptListener {
  /// However slow the node has been, as in a pause for garbage collection.
  static final int ALWAYS_ADMITTED_ADDRESSES = 16;

  /// Between two new addresses, the workers could make this many steps. Each address takes a few.
  private static final int STEPS_PER_ADDRESS_WHILE_STARTING = 100;

  private final FairHandshakes handshakes;
  private final IntSupplier waitingToBeRead;
  private final Predicate<String> isHub;
  private final BooleanSupplier catalogIsStarting;
  private final LongSupplier nanoClock;
  private final Set<String> admittedWhileStarting = new HashSet<>();
  private long lastAdmittedNanos;

  /// The connections that the selector has yet to take, which no queue shows.
  private final Map<SelectableChannel, String> opening = new HashMap<>();

  private final Map<String, Integer> openingByAddress = new HashMap<>();

  /// @param waitingToBeRead how many addresses are
  HandshakeAdmission(
      FairHandshakes handshakes,
      IntSupplier waitingToBeRead,
      Predicate<String> isHub,
      BooleanSupplier catalogIsStarting,
      LongSupplier nanoClock) {
    this.catalogIsStarting = catalogIsStarting;
    this.nanoClock = nanoClock;
    this.handshakes = handshakes;
    this.waitingToBeRead = waitingToBeRead;
    this.isHub = isHub;
  }

  @Override
  public void onAccepting(SelectableChannel channel) {
    try {
      if (!admit(channel, AccessLog.addressOf(((SocketChannel) channel).getRemoteAddress()))) {
        channel.close();
      }
    } catch (IOException _) {
      IO.close(channel);
    }
  }

  synchronized boolean admit(SelectableChannel channel, String address) {
    int ahead =
        openingByAddress.size() + waitingToBeRead.getAsInt() + handshakes.addressesWaiting();
    boolean isLate =
        ahead >= ALWAYS_ADMITTED_ADDRESSES
            && ahead >= handshakes.stepsIn(Timing.Http.MAX_HANDSHAKE_TURN_WAIT);
    boolean isStarting = catalogIsStarting.getAsBoolean();
    if ((isLate || isStarting) && !isHub.test(address) && (isLate || !takeShare(address))) {
      return false;
    }
    opening.put(channel, address);
    openingByAddress.merge(address, 1, Integer::sum);
    return true;
  }

  private boolean takeShare(String address) {
    if (admittedWhileStarting.contains(address)) {
      return true;
    }
    long now = nanoClock.getAsLong();
    if (admittedWhileStarting.size() >= ALWAYS_ADMITTED_ADDRESSES
        && handshakes.stepsIn(Duration.ofNanos(now - lastAdmittedNanos))
            < STEPS_PER_ADDRESS_WHILE_STARTING) {
      return false;
    }
    lastAdmittedNanos = now;
    return admittedWhileStarting.add(address);
  }

  @Override
  public synchronized void onAccepted(SelectableChannel channel) {
    String address = opening.remove(channel);
    if (address != null) {
      openingByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  @Override
  public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
    onAccepted(channel);
  }
}
