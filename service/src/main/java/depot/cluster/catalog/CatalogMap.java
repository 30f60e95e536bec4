package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The whole [ClusterMap], as the catalog keeps it.
///
/// Each record carries the epoch of its last change and none is ever deleted, so the changes since
/// any epoch are found by filtering the records, and no history is kept.
///
/// Epochs fall into *generations*. A catalog that has lost entries [begins the
/// next][MapChange.Outrank], and a map of an earlier generation is replaced whole, since it may
/// have records of those entries.
public final class CatalogMap implements ClusterMap {
  private static final long EPOCHS_PER_GENERATION = 1_000_000_000;

  /// The records that changed after the epoch `since`; all of them if that is 0.
  ///
  /// @param charter the configuration that was fixed when the cluster was founded
  /// @param enrolments the nodes' records
  /// @param identity drawn at random when the cluster was founded
  /// @param growth absent until partitions are added, which needs format level 5
  /// @param backupStore absent below format level 6, and in a later cluster until it has one
  /// @param splits absent if there are none, as below format level 7
  public record Update(
      String identity,
      ClusterConfig charter,
      int formatLevel,
      long since,
      long epoch,
      List<NodeRecord> enrolments,
      List<GroupAssignment> assignments,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PartitionGrowth growth,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupStoreMark backupStore,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<SplitRecord> splits) {
    public Update(
        String identity,
        ClusterConfig charter,
        int formatLevel,
        long since,
        long epoch,
        List<NodeRecord> enrolments,
        List<GroupAssignment> assignments,
        @Nullable PartitionGrowth growth,
        @Nullable BackupStoreMark backupStore) {
      this(
          identity,
          charter,
          formatLevel,
          since,
          epoch,
          enrolments,
          assignments,
          growth,
          backupStore,
          null);
    }

    public Update(
        String identity,
        ClusterConfig charter,
        int formatLevel,
        long since,
        long epoch,
        List<NodeRecord> enrolments,
        List<GroupAssignment> assignments,
        @Nullable PartitionGrowth growth) {
      this(identity, charter, formatLevel, since, epoch, enrolments, assignments, growth, null);
    }
  }

  private final String identity;
  private final ClusterConfig config;
  private final @Nullable PartitionGrowth growth;
  private final @Nullable BackupStoreMark backupStore;
  private final int formatLevel;
  private final long epoch;
  private final SortedMap<String, NodeRecord> nodeRecords;
  private final SortedMap<GroupId, GroupAssignment> assignments;
  private final ShardSplits splits;

  /// 0 until it is first asked for.
  private volatile int digest;

  private CatalogMap(
      Update update,
      SortedMap<String, NodeRecord> nodeRecords,
      SortedMap<GroupId, GroupAssignment> assignments,
      ShardSplits splits) {
    this.identity = update.identity();
    this.config = update.charter();
    this.growth = update.growth();
    this.backupStore = update.backupStore();
    this.formatLevel = update.formatLevel();
    this.epoch = update.epoch();
    this.nodeRecords = new TreeMap<>(nodeRecords);
    this.assignments = new TreeMap<>(assignments);
    update.enrolments().forEach(record -> this.nodeRecords.put(record.member().id(), record));
    update.assignments().forEach(record -> this.assignments.put(record.group(), record));
    this.splits = splits.updatedBy(update, this.assignments);
    for (GroupAssignment record : update.assignments()) {
      if (!isPlanned(record.group()) || !this.nodeRecords.keySet().containsAll(record.hosts())) {
        throw new IllegalArgumentException(
            "%s names a group or a node that is not on the map".formatted(record));
      }
    }
  }

  public static CatalogMap of(Update whole) {
    if (whole.since() != 0) {
      throw new IllegalArgumentException("not a whole map: it follows epoch " + whole.since());
    }
    return new CatalogMap(
        whole, Collections.emptySortedMap(), Collections.emptySortedMap(), ShardSplits.NONE);
  }

  /// This map brought up to date; or itself if the update is old, foreign or leaves a gap.
  public CatalogMap updatedBy(Update update) {
    boolean follows =
        update.identity().equals(identity) && update.since() <= epoch && epoch < update.epoch();
    if (!follows) {
      return this;
    }
    return update.since() == 0
        ? of(update)
        : new CatalogMap(update, nodeRecords, assignments, splits);
  }

  /// What a node needs whose map has that epoch.
  public Update since(long theirEpoch) {
    long known = generationOf(theirEpoch) < generation() ? 0 : theirEpoch;
    return new Update(
        identity,
        config,
        formatLevel,
        known,
        epoch,
        nodeRecords.values().stream().filter(record -> record.epoch() > known).toList(),
        assignments.values().stream().filter(record -> record.epoch() > known).toList(),
        growth,
        backupStore,
        splits.records().stream().filter(record -> record.epoch() > known).toList());
  }

