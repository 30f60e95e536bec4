package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.load.Load;
import depot.load.LoadManifest;
import depot.server.http.Aliases;
import depot.store.LoadQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// RM4: nothing in a list says where a hidden id sorts among the caller's own.
class LoadPrivacyTest {
  private static final int PAGE = LoadQuery.MAX_LOADS_PER_PAGE;

  private final Aliases aliases = new Aliases("secret");
  private final LoadPrivacy privacy = new LoadPrivacy(Optional.of(aliases), true);
  private final List<String> own = ids("%08x", 2 * PAGE + 7);
  private final List<String> hidden = ids("%08x" + "0".repeat(24), PAGE + 9);
  private final TreeSet<String> all =
      new TreeSet<>(Stream.concat(own.stream(), hidden.stream()).toList());

  @Test
  void fullPagesHaveTheKnownIdsAndThenTheAliasesInTheirOwnOrder() {
    var listed = new ArrayList<>(page(""));
    while (listed.size() % PAGE == 0 && listed.size() < 2 * all.size()) {
      listed.addAll(page(listed.getLast()));
    }

    assertThat(listed)
        .isEqualTo(Stream.concat(own.stream(), hidden.stream().map(aliases::of).sorted()).toList());
  }

  @Test
  void anAliasIsComparedWithNoKnownId() {
    for (String id : List.of(hidden.getFirst(), hidden.getLast())) {
      assertThat(page(aliases.of(id))).allMatch(privacy::isAlias);
    }
  }

  @Test
  void aRefusalHasNoAliasOfAHash() {
    String id = hidden.getFirst();
    String reason = "load '%s' has 1 with SHA-256 %s.".formatted(id, "ab".repeat(32));

    assertThat(privacy.shownRefusal(reason, "other"))
        .isEqualTo("load '%s' has 1 with another SHA-256.".formatted(aliases.of(id)));
    assertThat(new LoadPrivacy(Optional.empty(), true).shownRefusal(reason, id)).isEqualTo(reason);
  }

  private static List<String> ids(String format, int count) {
    return IntStream.range(0, count).mapToObj(it -> format.formatted(it * 1000)).toList();
  }

  private List<String> page(String after) {
    return privacy.page(new LoadQuery("", "", "", after), this::stored).stream()
        .map(privacy::cursorAfter)
        .toList();
  }

  private List<Load> stored(LoadQuery query) {
    return all.tailSet(query.afterId(), false).stream()
        .limit(PAGE)
        .map(id -> new LoadManifest(id, 1, 1, "ab".repeat(32), false))
        .map(it -> new Load(0, it, Load.State.COMPLETE, 1, new LinkedHashMap<>()))
        .toList();
  }
}
