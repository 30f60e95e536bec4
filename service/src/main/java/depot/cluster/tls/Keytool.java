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

/// Runs the JDK's own `keytool` to generate a key and its certificate, since the JDK has no API for
/// that. Keys pass through a store in a private directory, under a password that is never stored.
final class Keytool {
  private static final String NEW_ALIAS = "made";
  private static final String SIGNER_ALIAS = "signer";
  private static final String PASSWORD_VARIABLE = "DEPOT_STORE_PASSWORD";
  private static final DateTimeFormatter START_DATE_FORMAT =
      DateTimeFormatter.ofPattern("yyyy/MM/dd HH:mm:ss").withZone(ZoneOffset.UTC);

  record CertifiedKey(X509Certificate certificate, PrivateKey key) {}

  /// @param extensions as `keytool -ext` takes them
  record CertificateRequest(String commonName, Instant start, int days, List<String> extensions) {}

  private final Path file;
  private final char[] password = UUID.randomUUID().toString().toCharArray();

  private Keytool(Path file) {
    this.file = file;
  }

  /// @param signer without one, the certificate signs itself
  static CertifiedKey generate(CertificateRequest request, Optional<CertifiedKey> signer)
      throws IOException, GeneralSecurityException {
    Path scratch = Files.createTempDirectory("depot-certs");
    try {
      var keytool = new Keytool(scratch.resolve("store.p12"));
      List<String> command = keytool.command(request);
      if (signer.isPresent()) {
        keytool.store(signer.get());
        command.addAll(List.of("-signer", SIGNER_ALIAS));
      }
      keytool.run(command);
      return keytool.readGenerated();
    } finally {
      DurableFiles.deleteTree(scratch);
    }
  }

  private List<String> command(CertificateRequest request) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-J-XX:+UseSerialGC", "-J-XX:TieredStopAtLevel=1"));
    // It reads the start by the local zone and calendar.
    command.addAll(List.of("-J-Duser.timezone=UTC", "-J-Duser.language=en", "-J-Duser.country=US"));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass:env", PASSWORD_VARIABLE));
    command.addAll(
        List.of("-alias", NEW_ALIAS, "-dname", "CN=" + request.commonName() + ",O=depot"));
    command.addAll(
        List.of(
            "-startdate",
            START_DATE_FORMAT.format(request.start()),
            "-validity",
            "" + request.days()));
    request.extensions().forEach(extension -> command.addAll(List.of("-ext", extension)));
    return command;
  }

  private void store(CertifiedKey signer) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        SIGNER_ALIAS, signer.key(), password, new Certificate[] {signer.certificate()});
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

  private CertifiedKey readGenerated() throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance(file.toFile(), password);
    return new CertifiedKey(
        (X509Certificate) store.getCertificate(NEW_ALIAS),
        (PrivateKey) store.getKey(NEW_ALIAS, password));
  }
}
