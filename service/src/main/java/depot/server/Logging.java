package depot.server;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import depot.runtime.BackgroundOutput;
import java.io.PrintStream;

/// Logs go to stderr. `DEPOT_LOG` sets the level of depot's own, and `DEPOT_LIBRARY_LOG` that of
/// its libraries. `DEPOT_LOG_FORMAT=json` makes each line a JSON object. This is code, since a
/// configuration file would cost every node an XML parser.
public final class Logging extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    Encoder<ILoggingEvent> encoder = isJson() ? json() : text();
    encoder.setContext(loggers);
    encoder.start();
    var stderr = new ConsoleAppender<ILoggingEvent>();
    stderr.setContext(loggers);
    stderr.setTarget("System.err");
    stderr.setEncoder(encoder);
    stderr.start();
    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(stderr);
    // DEPOT_LIBRARY_LOG=info gains the libraries' account of elections and connections, and
    // DEPOT_LOG=debug depot's own detail; neither gain nor cost was measured. Both are off to keep
    // the log readable: Ratis warns many times a second for as long as a peer is down. Set them to
    // trace a fault. No journal entry covers them.
    root.setLevel(Level.toLevel(System.getenv("DEPOT_LIBRARY_LOG"), Level.ERROR));
    loggers.getLogger("depot").setLevel(Level.toLevel(System.getenv("DEPOT_LOG"), Level.INFO));
    // DEPOT_TIMING_LOG=debug shows where each plan's time goes, on every node. Off, since that is
    // hundreds of lines for each plan. Set it to measure: journal/decisions/the-full-run.md.
    loggers
        .getLogger("depot.cluster.tree.TimingLog")
        .setLevel(Level.toLevel(System.getenv("DEPOT_TIMING_LOG"), Level.OFF));
    // The access log stays on, whatever the level of the other logs.
    loggers.getLogger("depot.server.http.AccessLog").setLevel(Level.INFO);
    // Ratis complains of every name that JMX refuses, and depot does not use JMX.
    loggers.getLogger("org.apache.ratis.util.JmxRegister").setLevel(Level.OFF);
    // The S3 client's detail has the headers of its requests, and so the access key.
    loggers.getLogger("software.amazon").setLevel(Level.OFF);
    // gRPC logs through the JDK.
    java.util.logging.Logger.getLogger("").setLevel(java.util.logging.Level.WARNING);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /// From now on a stderr that takes no more, such as a pipe that nobody reads, holds up no thread
  /// that logs. Drain the result before the process ends.
  public static BackgroundOutput detachStderr() {
    String loss = "stderr was blocked, and %s bytes of the log were dropped";
    String line = isJson() ? "{\"level\":\"WARN\",\"formattedMessage\":\"" + loss + "\"}" : loss;
    var output = BackgroundOutput.start(System.err, bytes -> line.formatted(bytes) + "\n");
    System.setErr(new PrintStream(output, false, System.err.charset()));
    return output;
  }

  // Gains lines that a log collector can parse; there is nothing to measure. Off, because people
  // read text more easily. Turn it on where logs are collected. No journal entry covers it.
  private static boolean isJson() {
    return "json".equalsIgnoreCase(System.getenv("DEPOT_LOG_FORMAT"));
  }

  private static Encoder<ILoggingEvent> text() {
    var encoder = new PatternLayoutEncoder();
    encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n%ex{12}");
    return encoder;
  }

  private static Encoder<ILoggingEvent> json() {
    var encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    return encoder;
  }
}
