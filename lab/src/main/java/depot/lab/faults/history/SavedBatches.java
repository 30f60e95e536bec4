package depot.lab.faults.history;

import static depot.lab.faults.history.Promise.NEVER_WRONG;
import static depot.lab.faults.history.Promise.SAVED_ONCE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ShardId;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// What each version of each shard holds, according to the acknowledgments.
///
/// The traffic ends by sending every batch again until it is acknowledged. So a batch whose reply
/// was lost learns its version, and one that the cluster lost is exposed by getting a second
/// version. If the cluster never recovers, some stay unanswered, and may [fill a gap][#fillGaps].
/// The versions of a split partition that no reply names are found by [SplitHistory].
final class SavedBatches {
  /// What made a version: a batch, or a removal.
  ///
  /// @param drops those that it adds
  /// @param first the first attempt to send it
  /// @param acknowledgment the earliest to arrive
  record Batch(
      long version, Drops drops, HttpExchangeRecord first, HttpExchangeRecord acknowledgment) {}

  /// The choices that are tried for one plan's gaps.
  private static final int MAX_FILLINGS = 10_000;

  private static final String RETRACT = "/retract";
  private static final String ERASURES = "/erasures/";
  private static final String EXPIRIES = "/expiries/";

  private final NavigableMap<ShardId, NavigableMap<Long, Batch>> byShard =
      new ConcurrentSkipListMap<>();
  private final Set<Integer> splitPartitions = new TreeSet<>();
  private int seals;
  private final Space space;
  private final List<Batch> unanswered = new ArrayList<>();
  private final Consumer<Violation> report;

  SavedBatches(History history, Consumer<Violation> report) {
    this.space = history.space();
    this.report = report;
    history.exchanges().stream()
        .filter(exchange -> exchange.method().equals("PUT") || isRemoval(exchange))
        // A 429 says that its request saved nothing, so it must explain no version.
        .filter(exchange -> exchange.status() != 429)
        .collect(groupingBy(HttpExchangeRecord::target, LinkedHashMap::new, toList()))
        .values()
        .forEach(this::add);
  }

