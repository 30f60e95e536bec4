package depot.cluster.objectstore;

import depot.runtime.Threads;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.StringUtils;

/// Objects under a prefix of a bucket. The client is given its endpoint, region and key, and an
/// empty profile, so it looks nothing up and calls no other host.
public final class S3Store implements ObjectStore {
  private static final Pattern PATH =
      Pattern.compile("/([a-z0-9][a-z0-9.-]{2,62})((?:/\\w[\\w.-]*)*)/?");

  private record Version(String key, String id) {}

  private final URI url;
  private final Duration timeout;
  private final String bucket;
  private final String prefix;
  private final S3Client client;

  /// Whether a deletion has left a marker, as it does if versioning is on or suspended.
  private volatile boolean versioned;

  /// Sends nothing.
  ///
  /// @param url `https://HOST/BUCKET/PREFIX`
  /// @param keyFile has `ACCESS_KEY:SECRET_KEY`. It is read for each request, so the key can change
  public S3Store(URI url, String region, Path keyFile) {
    this(url, region, keyFile, UrlConnectionHttpClient.builder(), CALL_TIMEOUT);
  }

  S3Store(
      URI url,
      String region,
      Path keyFile,
      UrlConnectionHttpClient.Builder http,
      Duration timeout) {
    Matcher path = PATH.matcher(String.valueOf(url.getRawPath()));
    if (url.getHost() == null
        || url.getUserInfo() != null
        || url.getQuery() != null
        || url.getFragment() != null
        || !path.matches()) {
      throw new IllegalArgumentException(
          "the backup store's URL must be like https://HOST/BUCKET/PREFIX, with no key and no query, and only letters, digits, '.', '_' and '-' in its path");
    }
    var _ = readKey(keyFile);
    this.url = url;
    this.timeout = timeout;
    this.bucket = path.group(1);
    this.prefix = (path.group(2) + "/").substring(1);
    this.client =
        S3Client.builder()
            .endpointOverride(URI.create(url.getScheme() + "://" + url.getAuthority()))
            .region(Region.of(region))
            .credentialsProvider(() -> readKey(keyFile))
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            // Many compatible servers know neither chunked bodies nor the newer checksums.
            .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                http.proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
            .overrideConfiguration(it ->
                it.defaultProfileFile(ProfileFile.aggregator().build()).apiCallTimeout(timeout))
            .build();
  }

  private static AwsBasicCredentials readKey(Path file) {
    try {
      Matcher key =
          Pattern.compile("\uFEFF?\\s*([!-~&&[^:]]+):([!-~]+)\\s*").matcher(Files.readString(file));
      if (!key.matches()) {
        throw new IllegalArgumentException(file + " must have one line, ACCESS_KEY:SECRET_KEY");
      }
      return AwsBasicCredentials.create(key.group(1), key.group(2));
    } catch (IOException _) {
      // The key itself may have been given in place of its file.
      throw new IllegalArgumentException("the file of --backup-key-file cannot be read as text");
    }
  }

  /// Over TLS, the SDK's timer cannot close a connection while a write to it is blocked. Its
  /// interrupt does, but only on a virtual thread.
  @Override
  public void put(String key, byte[] bytes) throws IOException {
    try {
      var _ =
          Threads.awaitAtMost(timeout.multipliedBy(2), IOException.class, () -> send(key, bytes))
              .orElseThrow(
                  () -> new IOException("the backup store %s does not answer".formatted(url)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private PutObjectResponse send(String key, byte[] bytes) throws IOException {
    return call(() ->
        client.putObject(
            it -> it.bucket(bucket).key(prefix + key).contentMD5(Md5Utils.md5AsBase64(bytes)),
            RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream")));
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return call(() -> {
      try {
        return Optional.of(
            client.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + key)).asByteArrayUnsafe());
      } catch (NoSuchKeyException _) {
        return Optional.empty();
      }
    });
  }

  @Override
  public SortedMap<String, Long> list(String folder) throws IOException {
    return call(() -> {
      var sizes = new TreeMap<String, Long>();
      for (ListObjectsV2Response page :
          client.listObjectsV2Paginator(it -> it.bucket(bucket).prefix(prefix + folder + "/"))) {
        if (!isListingOf(prefix + folder + "/", page)) {
          throw new IllegalArgumentException("its reply is not a listing");
        }
        page.contents()
            .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
      }
      return sizes;
    });
  }

  /// The client takes any reply of 200, even a blank one, for a last page.
  private static boolean isListingOf(String folder, ListObjectsV2Response page) {
    return page.isTruncated() != null
        && !(page.isTruncated() && StringUtils.isEmpty(page.nextContinuationToken()))
        && page.contents().stream()
            .allMatch(it -> it.key() != null && it.key().startsWith(folder) && it.size() != null);
  }

  @Override
  public void delete(String key) throws IOException {
    DeleteObjectResponse reply =
        call(() -> client.deleteObject(it -> it.bucket(bucket).key(prefix + key)));
    if (Objects.equals(reply.deleteMarker(), true)) {
      versioned = true;
    }
  }

  /// A bucket that has never had versioning needs no further permission.
  @Override
  public void deleteOldVersions(String folder, Predicate<String> keys) throws IOException {
    if (!versioned) {
      return;
    }
    try {
      for (Version old : oldVersions(folder, keys)) {
        var _ =
            call(() ->
                client.deleteObject(it -> it.bucket(bucket).key(old.key()).versionId(old.id())));
      }
    } catch (IOException failure) {
      throw new IOException(
          "the bucket has versioning, and keeps the deleted backups: %s. Let the key list and delete old versions"
              .formatted(failure.getMessage()),
          failure);
    }
  }

  /// Of the objects that are deleted. The markers come last, since an object returns without its
  /// own.
  private List<Version> oldVersions(String folder, Predicate<String> keys) throws IOException {
    return call(() -> {
      var versions = new ArrayList<Version>();
      var markers = new ArrayList<Version>();
      var deleted = new HashSet<String>();
      for (ListObjectVersionsResponse page :
          client.listObjectVersionsPaginator(
              it -> it.bucket(bucket).prefix(prefix + folder + "/"))) {
        if (page.isTruncated() == null) {
          throw new IllegalArgumentException("its reply is not a listing");
        }
        page.versions().forEach(it -> versions.add(new Version(it.key(), it.versionId())));
        for (DeleteMarkerEntry marker : page.deleteMarkers()) {
          markers.add(new Version(marker.key(), marker.versionId()));
          if (Objects.equals(marker.isLatest(), true)) {
            deleted.add(marker.key());
          }
        }
      }
      return Stream.concat(versions.stream(), markers.stream())
          .filter(it ->
              deleted.contains(it.key())
                  && it.key().startsWith(prefix)
                  && keys.test(it.key().substring(prefix.length())))
          .toList();
    });
  }

  /// A server's message may quote the request's key, so only its code is passed on.
  private <R> R call(Supplier<R> request) throws IOException {
    String failure;
    try {
      return request.get();
    } catch (S3Exception refusal) {
      failure =
          "answered %s (%s)".formatted(refusal.statusCode(), refusal.awsErrorDetails().errorCode());
    } catch (SdkException | UncheckedIOException | IllegalArgumentException e) {
      failure = "cannot be reached: " + e.getMessage();
    }
    throw new IOException("the backup store %s %s".formatted(url, failure));
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
