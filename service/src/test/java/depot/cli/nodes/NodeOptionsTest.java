package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.cluster.catalog.NodeRole;
import depot.cluster.jobs.NightlySchedule;
import depot.server.NodeSettings;
import depot.server.http.Permission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NodeOptionsTest {
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final String NIGHTLY = "nightly-question = {\"k\": 7, \"name\": \"n\"}\n";

  @TempDir private Path directory;

  @Test
  void theFileGivesWhatTheCommandLineDoesNot() throws IOException {
    Path file =
        config(
            """
            # A comment.
            port = 9000
            id=from-the-file
            roles = data,planner
            partitions = 4
            single-copy = true
            nightly-at = 02:00 Europe/Oslo
            secret-file = %s
            plan-token-file = %s
            """
                    .formatted(file("secret", SECRET + "\n"), file("token", "the-token-for-plans"))
                + NIGHTLY);
    var command = new NodeCommand();
    new CommandLine(command)
        .parseArgs("--id", "given", "--config", file.toString(), "--single-copy");

    NodeSettings settings = command.settings();
    assertThat(settings.self().id()).isEqualTo("given");
    assertThat(settings.self().port()).isEqualTo(9000);
    assertThat(settings.self().has(NodeRole.CATALOG)).isFalse();
    assertThat(settings.seeds()).hasSize(2);
    assertThat(settings.config().orElseThrow().replicas()).isEqualTo(1);
    assertThat(settings.credentials().tokens())
        .isEqualTo(Map.of(Permission.PLAN, "the-token-for-plans"));
    assertThat(settings.toString()).doesNotContain(SECRET, "the-token-for-plans");
    NightlySchedule schedule = settings.schedule().orElseThrow();
    assertThat(schedule.time() + " " + schedule.zone()).isEqualTo("02:00 Europe/Oslo");
    assertThat(schedule.question().k()).isEqualTo(7);
  }

  @Test
  void everyOptionCanBeInTheFile() throws Exception {
    var command = new CommandLine(new NodeCommand()).getCommandSpec();
    for (var option : command.options()) {
      String name = option.longestName().substring(2);
      if (!List.of("config", "help", "version").contains(name)) {
        command.findOption("--config").setValue(file(name + ".conf", name + " = 7"));
        assertThat(new ConfigFile().defaultValue(option)).as(name).isEqualTo("7");
      }
    }
  }

  @Test
  void aBadFileGetsOneLine() throws IOException {
    CommandRun.depot("node", "--config", directory.resolve("absent"))
        .complains("absent", "no such file");
    node("prot = 1").complains("depot.conf", "line 3", "unknown setting 'prot'");
    node("port = 1\nport = 2").complains("line 4 repeats 'port'");
    node("secret-file = " + directory).complains(directory + " is a directory");
    node("port = many").complains("--port", "many");
    node(NIGHTLY).complains("go together");
    node(NIGHTLY + "nightly-at = 02:00").complains("'02:00' is not a time and a zone");
    node(NIGHTLY + "nightly-at = 02:00 Mars/Olympus").complains("Mars/Olympus");
    node("nightly-at = 02:00 UTC\nnightly-question = {\"k\": 7}").complains("needs a \"name\"");
    node("nightly-at = 02:00 UTC\nnightly-question = {\"kay\": 7}")
        .complains("--nightly-question", "kay");
    node("nightly-at = 02:00 UTC\nnightly-question = {\"k\"").complains("--nightly-question");
  }

  @Test
  void aVariableThatIsNotSetIsRefused() throws IOException {
    for (String variable : List.of("env:DEPOT_UNSET", "sys:DEPOT_UNSET", "DEPOT_UNSET")) {
      String file = config("id = n${%s}".formatted(variable)).toString();
      assertThatThrownBy(() -> new CommandLine(new NodeCommand()).parseArgs("--config", file))
          .hasMessageContaining("line 3 needs the variable DEPOT_UNSET");
    }
    assertThat(settings("--config " + config("id = n${env:DEPOT_UNSET:-7}")).self().id())
        .isEqualTo("n7");
  }

  @Test
  void aVariableThatIsMisspeltIsRefused() throws IOException {
    for (String variable : List.of("env:PATH:?", "ENV:PATH", "env:DEPOT_UNSET:7", "")) {
      String file = config("id = n${%s}".formatted(variable)).toString();
      assertThatThrownBy(() -> new CommandLine(new NodeCommand()).parseArgs("--config", file))
          .hasMessageContaining("line 3 has a variable that is not like");
    }
  }

  @Test
  void norMayItsValueHaveAVariable() throws IOException {
    System.setProperty("depot.nestedInTest", "${DEPOT_UNSET}");
    try {
      String file = config("id = n${sys:depot.nestedInTest}").toString();
      assertThatThrownBy(() -> new CommandLine(new NodeCommand()).parseArgs("--config", file))
          .hasMessageContaining("whose value has a variable in it");
    } finally {
      System.clearProperty("depot.nestedInTest");
    }
  }

  @Test
  void anEmptyVariableDoesNotHideItsDefault() throws IOException {
    System.setProperty("depot.emptyInTest", "");
    try {
      String file = config("id = n${sys:depot.emptyInTest:-7}").toString();
      assertThatThrownBy(() -> new CommandLine(new NodeCommand()).parseArgs("--config", file))
          .hasMessageContaining("line 3 has a default for the variable depot.emptyInTest");
      assertThat(settings("--config " + config("id = n${sys:depot.emptyInTest:-}")).self().id())
          .isEqualTo("n");
    } finally {
      System.clearProperty("depot.emptyInTest");
    }
  }

  @Test
  void anErrorMessageNeverQuotesASecret() throws IOException {
    Path secret = file("secret", SECRET);
    Path twoLines = file("two", SECRET + "\n" + SECRET);
    for (CommandRun run :
        new CommandRun[] {
          node(SECRET),
          node("secret = " + SECRET),
          node("secret-file = " + twoLines),
          node("admin-token-file = " + secret),
          node("secret-file = %1$s\ningest-token-file = %1$s".formatted(secret)),
          CommandRun.depot("status", "--url", "http://127.0.0.1:1", "--token-file", twoLines)
        }) {
      run.complains("depot");
      assertThat(run.err()).doesNotContain(SECRET);
    }
  }

  @Test
  void theSecretLeavesTheMachineOnlyUnderTlsUnlessThatIsGivenUp() throws IOException {
    Path secret = file("secret", SECRET);
    for (String beyond :
        List.of(
            "--seeds=127.0.0.1 --bind=0.0.0.0",
            "--seeds=127.0.0.1 --bind=127.0.0.1 --advertise=192.0.2.1",
            "--seeds=127.0.0.1,192.0.2.1")) {
      String options = beyond + " --dir=d --secret-file=" + secret;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> settings(options))
          .withMessageContaining("--no-tls");
      assertThat(settings(options + " --no-tls").tls()).isEmpty();
      String tls = " --tls-cert-file=c --tls-key-file=k --tls-ca-file=a";
      assertThat(settings(options + tls).tls()).isPresent();
      assertThatIllegalArgumentException().isThrownBy(() -> settings(options + tls + " --no-tls"));
    }
    assertThat(settings("--seeds=localhost --dir=d --secret-file=" + secret).tls()).isEmpty();
  }

  private static NodeSettings settings(String options) throws IOException {
    var command = new NodeCommand();
    new CommandLine(command).parseArgs(options.split(" ", -1));
    return command.settings();
  }

  private CommandRun node(String lines) throws IOException {
    return CommandRun.depot("node", "--config", config(lines));
  }

  private Path config(String lines) throws IOException {
    return file(
        "depot.conf", "dir = %s\nseeds = 127.0.0.1:1,127.0.0.1:3\n%s".formatted(directory, lines));
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
