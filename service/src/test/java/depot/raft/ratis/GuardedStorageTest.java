package depot.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedStorageTest {
  private static final RaftStorageMetadata VOTE =
      RaftStorageMetadata.valueOf(7, RaftPeerId.valueOf("[::1]:7000"));

  @TempDir Path root;

  /// Under a limit of no bytes, as on a full disk, a file can be created, synced and renamed.
  @Test
  void aTermThatCannotBeWrittenLeavesTheStoredOne() throws Exception {
    Path file = root.resolve("raft-meta");
    guard(file).persist(VOTE);

    Process writer =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f 0; exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                RaiseTerm.class.getName(),
                file.toString())
            .redirectErrorStream(true)
            .start();
    try (var output = writer.inputReader()) {
      assertThat(output.lines()).contains("refused, and still in term 7");
    }

    assertThat(Files.readAllLines(file)).contains("term=7");
    assertThat(readByRatis(file).getMetadata()).isEqualTo(VOTE);
  }

  static final class RaiseTerm {
    private RaiseTerm() {}

    static void main(String[] args) throws IOException, ReflectiveOperationException {
      GuardedStorage storage = guard(Path.of(args[0]));
      try {
        storage.persist(RaftStorageMetadata.valueOf(8, VOTE.getVotedFor()));
      } catch (IOException full) {
        System.out.println("refused, and still in term " + storage.getMetadata().getTerm());
      }
    }
  }

  private static GuardedStorage guard(Path file) throws ReflectiveOperationException {
    RaftStorageMetadataFile metadata = readByRatis(file);
    Object storage =
        Proxy.newProxyInstance(
            RaftStorage.class.getClassLoader(),
            new Class<?>[] {RaftStorage.class},
            (_, _, _) -> metadata);
    return new GuardedStorage((RaftStorage) storage, file);
  }

  private static RaftStorageMetadataFile readByRatis(Path file)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        Class.forName("org.apache.ratis.server.storage.RaftStorageMetadataFileImpl")
            .getDeclaredConstructor(File.class);
    constructor.setAccessible(true);
    return (RaftStorageMetadataFile) constructor.newInstance(file.toFile());
  }
}