  public long generation() {
    return generationOf(epoch);
  }

  static long generationOf(long epoch) {
    return epoch / EPOCHS_PER_GENERATION;
  }

  /// This map, as the first of a later generation.
  CatalogMap inGeneration(long later) {
    long first = later * EPOCHS_PER_GENERATION;
    return updatedBy(
        new Update(
            identity,
            config,
            formatLevel,
            epoch,
            first,
            List.of(),
            List.of(),
            growth,
            backupStore));
  }

  /// The groups of an earlier map that the catalog has forgotten: this one lacks them, or has
  /// placed them anew.
  public List<GroupId> groupsForgottenSince(CatalogMap earlier) {
    if (earlier.generation() >= generation()) {
      return List.of();
    }
    return earlier.assignments().stream()
        .filter(was ->
            assignment(was.group())
                .map(now ->
                    was.founded()
                        && !now.founded()
                        && generationOf(now.epoch()) > earlier.generation())
                .orElse(true))
        .map(GroupAssignment::group)
        .toList();
  }

  /// Tells two maps of one epoch apart. Every version must get the same, so it takes only hashes
  /// that Java specifies, and never gains a field.
  int digest() {
    if (digest == 0) {
      int sum = Objects.hash(formatLevel, partitions(), plannedPartitions(), backupStore().claim());
      for (NodeRecord node : nodeRecords.values()) {
        sum =
            Objects.hash(
                sum, node.member().id(), node.epoch(), node.standing().name(), node.away());
      }
      for (GroupAssignment group : assignments.values()) {
        sum = Objects.hash(sum, group.epoch(), group.replicas(), group.target(), group.founded());
      }
      digest = sum;
    }
    return digest;
  }

  /// The next epoch's map, with records that carry that epoch; or this one if there are none.
  ///
  /// @throws IllegalArgumentException if a group would have two replicas on one machine
  CatalogMap with(List<NodeRecord> records, List<GroupAssignment> assigned) {
    if (records.isEmpty() && assigned.isEmpty()) {
      return this;
    }
    CatalogMap next =
        updatedBy(
            new Update(
                identity,
                config,
                formatLevel,
                epoch,
                epoch + 1,
                records,
                assigned,
                growth,
                backupStore));
    assigned.forEach(next::requireDistinctMachines);
    records.forEach(
        record -> assignmentsOf(record.member().id()).forEach(next::requireDistinctMachines));
    return next;
  }

  private void requireDistinctMachines(GroupAssignment group) {
    for (List<String> nodes : List.of(group.replicas(), group.target())) {
      if (nodes.stream().map(node -> requireNode(node).member().machine()).distinct().count()
          < nodes.size()) {
        throw new IllegalArgumentException(
            "two of %s, which hold group %s, would share a machine"
                .formatted(nodes, group.group()));
      }
    }
  }

  /// Whether no single machine holds a majority of these nodes. Every configuration through which a
  /// group passes during a move must satisfy this, unless the cluster keeps single copies.
  public boolean majoritySpansMachines(List<String> nodes) {
    return config.replicas() == 1 || majoritySpans(nodes, Member::machine);
  }

  /// Whether no zone holds a majority of these nodes.
  public boolean majoritySpansZones(List<String> nodes) {
    return majoritySpans(nodes, Member::zone);
  }

