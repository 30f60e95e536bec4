package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.common.ExitCode;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import picocli.CommandLine;

@Isolated("it replaces System.err")
class MainTest {
  @Test
  void aMessageReachesTheGivenWriterThoughTheStandardErrorIsReplacedMeanwhile() {
    var err = new StringWriter();
    CommandLine command =
        Main.commandLine(new PrintWriter(new StringWriter()), new PrintWriter(err));
    PrintStream stderr = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try {
      assertThat(command.execute("down", "--dir", "no-such-cluster")).isEqualTo(ExitCode.BAD_INPUT);
    } finally {
      System.setErr(stderr);
    }

    assertThat(err.toString()).contains("no-such-cluster");
  }
}