  NavigableMap<Long, Batch> versionsOf(ShardId shard) {
    return byShard.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  List<ShardId> shardsOf(int partition) {
    return List.copyOf(
        byShard.subMap(ShardId.root(partition), ShardId.root(partition + 1)).keySet());
  }

  /// Enters the seals and the erasures of the partitions that have split, and checks the order of
  /// every shard's versions.
  ///
  /// @param entries those of all plans
  void followSplits(List<ObservedPlan.Entry> entries) {
    byShard.keySet().stream()
        .filter(it -> !it.isRoot())
        .forEach(it -> splitPartitions.add(it.partition()));
    entries.stream()
        .filter(it -> it.shards().size() > 1)
        .forEach(it -> splitPartitions.add(it.partition()));
    for (int partition : splitPartitions) {
      seals +=
          new SplitHistory(
                  this,
                  partition,
                  entries.stream().filter(it -> it.partition() == partition).toList(),
                  space)
              .complete(report);
    }
    byShard.values().forEach(this::checkOrder);
  }

  int seals() {
    return seals;
  }

  int count() {
    return byShard.values().stream().mapToInt(NavigableMap::size).sum();
  }

  /// How many batches and removals got no answer, even at the end. Each may have made a version.
  int unanswered(int partition) {
    return (int) unanswered.stream().filter(it -> partitionOf(it.first) == partition).count();
  }

  /// Gives unanswered batches the versions of a plan that no acknowledgment names, if some choice
  /// makes the plan true. That choice then binds every other plan.
  void fillGaps(List<ObservedPlan.Entry> entries, BooleanSupplier isTrue) {
    if (entries.stream().anyMatch(entry -> firstGap(entry).isPresent())) {
      var _ = fill(entries, isTrue, new AtomicInteger(MAX_FILLINGS));
    }
  }

  private boolean fill(
      List<ObservedPlan.Entry> entries, BooleanSupplier isTrue, AtomicInteger triesLeft) {
    if (entries.isEmpty()) {
      return isTrue.getAsBoolean();
    }
    ObservedPlan.Entry entry = entries.getFirst();
    OptionalLong gap = firstGap(entry);
    if (gap.isEmpty()) {
      return countAt(entry) == entry.drops() + entry.leftOut()
          && fill(entries.subList(1, entries.size()), isTrue, triesLeft);
    }
    NavigableMap<Long, Batch> versions = versionsOf(ShardId.root(entry.partition()));
    for (int index = 0; index < unanswered.size(); index++) {
      Batch batch = unanswered.get(index);
      long version = gap.getAsLong();
      if (partitionOf(batch.first) == entry.partition()
          && triesLeft.decrementAndGet() >= 0
          && versions.tailMap(version, false).values().stream()
              .noneMatch(later -> later.acknowledgment.endedMicros() < batch.first.sentMicros())) {
        unanswered.remove(index);
        versions.put(version, new Batch(version, batch.drops, batch.first, batch.acknowledgment));
        if (fill(entries, isTrue, triesLeft)) {
          return true;
        }
        versions.remove(version);
        unanswered.add(index, batch);
      }
    }
    return false;
  }

  private OptionalLong firstGap(ObservedPlan.Entry entry) {
    if (splitPartitions.contains(entry.partition())) {
      return OptionalLong.empty();
    }
    NavigableMap<Long, Batch> versions = versionsOf(ShardId.root(entry.partition()));
    return LongStream.rangeClosed(1, entry.version())
        .filter(version -> !versions.containsKey(version))
        .findFirst();
  }

  /// Whether any partition from `first` on had acknowledged a change before some time.
  boolean anyAcknowledgedFrom(int first, long micros) {
    return byShard.tailMap(ShardId.root(first)).values().stream()
        .flatMap(versions -> versions.values().stream())
        .anyMatch(batch -> batch.acknowledgment.endedMicros() < micros);
  }

  Collection<Batch> upTo(ObservedPlan.Entry entry) {
    return shardsOf(entry.partition()).stream()
        .flatMap(it -> versionsOf(it).headMap(entry.versionOf(it.number()), true).values().stream())
        .toList();
  }

  List<Drops> dropsAt(ObservedPlan.Entry entry) {
    return shardsOf(entry.partition()).stream()
        .flatMap(it -> dropsAt(it, entry.versionOf(it.number())).stream())
        .toList();
  }

  long countAt(ObservedPlan.Entry entry) {
    return dropsAt(entry).stream().mapToLong(Drops::size).sum();
  }

  /// A plan states only for the whole partition how many drops it leaves out.
  boolean hasCountsOfShards(ObservedPlan.Entry entry) {
    return entry.shards().stream()
        .allMatch(it -> {
          long leftOut =
              countAt(new ShardId(entry.partition(), it.number()), it.version()) - it.drops();
          return 0 <= leftOut && leftOut <= entry.leftOut();
        });
  }

  /// The drops of each batch up to a version, without those that removals up to it took. Unlike a
  /// partition, it knows which batch each drop came from.
  private List<Drops> dropsAt(ShardId shard, long version) {
    var retracted = new HashSet<String>();
    var erasedLater = new HashSet<List<Double>>();
    var left = new ArrayList<Drops>();
    long firstDay = 0;
    for (Batch batch : versionsOf(shard).headMap(version, true).descendingMap().values()) {
      String target = pathOf(batch.first);
      if (target.endsWith(RETRACT)) {
        retracted.add(target);
      } else if (target.contains(ERASURES)) {
        erasedLater.add(box(batch.first));
      } else if (target.contains(EXPIRIES)) {
        YearMonth kept = YearMonth.parse(target.substring(target.lastIndexOf('/') + 1));
        firstDay = Math.max(firstDay, kept.atDay(1).toEpochDay());
      } else if (!retracted.contains(target + RETRACT)) {
        left.add(remaining(batch.drops, erasedLater, firstDay));
      }
    }
    return left;
  }

  long countAt(ShardId shard, long version) {
    return dropsAt(shard, version).stream().mapToLong(Drops::size).sum();
  }

  /// A shard that is not listed is at version 0.
  Collection<Batch> after(ObservedPlan.Entry entry) {
    return shardsOf(entry.partition()).stream()
        .flatMap(
            it -> versionsOf(it).tailMap(entry.versionOf(it.number()), false).values().stream())
        .toList();
  }

  /// @param attempts all under one id, in the order sent. Other content follows an acknowledgment.
  private void add(List<HttpExchangeRecord> attempts) {
    HttpExchangeRecord first = attempts.getFirst();
    Optional<Drops> drops =
        isRemoval(first) ? Optional.of(Drops.of(Points.of(space))) : parse(first.request());
    HttpExchangeRecord earliest = null;
    for (HttpExchangeRecord attempt : attempts) {
      int due = drops.isEmpty() ? 400 : attempt.request().equals(first.request()) ? 200 : 409;
      if (attempt.status() != due && !attempt.inconclusive()) {
        Promise promise = due == 409 ? SAVED_ONCE : NEVER_WRONG;
        report.accept(promise.broken("%s should be %d: %s", attempt, due, attempt.response()));
      } else if (attempt.status() == 200) {
        checkSameAnswer(earliest == null ? attempt : earliest, attempt);
        if (earliest == null || attempt.endedMicros() < earliest.endedMicros()) {
          earliest = attempt;
        }
      }
    }
    if (earliest != null) {
      enter(new Batch(answer(earliest).path("version").asLong(), drops.get(), first, earliest));
    } else if (drops.isPresent() && attempts.stream().allMatch(HttpExchangeRecord::inconclusive)) {
      var never =
          new HttpExchangeRecord(
              first.node(), first.method(), first.target(), "", 0, Long.MAX_VALUE, 0, "");
      unanswered.add(new Batch(0, drops.get(), first, never));
    }
  }

  private void checkSameAnswer(HttpExchangeRecord one, HttpExchangeRecord other) {
    if (!answer(one).equals(answer(other))) {
      report.accept(
          SAVED_ONCE.broken("%s said %s, but %s said %s", one, answer(one), other, answer(other)));
    }
  }

  private void enter(Batch batch) {
    int partition = partitionOf(batch.first);
    JsonNode answer = answer(batch.acknowledgment);
    if (answer.path("partition").asInt(-1) != partition
        || (!isRemoval(batch.first) && answer.path("drops").asLong(-1) != batch.drops.size())
        || batch.version < 1) {
      report.accept(
          NEVER_WRONG.broken(
              "%s of %d drops said %s", batch.acknowledgment, batch.drops.size(), answer));
    }
    Batch rival =
        versionsOf(new ShardId(partition, answer.path("shard").asInt(0)))
            .putIfAbsent(batch.version, batch);
    if (rival != null) {
      report.accept(
          SAVED_ONCE.broken(
              "both %s and %s got version %d",
              rival.acknowledgment, batch.acknowledgment, batch.version));
    }
  }

  /// A batch first sent after another was acknowledged must come after it.
  private void checkOrder(NavigableMap<Long, Batch> batches) {
    Batch lastSent = null;
    for (Batch batch : batches.values()) {
      if (lastSent != null && batch.acknowledgment.endedMicros() < lastSent.first.sentMicros()) {
        report.accept(
            SAVED_ONCE.broken(
                "%s got version %d, and the later %s got %d",
                batch.acknowledgment, batch.version, lastSent.first, lastSent.version));
      }
      if (lastSent == null || batch.first.sentMicros() > lastSent.first.sentMicros()) {
        lastSent = batch;
      }
    }
  }

  /// Each removal that was answered must have said how many drops it took. Call it once the gaps
  /// are filled, since a removal above a gap cannot be checked.
  void checkRemovedCounts() {
    var dueByReply = new LinkedHashMap<HttpExchangeRecord, Long>();
    var aboveGaps = new HashSet<HttpExchangeRecord>();
    byShard.forEach((shard, versions) -> {
      for (Batch removal : versions.values()) {
        if (isRemoval(removal.first) && removal.acknowledgment.status() == 200) {
          if (versions.headMap(removal.version, true).size() < removal.version) {
            aboveGaps.add(removal.acknowledgment);
          }
          dueByReply.merge(
              removal.acknowledgment,
              countAt(shard, removal.version - 1) - countAt(shard, removal.version),
              Long::sum);
        }
      }
    });
    dueByReply.keySet().removeAll(aboveGaps);
    dueByReply.forEach((reply, due) -> {
      if (answer(reply).path("removed").asLong(-1) != due) {
        report.accept(
            Promise.EXACT.broken(
                "%s should remove %d drops, and said %s", reply, due, answer(reply)));
      }
    });
  }

  static boolean isErasure(HttpExchangeRecord exchange) {
    return exchange.target().contains(ERASURES);
  }

  static boolean isRemoval(HttpExchangeRecord exchange) {
    return pathOf(exchange).endsWith(RETRACT)
        || exchange.target().contains(ERASURES)
        || exchange.target().contains(EXPIRIES);
  }

  private static int partitionOf(HttpExchangeRecord exchange) {
    return Integer.parseInt(exchange.target().split("/", -1)[3]);
  }

  private static String pathOf(HttpExchangeRecord exchange) {
    return exchange.target().split("\\?", 2)[0];
  }

  /// The clients erase only boxes: the least x and y, then the greatest.
  private static List<Double> box(HttpExchangeRecord erasure) {
    JsonNode ring = JsonMapper.shared().readTree(erasure.request()).at("/coordinates/0/0");
    return Stream.of("/0/0", "/0/1", "/2/0", "/2/1").map(at -> ring.at(at).asDouble()).toList();
  }

  /// @param firstDay the first that has not expired
  private Drops remaining(Drops drops, Set<List<Double>> boxes, long firstDay) {
    if (boxes.isEmpty() && !drops.isDated()) {
      return drops;
    }
    int xAxis = space == Space.GEO ? 1 : 0;
    var left = new Drops.Builder(space, drops.size());
    for (int drop = 0; drop < drops.size(); drop++) {
      double x = drops.places().coordinate(drop, xAxis);
      double y = drops.places().coordinate(drop, 1 - xAxis);
      boolean gone = drops.day(drop) != Days.NONE && drops.day(drop) < firstDay;
      for (List<Double> box : boxes) {
        gone |= x >= box.get(0) && y >= box.get(1) && x <= box.get(2) && y <= box.get(3);
      }
      if (!gone) {
        left.add(drops, drop, drop + 1);
      }
    }
    return left.build();
  }

  private static JsonNode answer(HttpExchangeRecord exchange) {
    return JsonMapper.shared().readTree(exchange.response());
  }

  /// Reads the clients' own CSV, whose columns are the axes in order, and then perhaps a weight and
  /// a date. Empty if a row is bad.
  private Optional<Drops> parse(String csv) {
    var drops = new Drops.Builder(space, 16);
    int axes = space.axes();
    for (String row : csv.lines().skip(1).toList()) {
      String[] fields = row.split(",", -1);
      double[] place = Arrays.stream(fields, 0, axes).mapToDouble(Double::parseDouble).toArray();
      if (!Arrays.stream(place).allMatch(Double::isFinite)) {
        return Optional.empty();
      } else if (fields.length == axes) {
        drops.add(place, 0, 1, Weights.UNIT);
      } else {
        long weight = new BigDecimal(fields[axes]).movePointRight(3).longValueExact();
        drops.add(place, 0, 1, weight, (int) LocalDate.parse(fields[axes + 1]).toEpochDay());
      }
    }
    return Optional.of(drops.build());
  }
}
