package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The `depot` script, in a checkout whose Maven and Java are stand-ins.
class LauncherTest {
  @TempDir private Path directory;

  /// Like Maven, the stand-in writes into a jar that exists, and keeps one that is newer than the
  /// source. It runs `$MIDWAY` with the jar still empty. Java prints its arguments and the jar.
  @BeforeEach
  void makeCheckout() throws IOException, InterruptedException {
    run(
        """
        mkdir -p tools jdk/bin service/src/main
        cp "$ROOT/depot" . && cp "$ROOT/tools/env.sh" tools
        echo 'JAVA_VERSION="25"' >jdk/release
        echo first >service/src/main/source && touch -d '1 hour ago' service/src/main/source service/src/main
        cat >jdk/bin/mvn <<'END'
        #!/usr/bin/env bash
        echo build >>builds
        jar=service/target/depot.jar
        if [ $jar -nt service/src/main/source ]; then exit; fi
        content=$(cat service/src/main/source)
        mkdir -p service/target && : >$jar
        eval "${MIDWAY:-}"
        echo "$content" >>$jar
        END
        printf '#!/usr/bin/env bash\\necho "$@" "jar: $(cat service/target/depot.jar)"' >jdk/bin/java
        touch jdk/bin/javac && chmod +x jdk/bin/*
        """);
  }

  @Test
  void aRebuildLeavesTheJarOfARunningNodeAsItWas() throws IOException, InterruptedException {
    String output =
        run(
            """
            ./depot >/dev/null
            exec 7<service/target/depot.jar
            touch -d '1 minute ago' service/target/*
            echo second >service/src/main/source
            ./depot
            echo "open: $(cat <&7)"
            """);
    assertThat(output).contains("jar: second", "open: first");
  }

  @Test
  void anInterruptedBuildIsDoneAgain() throws IOException, InterruptedException {
    assertThat(run("MIDWAY='exit 130' ./depot || true; ./depot")).contains("jar: first");
  }

  @Test
  void aSourceThatIsSavedDuringABuildIsBuiltNext() throws IOException, InterruptedException {
    String output =
        run(
            """
            MIDWAY='sleep 0.1; echo second >service/src/main/source; sleep 0.1' ./depot >/dev/null
            ./depot
            """);
    assertThat(output).contains("jar: second");
  }

  @Test
  void aSecondCommandWaitsForTheBuildOfTheFirst() throws IOException, InterruptedException {
    String output =
        run(
            """
            MIDWAY='touch begun; until [ -s second ]; do sleep 0.05; done' ./depot >/dev/null &
            until [ -f begun ]; do sleep 0.05; done
            ./depot >second 2>&1
            wait
            cat second; echo "builds: $(grep -c . builds)"
            """);
    assertThat(output).contains("jar: first", "builds: 1");
  }

  @Test
  void aNodeGetsTheJvmOfItsRolesHoweverTheyAreGiven() throws IOException, InterruptedException {
    run("echo 'roles = ${env:ROLES}' >'my node.conf'; cp 'my node.conf' node.conf");

    assertThat(run("ROLES=data,planner ./depot node --config node.conf")).contains("planner.opt");
    assertThat(run("ROLES=data ./depot node --config 'my node.conf'")).contains("data.options");
    assertThat(run("./depot node --roles data --roles=planner")).contains("planner.options");
    assertThat(run("./depot node --roles=data --dir planner")).contains("data.options");
  }

  @Test
  void theCallersLocaleIsKeptForTheProgramOfACommand() throws IOException, InterruptedException {
    run("printf '#!/bin/sh\\necho \"[$DEPOT_CALLER_LC_ALL]\"' >jdk/bin/java; ./depot");

    assertThat(run("LC_ALL=C ./depot ingest")).contains("[=C]");
    assertThat(run("env -u LC_ALL LANG=C ./depot ingest")).contains("[]");
  }

  private String run(String script) throws IOException, InterruptedException {
    return new Shell(directory, Map.of("DEPOT_TRAIN", "no"))
        .run("export JAVA_HOME=$PWD/jdk PATH=$PWD/jdk/bin:$PATH\n" + script);
  }
}
