package depot.lab.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.ClusterConnection;
import depot.client.LookupClient;
import depot.formats.DropCsv;
import depot.geometry.Points;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run lookups`. Its single rows go over bare sockets, so that it leaves the cores to the
/// node.
@Command(
    name = "lookups",
    description = "Times look-ups on one running node: single rows at a fixed rate, and then bulk.",
    mixinStandardHelpOptions = true)
public final class LookupBenchmark implements Callable<Integer> {
  private static final int CONNECTIONS = 64;
  private static final int BULK_ROUNDS = 5;

  @Parameters(paramLabel = "CSV", description = "The places to look up.")
  private Path file;

  @Option(names = "--url", required = true)
  private URI url;

  @Option(names = "--name", required = true, description = "Its latest plan answers.")
  private String name;

  @Option(names = "--rate", description = "Requests a second (default: ${DEFAULT-VALUE}).")
  private int rate = 5_000;

  @Option(names = "--seconds", description = "Default: ${DEFAULT-VALUE}.")
  private int seconds = 10;

  @Override
  public Integer call() throws Exception {
    Points places = DropCsv.read(file.toString(), Files.readAllBytes(file));
    double[] millis = singleRows(places);
    Arrays.sort(millis);
    System.out.printf(
        "%d a second: median %.2f ms, p90 %.2f, p99 %.2f, p99.9 %.2f, longest %.2f%n",
        rate,
        millis[millis.length / 2],
        millis[(int) (millis.length * 0.9)],
        millis[(int) (millis.length * 0.99)],
        millis[(int) (millis.length * 0.999)],
        millis[millis.length - 1]);
    try (var connection = ClusterConnection.to(url)) {
      for (int round = 0; round < BULK_ROUNDS; round++) {
        long start = System.nanoTime();
        int rows = new LookupClient(connection).assign(name, places).sites().length;
        System.out.printf(
            "bulk: %.2f million rows a second%n", 1e3 * rows / (System.nanoTime() - start));
      }
    }
    return 0;
  }

  /// Each request's time counts from when it was due, however late it was sent.
  private double[] singleRows(Points places) throws Exception {
    var millis = new double[rate * seconds];
    var next = new AtomicInteger();
    long start = System.nanoTime() + 500_000_000;
    var senders = new ArrayList<FutureTask<Boolean>>();
    for (int connection = 0; connection < CONNECTIONS; connection++) {
      senders.add(
          new FutureTask<>(() -> {
            try (var socket = new Socket(url.getHost(), url.getPort())) {
              socket.setTcpNoDelay(true);
              var replies = new BufferedInputStream(socket.getInputStream());
              for (int at = next.getAndIncrement();
                  at < millis.length;
                  at = next.getAndIncrement()) {
                byte[] request = request(places.at(at % places.size()));
                long due = start + at * 1_000_000_000L / rate;
                while (System.nanoTime() < due) {
                  LockSupport.parkNanos(due - System.nanoTime());
                }
                socket.getOutputStream().write(request);
                skipReply(replies);
                millis[at] = (System.nanoTime() - due) / 1e6;
              }
            }
            return true;
          }));
      Thread.ofPlatform().daemon().start(senders.getLast());
    }
    for (FutureTask<Boolean> sender : senders) {
      sender.get();
    }
    return millis;
  }

  private byte[] request(double[] place) {
    String body = "[" + Arrays.toString(place) + "]";
    return ("POST /v1/plans/latest/assign?name="
            + name
            + " HTTP/1.1\r\nHost: localhost\r\n"
            + "Content-Length: "
            + body.length()
            + "\r\n\r\n"
            + body)
        .getBytes(US_ASCII);
  }

  /// A reply ends at its only closing brace.
  private static void skipReply(InputStream replies) throws IOException {
    var text = new StringBuilder();
    for (int next = replies.read(); next != '}'; next = replies.read()) {
      if (next < 0) {
        throw new EOFException(text.toString());
      }
      text.append((char) next);
    }
    if (text.indexOf("HTTP/1.1 200") != 0) {
      throw new IOException(text.toString());
    }
  }
}
