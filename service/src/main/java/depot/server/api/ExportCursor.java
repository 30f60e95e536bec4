package depot.server.api;

import depot.plan.Coverage;
import depot.plan.ShardId;
import java.util.List;
import java.util.Optional;

/// The shard that an export is reading, and where it goes from there. All of it travels in `Link`
/// headers, so any node can serve any page.
///
/// An export of a whole partition reads its shards in order. Without a plan, it pins anew as it
/// comes to each: a large partition takes longer to read than a replica keeps an unused version.
///
/// @param digest that the version must have
/// @param named whether replies name the shard, which they do once its partition has split
/// @param then the next shard to read
/// @param plan the one whose versions are read
record ExportCursor(
    ShardId shard,
    long version,
    Optional<Long> digest,
    boolean named,
    Optional<Integer> then,
    Optional<Long> plan) {

  /// At the first shard of one partition's cut that has a version, and at least this number.
  static Optional<ExportCursor> in(Coverage cut, int from, Optional<Long> plan) {
    List<Coverage.Entry> rest =
        cut.entries().stream()
            .filter(it -> it.shard().number() >= from && (it.version() > 0 || it.shard().isRoot()))
            .toList();
    return rest.stream()
        .findFirst()
        .map(first ->
            new ExportCursor(
                first.shard(),
                first.version(),
                Optional.of(first.digest()).filter(it -> it != 0 || plan.isEmpty()),
                cut.entries().size() > 1,
                rest.stream().skip(1).map(it -> it.shard().number()).findFirst(),
                plan));
  }

  /// The path of the next page, if there is one.
  ///
  /// @param last the last place of this page, if it is full
  Optional<String> next(Optional<String> last) {
    String path = "/v1/partitions/%s/drops?".formatted(shard.partition());
    String ofPlan = plan.map("&plan=%s"::formatted).orElse("");
    return last.map(place ->
            path
                + (named ? "shard=%s&".formatted(shard.number()) : "")
                + "version="
                + version
                + digest.map("&digest=%016x"::formatted).orElse("")
                + then.map(next -> "&then=" + next + ofPlan).orElse("")
                + "&after="
                + place)
        .or(() -> then.map(next -> path + "from=" + next + ofPlan));
  }
}