  private boolean majoritySpans(List<String> nodes, Function<Member, String> place) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                node -> member(node).map(place).orElse(""), Collectors.counting()))
        .values()
        .stream()
        .allMatch(count -> 2 * count <= nodes.size());
  }

  /// The next epoch's map, at another format level.
  CatalogMap atFormatLevel(int level) {
    return updatedBy(
        new Update(
            identity, config, level, epoch, epoch + 1, List.of(), List.of(), growth, backupStore));
  }

  /// The next epoch's map, with more partitions planned or open.
  CatalogMap with(PartitionGrowth grown) {
    return updatedBy(
        new Update(
            identity,
            config,
            formatLevel,
            epoch,
            epoch + 1,
            List.of(),
            List.of(),
            grown,
            backupStore));
  }

  /// The next epoch's map, with records that carry that epoch; or this one if there are none.
  CatalogMap withSplits(List<SplitRecord> added) {
    return added.isEmpty()
        ? this
        : updatedBy(
            new Update(
                identity,
                config,
                formatLevel,
                epoch,
                epoch + 1,
                List.of(),
                List.of(),
                growth,
                backupStore,
                added));
  }

  /// Also those that are not open yet.
  public Collection<SplitRecord> splits() {
    return splits.records();
  }

  /// Whether a split is still adding the group, which holds nothing and which nothing needs yet.
  public boolean isUnopenedChild(GroupId group) {
    return shardOf(group).filter(shard -> !shard.isRoot()).isPresent() && !isOpen(group);
  }

  /// The shard's split, whether or not it is open.
  public Optional<SplitRecord> splitOf(ShardId shard) {
    return splits.of(shard);
  }

  @Override
  public ShardTree tree(int partition) {
    return splits.tree(partition);
  }

  @Override
  public List<ShardId> plannedShards() {
    return Stream.concat(
            IntStream.range(0, plannedPartitions()).mapToObj(ShardId::root),
            splits.records().stream().flatMap(split -> split.parent().children().stream()))
        .toList();
  }

  /// How many more shards may split before the cluster has all the groups that it can.
  public int splitsLeft() {
    return Math.max(
        0, (ClusterConfig.MAX_GROUPS - plannedPartitions()) / 2 - splits.records().size());
  }

  CatalogMap withBackupStore(BackupStoreMark mark) {
    return updatedBy(
        new Update(
            identity, config, formatLevel, epoch, epoch + 1, List.of(), List.of(), growth, mark));
  }

  @Override
  public BackupStoreMark backupStore() {
    return backupStore == null ? BackupStoreMark.NONE : backupStore;
  }

  @Override
  public int formatLevel() {
    return formatLevel;
  }

  @Override
  public String identity() {
    return identity;
  }

  public ClusterConfig config() {
    return config;
  }

  /// Whether every partition that the cluster was founded with has been placed.
  public boolean formed() {
    return assignments.size() > config.partitions();
  }

  /// The groups of planned partitions that have not had a leader yet, whether placed or not.
  public List<GroupId> unfoundedAdditions() {
    return IntStream.range(partitions(), plannedPartitions())
        .mapToObj(this::shards)
        .flatMap(List::stream)
        .map(this::groupOf)
        .filter(group -> assignment(group).filter(GroupAssignment::founded).isEmpty())
        .toList();
  }

  /// Whether the group is the catalog's, or that of a shard that is planned or open.
  boolean isPlanned(GroupId group) {
    return shardOf(group)
        .map(it ->
            it.isRoot() ? it.partition() < plannedPartitions() : splitOf(it.parent()).isPresent())
        .orElse(true);
  }

  /// The records of all nodes, including removed ones.
  public Collection<NodeRecord> nodeRecords() {
    return Collections.unmodifiableCollection(nodeRecords.values());
  }

  public Optional<NodeRecord> nodeRecord(String id) {
    return Optional.ofNullable(nodeRecords.get(id));
  }

  /// The assignments of all groups, starting with the catalog's.
  public Collection<GroupAssignment> assignments() {
    return Collections.unmodifiableCollection(assignments.values());
  }

  public Optional<GroupAssignment> assignment(GroupId group) {
    return Optional.ofNullable(assignments.get(group));
  }

  /// The groups that a node should host.
  public List<GroupAssignment> assignmentsOf(String id) {
    return assignments.values().stream()
        .filter(group -> group.replicas().contains(id) || group.target().contains(id))
        .toList();
  }

  /// The nodes with these names, which assignments name.
  public List<Member> requireMembers(List<String> ids) {
    return ids.stream().map(id -> requireNode(id).member()).toList();
  }

  /// The record of a node that an assignment names.
  public NodeRecord requireNode(String id) {
    return Objects.requireNonNull(nodeRecords.get(id), id);
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public Space space() {
    return config.space();
  }

  @Override
  public int partitions() {
    return growth == null ? config.partitions() : growth.open();
  }

  @Override
  public PartitionGrowth growth() {
    return growth == null ? ClusterMap.super.growth() : growth;
  }

  @Override
  public int copiesToSave() {
    return config.replicas() / 2 + 1;
  }

  @Override
  public List<Member> members() {
    return nodeRecords.values().stream()
        .filter(record -> record.standing().member())
        .map(NodeRecord::member)
        .toList();
  }

  @Override
  public List<Member> formerMembers() {
    return nodeRecords.values().stream()
        .filter(record -> !record.standing().member())
        .map(NodeRecord::member)
        .toList();
  }

  @Override
  public List<Member> membersWith(NodeRole role) {
    return nodeRecords.values().stream()
        .filter(record -> record.usable() && record.member().has(role))
        .map(NodeRecord::member)
        .toList();
  }

  @Override
  public Optional<Member> member(String id) {
    return nodeRecord(id).map(NodeRecord::member);
  }

  @Override
  public boolean isLeaving(String id) {
    return nodeRecord(id).filter(record -> record.standing() != NodeState.ACTIVE).isPresent();
  }

  @Override
  public List<Member> replicas(GroupId group) {
    return assignment(group).map(GroupAssignment::hosts).orElse(List.of()).stream()
        .map(id -> requireNode(id).member())
        .toList();
  }
}
