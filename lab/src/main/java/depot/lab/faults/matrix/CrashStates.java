package depot.lab.faults.matrix;

import depot.lab.faults.rig.FileTrace.Operation;
import depot.store.DurableFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The states in which a power loss could leave one directory, given a trace of file operations:
/// the method of ALICE (Pillai et al., OSDI 2014) and CrashMonkey (Mohan et al., OSDI 2018).
///
/// It assumes no more than POSIX promises. A write is durable once its file has been synced, and a
/// change of names once its directory has. Until then any of them may be lost, whatever their
/// order, and a write may be torn between sectors. A rename is atomic.
final class CrashStates {
  /// With more changes than this pending, not every subset is tried: only each prefix, each change
  /// alone, and all but each.
  static final int MAX_EXHAUSTIVE_CHANGES = 8;

  private static final int SECTOR_BYTES = 512;

  /// The content of each file, by its path from the disk's root. A directory's is empty.
  record State(SortedMap<Path, Optional<ByteBuffer>> entries) {}

  /// A file or a directory, with its durable content.
  private static final class Inode {
    private final boolean directory;
    private final Map<String, Inode> durableNames = new HashMap<>();
    private final Map<String, Inode> currentNames = new HashMap<>();
    private byte[] durableBytes = new byte[0];

    Inode(boolean directory) {
      this.directory = directory;
    }
  }

  private record Binding(Inode directory, String name, @Nullable Inode target) {
    void applyTo(Map<String, Inode> names) {
      names.compute(name, (_, _) -> target);
    }
  }

  /// A write or a change of size if there are no bindings, else a change of names.
  ///
  /// @param inodes those whose sync makes it durable
  private record Change(Operation operation, List<Inode> inodes, List<Binding> bindings) {
    byte[] applyTo(byte[] content) {
      if (!bindings.isEmpty()) {
        return content;
      }
      int offset = (int) operation.offset();
      byte[] written = operation.bytes();
      int size =
          operation.kind() == 'T' ? offset : Math.max(content.length, offset + written.length);
      byte[] changed = Arrays.copyOf(content, size);
      System.arraycopy(written, 0, changed, offset, written.length);
      return changed;
    }

    /// The write with only its first sectors, or only its last, at each boundary. Zeros that
    /// preallocate a log are torn at the first boundary only.
    List<Change> torn() {
      var parts = new ArrayList<Change>();
      int length = operation.kind() == 'W' ? operation.bytes().length : 0;
      for (int cut = SECTOR_BYTES - (int) (operation.offset() % SECTOR_BYTES);
          cut < length;
          cut += SECTOR_BYTES) {
        parts.addAll(List.of(part(0, cut), part(cut, length)));
        if (Arrays.equals(operation.bytes(), new byte[length])) {
          break;
        }
      }
      return parts;
    }

    private Change part(int from, int to) {
      byte[] bytes = Arrays.copyOfRange(operation.bytes(), from, to);
      return new Change(
          new Operation(
              operation.position(), 'W', operation.inode(), operation.offset() + from, bytes),
          inodes,
          bindings);
    }
  }

  private final Path diskRoot;
  private final Path scope;
  private final Inode root = new Inode(true);
  private final Map<Long, Inode> byNumber = new HashMap<>();
  private final List<Change> pending = new ArrayList<>();

  /// Begins with an empty disk.
  ///
  /// @param scope the directory whose states are wanted, from the disk's root
  CrashStates(Path diskRoot, long rootInode, Path scope) {
    this.diskRoot = diskRoot;
    this.scope = scope;
    byNumber.put(rootInode, root);
  }

  /// Whether the operation is a sync after which some states are no longer possible.
  boolean narrowsStates(Operation operation) {
    Inode synced = byNumber.get(operation.inode());
    return operation.kind() == 'S'
        && relevantChanges().stream().anyMatch(change -> change.inodes.contains(synced));
  }

  void advance(Operation operation) {
    switch (operation.kind()) {
      case 'C', 'D' -> {
        var created = new Inode(operation.kind() == 'D');
        byNumber.put(operation.inode(), created);
        bind(operation, binding(operation.paths().getFirst(), created));
      }
      case 'L' ->
          bind(operation, binding(operation.paths().getLast(), find(operation.paths().getFirst())));
      case 'R' -> {
        Path from = operation.paths().getFirst();
        bind(operation, binding(from, null), binding(operation.paths().getLast(), find(from)));
      }
      case 'U' -> bind(operation, binding(operation.paths().getFirst(), null));
      case 'W', 'T' -> pending.add(new Change(operation, List.of(inode(operation)), List.of()));
      case 'S' -> sync(inode(operation), operation.offset());
      default ->
          throw new IllegalArgumentException("no operation has the kind " + operation.kind());
    }
  }

