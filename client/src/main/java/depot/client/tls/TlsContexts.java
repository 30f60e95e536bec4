package depot.client.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/// TLS that trusts some certificate authorities, and no others.
public final class TlsContexts {
  private TlsContexts() {}

  /// For a client of the cluster whose `ca.crt` this is.
  public static SSLContext trusting(Path authorities) throws IOException {
    return trusting(Pem.read(authorities));
  }

  /// @param identity what to show to a peer that asks for a certificate
  public static SSLContext trusting(Pem authorities, KeyManager... identity) throws IOException {
    try {
      KeyStore store = emptyStore();
      for (X509Certificate authority : authorities.certificates()) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(identity, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust %s: %s".formatted(authorities, e.getMessage()), e);
    }
  }

  /// In memory. PKCS#12 would spend thousands of rounds on encrypting each key, to no purpose.
  public static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
