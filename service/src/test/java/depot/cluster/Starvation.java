package depot.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/// The one rule by which tests ask again. A node that gets no core for seconds rightly refuses what
/// it cannot do in time, and says to ask again. On a machine with cores to spare the refusal
/// stands, and so does any other answer on any machine.
public final class Starvation {
  /// The percentage of the last ten seconds in which threads waited for a core.
  private static final Pattern PRESSURE = Pattern.compile("some avg10=([0-9.]+)");

  private static final double MIN_PRESSURE_PERCENT = 10;
  private static final int MAX_REPEATS = 4;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /// A request or a command.
  public interface Question<T, E extends Exception> {
    T ask() throws E;
  }

  private Starvation() {}

  /// The first answer that starvation does not explain, or the last.
  ///
  /// @param refusal the text of an answer that says to ask again
  public static <T, E extends Exception> T outlast(
      Question<T, E> question, Function<T, Optional<String>> refusal) throws E {
    T answer = question.ask();
    for (int repeat = 0; repeat < MAX_REPEATS; repeat++) {
      Optional<String> refused = refusal.apply(answer);
      if (refused.isEmpty() || pressurePercent() < MIN_PRESSURE_PERCENT) {
        break;
      }
      System.out.println("Asking again, since the machine is short of cores: " + refused.get());
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      answer = question.ask();
    }
    return answer;
  }

  /// None where the system does not say.
  private static double pressurePercent() {
    try {
      Matcher pressure = PRESSURE.matcher(Files.readString(Path.of("/proc/pressure/cpu")));
      return pressure.find() ? Double.parseDouble(pressure.group(1)) : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}
