package depot.cluster.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.store.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// Has the JDK's own `keytool` make a key and its certificate, since the JDK has no API for that.
/// Keys pass through a store in a private directory, under a password that is never written down.
final class Keytool {
  private static final String MADE = "made";
  private static final String SIGNER = "signer";
  private static final String PASSWORD_VARIABLE = "DEPOT_STORE_PASSWORD";
  private static final DateTimeFormatter START =
      DateTimeFormatter.ofPattern("yyyy/MM/dd HH:mm:ss").withZone(ZoneOffset.UTC);

  record Pair(X509Certificate certificate, PrivateKey key) {}

  /// @param extensions as `keytool -ext` takes them
  record Order(String commonName, Instant start, int days, List<String> extensions) {}

  private final Path file;
  private final char[] password = UUID.randomUUID().toString().toCharArray();

  private Keytool(Path file) {
    this.file = file;
  }

  /// @param signer without one, the certificate signs itself
  static Pair make(Order order, Optional<Pair> signer)
      throws IOException, GeneralSecurityException {
    Path scratch = Files.createTempDirectory("depot-certs");
    try {
      var keytool = new Keytool(scratch.resolve("store.p12"));
      List<String> command = keytool.command(order);
      if (signer.isPresent()) {
        keytool.store(signer.get());
        command.addAll(List.of("-signer", SIGNER));
      }
      keytool.run(command);
      return keytool.made();
    } finally {
      DurableFiles.deleteTree(scratch);
    }
  }

  private List<String> command(Order order) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-J-XX:+UseSerialGC", "-J-XX:TieredStopAtLevel=1"));
    // It reads the start by the local zone and calendar.
    command.addAll(List.of("-J-Duser.timezone=UTC", "-J-Duser.language=en", "-J-Duser.country=US"));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass:env", PASSWORD_VARIABLE));
    command.addAll(List.of("-alias", MADE, "-dname", "CN=" + order.commonName() + ",O=depot"));
    command.addAll(
        List.of("-startdate", START.format(order.start()), "-validity", "" + order.days()));
    order.extensions().forEach(extension -> command.addAll(List.of("-ext", extension)));
    return command;
  }

  private void store(Pair signer) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(SIGNER, signer.key(), password, new Certificate[] {signer.certificate()});
    try (OutputStream out = Files.newOutputStream(file)) {
      store.store(out, password);
    }
  }

  private void run(List<String> command) throws IOException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(PASSWORD_VARIABLE, new String(password));
    Process process = builder.start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private Pair made() throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance(file.toFile(), password);
    return new Pair(
        (X509Certificate) store.getCertificate(MADE), (PrivateKey) store.getKey(MADE, password));
  }
}
