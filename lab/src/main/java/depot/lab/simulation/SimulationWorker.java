package depot.lab.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// The main class of a patched JVM. It runs trials one after another in its working directory, and
/// prints each result as a line of JSON.
public final class SimulationWorker {
  static final String RESULT_PREFIX = "result ";

  /// The number of nodes, for a [CrowdTrial].
  static final String CROWD_PROPERTY = "depot.simulation.crowd";

  /// The real time for which one thread may run without blocking or reading the clock.
  private static final Duration MAX_STEP = Duration.ofMinutes(2);

  private SimulationWorker() {}

  /// @param arguments the level of the log, whether shards split, and the seeds
  public static void main(String[] arguments) throws IOException {
    Level level = Level.toLevel(arguments[0]);
    Thread watchdog = new Thread(SimulationWorker::watch, "watchdog");
    watchdog.setDaemon(true);
    watchdog.start();
    for (String seed : List.of(arguments).subList(2, arguments.length)) {
      SimulationResult result =
          run(Long.parseLong(seed), Boolean.parseBoolean(arguments[1]), level);
      System.out.println(RESULT_PREFIX + JsonMapper.shared().writeValueAsString(result));
      for (Path disk : DurableFiles.list(Path.of(""))) {
        DurableFiles.deleteTree(disk);
      }
    }
  }

  private static SimulationResult run(long seed, boolean splits, Level level) {
    Integer crowd = Integer.getInteger(CROWD_PROPERTY);
    if (crowd != null) {
      var trial = new CrowdTrial(seed, crowd);
      captureLog(level, trial::report);
      return trial.run();
    }
    var trial = new SimulatedTrial(seed, splits);
    captureLog(level, trial::report);
    return trial.run();
  }

  /// No simulated fault excuses a logged error or an uncaught exception.
  private static void captureLog(Level level, Consumer<Violation> report) {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) ->
        LoggerFactory.getLogger(SimulationWorker.class)
            .error("{} died", thread.getName(), failure));
    var appender =
        new UnsynchronizedAppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            String line = format(event);
            if (event.getLevel().isGreaterOrEqual(level)) {
              System.out.println(line);
            }
            if (event.getLevel().equals(Level.ERROR)) {
              report.accept(Promise.NEVER_WRONG.broken("an error was logged: %s", line));
            }
          }
        };
    var loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
    appender.setContext(loggers);
    appender.start();
    loggers.getLogger("ROOT").detachAndStopAllAppenders();
    loggers.getLogger("ROOT").addAppender(appender);
    loggers.getLogger("depot").setLevel(level.equals(Level.OFF) ? Level.ERROR : level);
  }

  private static String format(ILoggingEvent event) {
    EventLoop loop = EventLoop.current();
    return "%9.3f %-7s %s: %s%s"
        .formatted(
            loop.nowNanos() / 1e9,
            Thread.currentThread().isVirtual() ? loop.running().name() : "",
            event.getLoggerName().replaceFirst(".*\\.", ""),
            event.getFormattedMessage(),
            event.getThrowableProxy() == null
                ? ""
                : "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy()));
  }

  private static void watch() {
    try {
      for (long before = -1; ; ) {
        Thread.sleep(MAX_STEP);
        EventLoop loop = EventLoop.current();
        if (loop.steps() == before) {
          loop.abort("a thread spins, or waits for something outside the simulation");
        }
        before = loop.steps();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
