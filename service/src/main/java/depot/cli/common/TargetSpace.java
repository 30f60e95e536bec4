package depot.cli.common;

import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.geometry.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// The space that files are read for: a cluster's, a plan's, or that of the drops. It is looked up
/// only when a file could be read in two ways, so as a rule never. Safe for any number of threads.
public final class TargetSpace implements BooleanSupplier {
  /// Gives nothing if the space cannot be known yet.
  public interface Lookup {
    Optional<Space> find() throws IOException;
  }

  private final Lookup lookup;
  private @Nullable Space assumed;

  public TargetSpace(Lookup lookup) {
    this.lookup = lookup;
  }

  public static Lookup of(ClusterOptions cluster) {
    return () -> {
      try (ClusterConnection connection = cluster.connect()) {
        return Optional.of(new PartitionClient(connection).shape().space());
      }
    };
  }

  /// Whether it is Euclidean. An unknown one is assumed to be `geo`.
  @Override
  public synchronized boolean getAsBoolean() {
    if (assumed == null) {
      try {
        assumed = lookup.find().orElse(Space.GEO);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return assumed != Space.GEO;
  }

  synchronized void requireAsAssumed(Space actual) {
    if (assumed == Space.GEO && actual != Space.GEO) {
      throw new IllegalArgumentException(
          "the sites or polygons were read as places on the Earth, but the drops are of space %s; if all are on one plane, give --columns x=x,y=y"
              .formatted(actual));
    }
  }
}
