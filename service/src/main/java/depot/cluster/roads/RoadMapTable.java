package depot.cluster.roads;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.CatalogTable;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.rpc.JsonCodec;
import depot.formats.RoadMapListing;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The catalog's list of road maps. Each command's reply is the whole list.
public final class RoadMapTable implements CatalogTable {
  public static final String NAME = "roads";

  /// Of maps, and of the names of each.
  static final int MAX_ENTRIES = 64;

  /// An entry of the log. With neither field it only reads.
  ///
  /// @param add its names are taken from any other map. It is ignored beyond [#MAX_ENTRIES]
  /// @param remove a hash
  /// @param seenChanges if given, it is ignored unless the state has this many. It then counts as a
  ///   change even if the list stays, so that no earlier command that is on its way can undo it
  record Command(
      Optional<RoadMapListing> add,
      Optional<String> remove,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long seenChanges) {
    static final Command READ = new Command(Optional.empty(), Optional.empty());

    Command(Optional<RoadMapListing> add, Optional<String> remove) {
      this(add, remove, null);
    }
  }

  /// @param changes how many commands have changed the list, which orders two replies
  record State(long changes, List<RoadMapListing> maps) {
    static final State FIRST = new State(0, List.of());
  }

  private State state = State.FIRST;

  @Override
  public int validate(byte[] command) {
    return JsonCodec.decodeStored(command, Command.class).seenChanges == null
        ? FormatLevels.RELEASE_0_2
        : FormatLevels.RELEASE_0_3;
  }

  @Override
  public byte[] apply(byte[] bytes, LeaderTime time) {
    Command command = JsonCodec.decodeStored(bytes, Command.class);
    if (command.seenChanges != null && command.seenChanges != state.changes) {
      return JsonCodec.encode(state);
    }
    var maps = new TreeMap<String, RoadMapListing>();
    state.maps.forEach(map -> maps.put(map.hash(), map));
    command.remove.ifPresent(maps::remove);
    command.add.ifPresent(added -> {
      maps.replaceAll((_, map) ->
          map.withNames(map.names().stream().filter(name -> !added.answersTo(name)).toList()));
      maps.merge(
          added.hash(),
          added,
          (old, _) ->
              added.withNames(
                  Stream.concat(old.names().stream(), added.names().stream()).toList()));
    });
    List<RoadMapListing> next = List.copyOf(maps.values());
    if ((command.seenChanges != null || !next.equals(state.maps))
        && next.size() <= MAX_ENTRIES
        && next.stream().allMatch(map -> map.names().size() <= MAX_ENTRIES)) {
      state = new State(state.changes + 1, next);
    }
    return JsonCodec.encode(state);
  }

  @Override
  public byte[] save() {
    return state.equals(State.FIRST) ? new byte[0] : JsonCodec.encodeChecked(state);
  }

  @Override
  public void restore(byte[] saved) {
    state = JsonCodec.decodeStored(saved, State.class);
  }
}
