package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class CertsCommandTest {
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  @TempDir private Path directory;

  @Test
  void hostsAreAddedAndRenewedUnderOneAuthority() throws IOException, GeneralSecurityException {
    assertThat(certs("a.example,10.0.0.1,::1").exits(0).err()).contains("Made a CA");
    String authority = text("ca.crt") + text("ca.key");
    String first = text("a.example/node.key");
    assertThat(certificate("a.example/node.crt").getSubjectAlternativeNames())
        .containsExactly(
            List.of(DNS_NAME, "a.example"),
            List.of(IP_ADDRESS, "10.0.0.1"),
            List.of(IP_ADDRESS, "0:0:0:0:0:0:0:1"));

    certs("b.example", "a.example").complains("a.example/node.crt exists", "--renew");
    certs("b.example", "--days", "4000").complains("ca.crt is valid only until");
    assertThat(directory.resolve("b.example")).doesNotExist();
    assertThat(certs("b.example").exits(0).err()).isEmpty();
    assertThat(text("a.example/node.key")).isEqualTo(first);
    certs("a.example", "--renew").exits(0);
    assertThat(text("a.example/node.key")).isNotEqualTo(first);

    assertThat(text("ca.crt") + text("ca.key")).isEqualTo(authority);
    for (String host : List.of("a.example", "b.example")) {
      certificate(host + "/node.crt").verify(certificate(host + "/ca.crt").getPublicKey());
      assertThat(directory.resolve(host).toFile().list())
          .containsExactlyInAnyOrder("ca.crt", "node.crt", "node.key");
    }
    for (String key : List.of("ca.key", "a.example/node.key", "b.example/node.key")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(key)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    Files.writeString(directory.resolve("ca.key"), first);
    certs("c.example").complains("ca.key is not the key of the certificate in");
  }

  @Test
  void mistakesGetOneLineAndWriteNothing() throws IOException {
    for (String name : List.of("../up", "a_b", "a,", "10.0.0.256", "10.1", "a.example:7400")) {
      certs(name).complains("is not a host's name or IP address");
    }
    certs("a", "a,b").complains("a is given twice");
    certs("a", "--days", "0").complains("--days");
    certs("a", "--renew").complains("there is no CA");
    assertThat(directory).isEmptyDirectory();

    Files.writeString(directory.resolve("ca.crt"), "its key is kept elsewhere");
    certs("a").complains("ca.key", "no such file");
    assertThat(text("ca.crt")).isEqualTo("its key is kept elsewhere");
  }

  private CommandRun certs(String... arguments) {
    return CommandRun.depot(
        Stream.concat(Stream.of("certs", "--dir", directory), Stream.of(arguments)).toArray());
  }

  private String text(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }

  private X509Certificate certificate(String name) throws IOException {
    return Pem.read(directory.resolve(name)).certificates().getFirst();
  }
}
