package depot.cluster.tls;

import depot.client.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// A cluster's certificate authority, in a directory. Safe for any number of threads.
///
/// ```
/// ca.crt  ca.key                 the first certificate in ca.crt signs; any others are only trusted
/// HOST/   ca.crt node.crt node.key   all that one machine needs
/// ```
public final class CertificateAuthority {
  private static final int CA_VALIDITY_DAYS = 3650;

  /// Certificates start this much early, for machines whose clocks are behind.
  private static final Duration MAX_CLOCK_SKEW = Duration.ofHours(1);

  private final Path directory;
  private final InstantSource clock;
  private final Pem certificates;
  private final Pem key;

  private CertificateAuthority(Path directory, InstantSource clock) throws IOException {
    this.directory = directory;
    this.clock = clock;
    certificates = Pem.read(certificateFile(directory));
    key = Pem.read(keyFile(directory));
  }

  /// Whether the directory has a CA's certificate or key. Neither may then be overwritten.
  public static boolean existsIn(Path directory) {
    return Files.exists(certificateFile(directory)) || Files.exists(keyFile(directory));
  }

  public static Path certificateFile(Path directory) {
    return directory.resolve("ca.crt");
  }

  public static Path keyFile(Path directory) {
    return directory.resolve("ca.key");
  }

  /// Opens the CA in a directory, and first creates one if there is none.
  public static CertificateAuthority in(Path directory, InstantSource clock) throws IOException {
    if (!existsIn(directory)) {
      // Authorities of one name would be taken for each other when one replaces the other.
      var request =
          new Keytool.CertificateRequest(
              "depot CA " + UUID.randomUUID().toString().substring(0, 8),
              clock.instant().minus(MAX_CLOCK_SKEW),
              CA_VALIDITY_DAYS,
              List.of(
                  "BasicConstraints:critical=ca:true,pathlen:0",
                  "KeyUsage:critical=keyCertSign,cRLSign"));
      try {
        Keytool.CertifiedKey generated = Keytool.generate(request, Optional.empty());
        PrivateFiles.SECRET.create(keyFile(directory), Pem.encode(generated.key()));
        PrivateFiles.PUBLIC.create(certificateFile(directory), Pem.encode(generated.certificate()));
      } catch (GeneralSecurityException e) {
        throw new IOException("cannot make a CA: " + e.getMessage(), e);
      }
    }
    return new CertificateAuthority(directory, clock);
  }

  public static TlsFiles filesOf(Path directory, HostNames host) {
    return TlsFiles.in(directory.resolve(host.first()));
  }

  /// Gives a host a new key and certificate, in place of any that it had. A node is both a server
  /// and a client of its peers.
  public TlsFiles issue(HostNames host, int days) throws IOException {
    Instant start = clock.instant().minus(MAX_CLOCK_SKEW);
    X509Certificate own = signerUntil(start.plus(Duration.ofDays(days)));
    var request =
        new Keytool.CertificateRequest(
            host.commonName(),
            start,
            days,
            List.of(
                host.extension(),
                "BasicConstraints:critical=ca:false",
                "KeyUsage:critical=digitalSignature",
                "ExtendedKeyUsage=serverAuth,clientAuth"));
    TlsFiles files = filesOf(directory, host);
    try {
      Keytool.CertifiedKey generated =
          Keytool.generate(
              request, Optional.of(new Keytool.CertifiedKey(own, key.keyOf(certificates))));
      generated.certificate().verify(own.getPublicKey());
      PrivateFiles.PUBLIC.replace(files.authorities(), certificates.text());
      PrivateFiles.SECRET.replace(files.key(), Pem.encode(generated.key()));
      PrivateFiles.PUBLIC.replace(files.certificate(), Pem.encode(generated.certificate()));
      return files;
    } catch (SignatureException e) {
      throw key.keyMismatch(certificates, e);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot make %s: %s".formatted(files.certificate(), e.getMessage()), e);
    }
  }

  private X509Certificate signerUntil(Instant end) {
    X509Certificate own = certificates.certificates().getFirst();
    if (own.getBasicConstraints() < 0) {
      throw new IllegalArgumentException(certificates + " is not the certificate of a CA");
    }
    Instant ownEnd = own.getNotAfter().toInstant();
    if (ownEnd.isBefore(end)) {
      throw new IllegalArgumentException(
          "%s is valid only until %s: give fewer --days, or change to a new CA"
              .formatted(certificates, ownEnd));
    }
    return own;
  }
}
