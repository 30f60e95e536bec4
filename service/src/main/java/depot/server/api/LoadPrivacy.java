package depot.server.api;

import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.OpenLoad;
import depot.server.http.Aliases;
import depot.server.http.HttpCall;
import depot.server.http.Permission;
import depot.store.LoadQuery;
import depot.store.RestoreId;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/// What one caller may learn of loads. The rows of a small load can be guessed from its hashes, of
/// which the default id of earlier releases is one. So a caller that may not see drops gets a hash
/// only if it has stated it, since any load may have few places, and an alias for a small one's id.
///
/// @param aliases empty if the caller may see everything
/// @param sendsRows whether it may ask if a load has a hash, as it must for rows to count once
record LoadPrivacy(Optional<Aliases> aliases, boolean sendsRows) {
  /// Even among four addresses, a load of more rows is one of 2^200.
  private static final int MAX_GUESSABLE_ROWS = 100;

  private static final Pattern HASH = Pattern.compile("\\b([0-9a-f]{32}){1,2}\\b");

  private static final Pattern SHA_256 = Pattern.compile("SHA-256 [0-9a-f]{64}");

  static LoadPrivacy of(HttpCall call) {
    return new LoadPrivacy(call.aliases(), call.has(Permission.INGEST));
  }

  /// The id that a caller means by an id or an alias.
  String idOf(String given) {
    return textOf(given).filter(LoadManifest::isHash).orElse(given);
  }

  boolean isAlias(String given) {
    return textOf(given).isPresent();
  }

  /// What to give as the cursor after a load.
  String cursorAfter(Load last) {
    return shownId(last.asOpenLoad());
  }

  /// One page of a partition's loads. Where a hidden id sorts among known ones would give it away,
  /// a bit at a time, and so would the end of a page. So those come last, in the order of their
  /// aliases, and a cursor is never more than what the caller has been shown.
  ///
  /// @param given as the caller gave it
  /// @param pages the partition's own, in the order of ids
  List<Load> page(LoadQuery given, Function<LoadQuery, List<Load>> pages) {
    if (aliases.isEmpty()) {
      return pages.apply(given);
    }
    Function<String, List<Load>> after =
        id -> pages.apply(new LoadQuery(given.state(), idOf(given.id()), given.sha256(), id));
    boolean amongHidden = isAlias(given.afterId());
    var page = new ArrayList<Load>();
    var hidden = new TreeMap<String, Load>();
    Predicate<Load> visit =
        load -> {
          if (hidesId(load.asOpenLoad())) {
            hidden.put(aliasOf(load.id()), load);
          } else if (!amongHidden && load.id().compareTo(given.afterId()) > 0) {
            page.add(load);
          }
          return page.size() < LoadQuery.MAX_LOADS_PER_PAGE;
        };
    String cursor = amongHidden ? "" : given.afterId();
    if (visitAll(after, cursor, visit) && !cursor.isEmpty()) {
      // The hidden ones before the cursor.
      var _ = visitAll(after, "", load -> load.id().compareTo(cursor) <= 0 && visit.test(load));
    }
    hidden.tailMap(amongHidden ? given.afterId() : "", false).values().stream()
        .limit(LoadQuery.MAX_LOADS_PER_PAGE - page.size())
        .forEach(page::add);
    return page;
  }

  /// Returns false once a visit has.
  private static boolean visitAll(
      Function<String, List<Load>> after, String cursor, Predicate<Load> visit) {
    for (List<Load> page = after.apply(cursor); ; page = after.apply(page.getLast().id())) {
      if (!page.stream().allMatch(visit)) {
        return false;
      } else if (page.size() < LoadQuery.MAX_LOADS_PER_PAGE) {
        return true;
      }
    }
  }

  /// @param given as the caller gave it
  List<Load> shown(List<Load> loads, LoadQuery given) {
    boolean statesHash = HASH.matcher(given.id()).find();
    return loads.stream()
        .filter(_ -> sendsRows || aliases.isEmpty() || given.sha256().isEmpty())
        .filter(load -> sendsRows || !(statesHash && isGuessable(load.asOpenLoad())))
        .map(load -> shown(load, given.id(), !given.sha256().isEmpty()))
        .toList();
  }

  /// A file's shares all have its id, so that is the hash of a load only if the file has no other.
  Load shown(Load load, String givenId, boolean gaveSha256) {
    if (aliases.isEmpty()) {
      return load;
    }
    LoadManifest manifest = load.manifest();
    boolean gaveId = givenId.equals(load.id());
    boolean knowsRows = gaveSha256 || (gaveId && manifest.isNamedByHash());
    return new Load(
        load.partition(),
        knowsRows
            ? manifest
            : manifest.withoutHashes(gaveId ? givenId : shownId(load.asOpenLoad())),
        load.state(),
        load.savedRows(),
        load.rowsBySender());
  }

  List<OpenLoad> shown(List<OpenLoad> loads) {
    return loads.stream()
        .map(load -> new OpenLoad(load.partition(), shownId(load), load.rows(), load.savedRows()))
        .sorted(order())
        .toList();
  }

  /// A plan's JSON, with what may be shown of its open loads and those of its smaller plans. The
  /// rest is copied, since a tree of a large plan would take many times its size.
  byte[] shownInPlan(byte[] json) {
    if (aliases.isEmpty()) {
      return json;
    }
    var shown = new ByteArrayOutputStream();
    int copied = 0;
    try (JsonParser parser = JsonMapper.shared().createParser(json)) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.START_ARRAY) && "openLoads".equals(parser.currentName())) {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          int end = (int) parser.skipChildren().currentLocation().getByteOffset();
          var loads =
              List.of(JsonMapper.shared().readValue(json, start, end - start, OpenLoad[].class));
          if (loads.stream().anyMatch(this::hidesId)) {
            shown.write(json, copied, start - copied);
            shown.writeBytes(JsonMapper.shared().writeValueAsBytes(shown(loads)));
            copied = end;
          }
        }
      }
    }
    if (copied == 0) {
      return json;
    }
    shown.write(json, copied, json.length - copied);
    return shown.toByteArray();
  }

  /// Why a load was not opened or closed, which may name another load or its hash. Only ids have
  /// aliases.
  String shownRefusal(String reason, String givenId) {
    if (aliases.isEmpty()) {
      return reason;
    }
    return HASH.matcher(SHA_256.matcher(reason).replaceAll("another SHA-256"))
        .replaceAll(hash -> hash.group().equals(givenId) ? givenId : aliasOf(hash.group()));
  }

  private static Comparator<OpenLoad> order() {
    return Comparator.comparingInt(OpenLoad::partition).thenComparing(OpenLoad::id);
  }

  private String shownId(OpenLoad load) {
    return hidesId(load) ? aliasOf(load.id()) : load.id();
  }

  private boolean hidesId(OpenLoad load) {
    return isGuessable(load) && (LoadManifest.isHash(load.id()) || RestoreId.matches(load.id()));
  }

  private boolean isGuessable(OpenLoad load) {
    return aliases.isPresent() && load.rows() <= MAX_GUESSABLE_ROWS;
  }

  private String aliasOf(String text) {
    return aliases.map(it -> it.of(text)).orElse(text);
  }

  private Optional<String> textOf(String alias) {
    return aliases.flatMap(it -> it.textOf(alias));
  }
}
