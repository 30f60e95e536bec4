package depot.client.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/// The text of a PEM file (RFC 7468), which may hold certificates, a key, or both. Whatever is
/// wrong with it is an [IllegalArgumentException] that names the file and quotes none of it.
public record Pem(Path file, String text) {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String KEY = "PRIVATE KEY";
  private static final int MAX_FILE_BYTES = 4 << 20;

  public static Pem read(Path file) throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(file + " is not a PEM file");
    }
    return new Pem(file, Files.readString(file, ISO_8859_1));
  }

  public static String encode(X509Certificate certificate) throws CertificateException {
    return encode(CERTIFICATE, certificate.getEncoded());
  }

  public static String encode(PrivateKey key) {
    return encode(KEY, key.getEncoded());
  }

  private static String encode(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  /// At least one, in the file's order.
  public List<X509Certificate> certificates() {
    List<String> blocks = blocks(CERTIFICATE);
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(file + " holds no certificate in PEM form");
    }
    var certificates = new ArrayList<X509Certificate>();
    try {
      for (String block : blocks) {
        var bytes = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block));
        certificates.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(bytes));
      }
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " holds a damaged certificate", e);
    }
    return certificates;
  }

  /// The key, which must be of the same kind as that of the first certificate in `owner`.
  public PrivateKey keyOf(Pem owner) {
    List<String> blocks = blocks(KEY);
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(
          text.contains(KEY)
              ? "%1$s is not an unencrypted PKCS#8 key; 'openssl pkey -in %1$s' converts it"
                  .formatted(file)
              : file + " holds no private key in PEM form");
    }
    String algorithm = owner.certificates().getFirst().getPublicKey().getAlgorithm();
    try {
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(blocks.getFirst()));
      return KeyFactory.getInstance(algorithm).generatePrivate(encoded);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw keyMismatch(owner, e);
    }
  }

  public IllegalArgumentException keyMismatch(Pem owner, Exception cause) {
    return new IllegalArgumentException(
        "%s is not the key of the certificate in %s".formatted(file, owner.file), cause);
  }

  private List<String> blocks(String label) {
    return Pattern.compile("-----BEGIN %1$s-----([^-]*)-----END %1$s-----".formatted(label))
        .matcher(text)
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
