package depot.client.tls;

import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/// Says in plain words why a handshake failed, if it is something that an operator must correct.
public final class TlsErrorMessages {
  private static final int MAX_CAUSES = 20;

  private TlsErrorMessages() {}

  /// A sentence about the peer; empty if the connection merely broke.
  public static Optional<String> explain(Throwable failure) {
    List<Throwable> causes =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES).toList();
    return causes.reversed().stream().flatMap(cause -> describe(cause).stream()).findFirst();
  }

  private static Optional<String> describe(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return Optional.ofNullable(
        switch (cause) {
          case CertificateExpiredException _ -> "its certificate has expired (" + message + ")";
          case CertificateNotYetValidException _ ->
              "its certificate is not valid yet (" + message + "); are the clocks right?";
          case CertPathBuilderException _, CertPathValidatorException _ ->
              "its certificate is not from a CA that is trusted here";
          case CertificateException _ when message.matches("No (subject alternative|name).*") ->
              "its certificate is for another host (" + message + ")";
          case CertificateException _ -> "its certificate is unfit (" + message + ")";
          case SSLException _ when message.contains("plaintext") -> "it does not speak TLS";
          case SSLException _ when message.matches(".*fatal alert.*(certificate|unknown_ca).*") ->
              "it refuses the certificate that it was shown (" + message + ")";
          default -> null;
        });
  }
}