  /// Gives each state that a power loss could leave now, perhaps more than once.
  ///
  /// @return whether every subset of the pending changes was tried
  boolean forEach(Consumer<State> states) {
    List<Change> changes = relevantChanges();
    int count = changes.size();
    var subsets = new ArrayList<IntPredicate>();
    if (count <= MAX_EXHAUSTIVE_CHANGES) {
      IntStream.range(0, 1 << count).forEach(mask -> subsets.add(i -> (mask >> i & 1) == 1));
    } else {
      IntStream.rangeClosed(0, count)
          .forEach(n -> subsets.addAll(List.of(i -> i < n, i -> i == n, i -> i != n)));
    }
    for (IntPredicate kept : subsets) {
      states.accept(state(IntStream.range(0, count).filter(kept).mapToObj(changes::get).toList()));
    }
    for (int i = 0; i < count; i++) {
      for (Change part : changes.get(i).torn()) {
        var kept = new ArrayList<>(changes);
        kept.set(i, part);
        states.accept(state(kept));
        states.accept(state(kept.subList(0, i + 1)));
      }
    }
    return count <= MAX_EXHAUSTIVE_CHANGES;
  }

  private Inode inode(Operation operation) {
    return Objects.requireNonNull(
        byNumber.get(operation.inode()), "the trace lacks a file's creation");
  }

  private Binding binding(Path path, @Nullable Inode target) {
    return new Binding(find(path.resolveSibling("")), DurableFiles.name(path), target);
  }

  private Inode find(Path path) {
    return path.equals(diskRoot)
        ? root
        : Objects.requireNonNull(
            find(path.resolveSibling("")).currentNames.get(DurableFiles.name(path)),
            path::toString);
  }

  private void bind(Operation operation, Binding... bindings) {
    Arrays.stream(bindings).forEach(binding -> binding.applyTo(binding.directory.currentNames));
    pending.add(
        new Change(
            operation,
            Arrays.stream(bindings).map(Binding::directory).distinct().toList(),
            List.of(bindings)));
  }

  /// A rename between two directories takes the earlier changes of both with it.
  private void sync(Inode inode, long beganAt) {
    var synced = new HashSet<>(Set.of(inode));
    var durable = new ArrayList<Change>();
    for (var changes = pending.reversed().iterator(); changes.hasNext(); ) {
      Change change = changes.next();
      if (change.operation.position() < beganAt && !Collections.disjoint(synced, change.inodes)) {
        synced.addAll(change.inodes);
        durable.add(change);
        changes.remove();
      }
    }
    for (Change change : durable.reversed()) {
      change.bindings.forEach(binding -> binding.applyTo(binding.directory.durableNames));
      change.inodes.getFirst().durableBytes = change.applyTo(change.inodes.getFirst().durableBytes);
    }
  }

  /// The pending changes that can show within the scope.
  private List<Change> relevantChanges() {
    var byInode = new HashMap<Inode, List<Change>>();
    pending.forEach(change ->
        change.inodes.forEach(
            inode -> byInode.computeIfAbsent(inode, _ -> new ArrayList<>()).add(change)));
    var relevant = new TreeMap<Long, Change>();
    collect(root, Path.of(""), byInode, relevant);
    return List.copyOf(relevant.values());
  }

  private void collect(
      Inode inode, Path path, Map<Inode, List<Change>> byInode, Map<Long, Change> relevant) {
    inode.durableNames.forEach((name, child) -> {
      if (inScope(path.resolve(name))) {
        collect(child, path.resolve(name), byInode, relevant);
      }
    });
    for (Change change : byInode.getOrDefault(inode, List.of())) {
      if (change.bindings.isEmpty()) {
        relevant.put(change.operation.position(), change);
      }
      for (Binding binding : change.bindings) {
        if (binding.directory.equals(inode) && inScope(path.resolve(binding.name))) {
          relevant.put(change.operation.position(), change);
          if (binding.target != null) {
            collect(binding.target, path.resolve(binding.name), byInode, relevant);
          }
        }
      }
    }
  }

  private boolean inScope(Path path) {
    return path.startsWith(scope) || scope.startsWith(path);
  }

  private State state(List<Change> kept) {
    var state = new State(new TreeMap<>());
    addTo(state, root, Path.of(""), kept);
    return state;
  }

  private void addTo(State state, Inode inode, Path path, List<Change> kept) {
    if (!inode.directory) {
      byte[] content = inode.durableBytes;
      for (Change change : kept) {
        content = change.inodes.contains(inode) ? change.applyTo(content) : content;
      }
      state.entries.put(path, Optional.of(ByteBuffer.wrap(content)));
      return;
    }
    state.entries.put(path, Optional.empty());
    var names = new HashMap<>(inode.durableNames);
    kept.stream()
        .flatMap(change -> change.bindings.stream())
        .filter(binding -> binding.directory.equals(inode))
        .forEach(binding -> binding.applyTo(names));
    names.forEach((name, child) -> {
      if (inScope(path.resolve(name))) {
        addTo(state, child, path.resolve(name), kept);
      }
    });
  }
}
