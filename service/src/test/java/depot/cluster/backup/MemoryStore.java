package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/// Objects on the heap, with a hook that runs before each call.
final class MemoryStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  volatile Runnable beforeCall = () -> {};

  /// Says which object a read or a listing fails to find, though it is there.
  volatile Predicate<String> readMisses = _ -> false;

  volatile Predicate<String> listingMisses = _ -> false;

  @Override
  public void put(String key, byte[] bytes) {
    beforeCall.run();
    objects.put(key, bytes);
  }

  @Override
  public Optional<byte[]> get(String key) {
    beforeCall.run();
    return Optional.ofNullable(objects.get(key)).filter(_ -> !readMisses.test(key));
  }

  @Override
  public SortedMap<String, Long> list(String folder) {
    beforeCall.run();
    var sizes = new TreeMap<String, Long>();
    objects
        .subMap(folder + "/", folder + "0")
        .forEach((key, bytes) -> sizes.put(key, (long) bytes.length));
    sizes.keySet().removeIf(listingMisses);
    return sizes;
  }

  @Override
  public void delete(String key) {
    beforeCall.run();
    objects.remove(key);
  }
}
