package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import depot.cluster.rpc.GroupId;
import depot.legacy.OldLevels;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/// A command that changes the [CatalogMap]. Applying one twice is the same as applying it once.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
public sealed interface MapChange {
  /// @throws IllegalArgumentException if the change is refused, with the reason
  CatalogMap applyTo(CatalogMap map);

  /// @param lastPlan the id of the newest plan at this place in the catalog's log
  default CatalogMap applyTo(CatalogMap map, long lastPlan) {
    return applyTo(map);
  }

  /// The [format level][FormatLevels] that introduced it. It is not appended below that level.
  default int formatLevel() {
    return FormatLevels.FIRST;
  }

  /// The first command of a cluster. Once there is a map, it does nothing.
  @JsonTypeName("found-cluster")
  record Found(String identity, ClusterConfig charter, List<Member> founders) implements MapChange {
    public CatalogMap firstMap() {
      List<String> ids = founders.stream().map(Member::id).toList();
      List<NodeRecord> records =
          founders.stream()
              .map(node -> new NodeRecord(node, NodeState.ACTIVE, false, DiskLevel.AMPLE, 1))
              .toList();
      var catalog = new GroupAssignment(GroupId.CATALOG, ids, ids, true, 1);
      int level = FormatLevels.newestCommonTo(founders);
      return CatalogMap.of(
          new CatalogMap.Update(identity, charter, level, 0, 1, records, List.of(catalog), null));
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      return map;
    }
  }

  /// Registers a node that is new, has returned, or has changed its description.
  @JsonTypeName("join")
  record Join(Member member) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      member.formatLevels().require(map.formatLevel(), member.id());
      NodeState standing =
          map.nodeRecord(member.id()).map(NodeRecord::standing).orElse(NodeState.ACTIVE);
      return withNode(map, member, standing, false);
    }
  }

  /// A group's leader asks that a silent node be replaced.
  ///
  /// @param seenEpoch of the node's record; a report made before it last joined is ignored
  @JsonTypeName("mark-away")
  record MarkAway(String node, long seenEpoch) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      NodeRecord known = known(map, node);
      return known.epoch() == seenEpoch
          ? withNode(map, known.member(), known.standing(), true)
          : map;
    }
  }

  /// A node reports how much room its disk has. It reports again while its record differs.
  @JsonTypeName("report-disk")
  record ReportDisk(String node, DiskLevel disk) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      NodeRecord known = known(map, node);
      var record =
          new NodeRecord(known.member(), known.standing(), known.away(), disk, map.epoch() + 1);
      return known.disk() == disk ? map : map.with(List.of(record), List.of());
    }
  }

  /// Sets a node's state, at the operator's request. The record gets a new epoch even if the state
  /// stays, so that no earlier command that is still on its way can undo this one.
  ///
  /// @param seenEpoch of the node's record; the command is refused if that has changed since
  @JsonTypeName("set-node-state")
  record SetNodeState(String node, NodeState standing, long seenEpoch) implements MapChange {
    public static SetNodeState on(CatalogMap map, String node, NodeState standing) {
      return new SetNodeState(node, standing, known(map, node).epoch());
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      NodeRecord known = known(map, node);
      if (known.epoch() != seenEpoch) {
        throw new IllegalArgumentException(
            "the record of %s has changed meanwhile: ask again".formatted(node));
      }
      List<GroupAssignment> held = map.assignmentsOf(node);
      if (standing == NodeState.REMOVED && !held.isEmpty()) {
        throw new IllegalArgumentException(
            "%s still holds %s replicas: drain it first".formatted(node, held.size()));
      }
      if (standing == NodeState.DRAINING && !known.standing().member()) {
        throw new IllegalArgumentException("%s is already %s".formatted(node, known.standing()));
      }
      if (standing == NodeState.DRAINING) {
        PlacementPolicy.requirePlacementWithout(map, node);
      }
      boolean away = known.away() || standing == NodeState.LOST;
      return map.with(
          List.of(new NodeRecord(known.member(), standing, away, known.disk(), map.epoch() + 1)),
          List.of());
    }
  }

  /// Places groups, starts moves or cancels them. A step made from an outdated record is skipped,
  /// and so is one that adds a node that has been removed since.
  @JsonTypeName("place-groups")
  record PlaceGroups(List<Step> steps) implements MapChange {
    /// @param seenEpoch of the group's record; 0 if it has none
    public record Step(GroupId group, long seenEpoch, List<String> target) {}

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      long now = map.epoch() + 1;
      var assigned = new ArrayList<GroupAssignment>();
      for (Step step : steps) {
        Optional<GroupAssignment> current = map.assignment(step.group());
        List<String> hosts = current.map(GroupAssignment::hosts).orElse(List.of());
        if (step.target().stream()
            .anyMatch(node -> !known(map, node).standing().member() && !hosts.contains(node))) {
          continue;
        }
        if (current.isEmpty() && map.isPlanned(step.group())) {
          assigned.add(new GroupAssignment(step.group(), step.target(), step.target(), false, now));
        } else if (current.isPresent() && current.get().epoch() == step.seenEpoch()) {
          assigned.add(current.get().withTarget(step.target(), now));
        }
      }
      return map.with(List.of(), assigned);
    }
  }

  /// A leader reports that these groups have elected their first leader.
  @JsonTypeName("groups-founded")
  record Founded(List<GroupId> groups) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      long now = map.epoch() + 1;
      return map.with(
          List.of(),
          groups.stream()
              .flatMap(group -> map.assignment(group).stream())
              .filter(held -> !held.founded())
              .map(held ->
                  new GroupAssignment(held.group(), held.replicas(), held.target(), true, now))
              .toList());
    }
  }

  /// Changes nothing, and is refused unless the group's record is still the one seen.
  @JsonTypeName("confirm-placement")
  record Confirm(GroupId group, long seenEpoch) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      if (map.assignment(group).filter(held -> held.epoch() == seenEpoch).isEmpty()) {
        throw new IllegalArgumentException(
            "group %s has changed since epoch %s".formatted(group, seenEpoch));
      }
      return map;
    }
  }

  /// Changes nothing, and is refused unless the node is still declared lost.
  @JsonTypeName("confirm-lost")
  record ConfirmLost(String node) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      if (known(map, node).standing() != NodeState.LOST) {
        throw new IllegalArgumentException(node + " is not declared lost");
      }
      return map;
    }
  }

  /// A leader reports that its group now consists of the target in the record seen.
  @JsonTypeName("group-moved")
  record Moved(GroupId group, long seenEpoch) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      return map.with(
          List.of(),
          map.assignment(group).stream()
              .filter(held -> held.epoch() == seenEpoch && held.moving())
              .map(held ->
                  new GroupAssignment(group, held.target(), held.target(), true, map.epoch() + 1))
              .toList());
    }
  }

  /// Some node has a map of this epoch that the catalog does not remember. The catalog's own then
  /// [begins a generation][CatalogMap] beyond it, and so replaces it on every node.
  @JsonTypeName("outrank")
  record Outrank(long forgottenEpoch) implements MapChange {
    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      long forgotten = CatalogMap.generationOf(forgottenEpoch);
      return map.generation() > forgotten ? map : map.inGeneration(forgotten + 1);
    }
  }

  /// Lets writers use a higher format level. Members that are away count too: they may come back.
  @JsonTypeName("raise-format-level")
  record RaiseFormatLevel(int level) implements MapChange {
    @Override
    public CatalogMap applyTo(CatalogMap map) {
      if (!isDue(map)) {
        return map;
      }
      map.members().forEach(node -> node.formatLevels().require(level, node.id()));
      CatalogMap raised = map.atFormatLevel(level);
      return !OldLevels.recordsBackupStore(map.formatLevel()) && OldLevels.recordsBackupStore(level)
          ? raised.withBackupStore(BackupStoreMark.UNKNOWN)
          : raised;
    }

    /// From level 4, a partition that is not recorded as founded has taken no command. Earlier
    /// releases did not wait for that record, so the level does.
    public boolean isDue(CatalogMap map) {
      return level > map.formatLevel()
          && (!OldLevels.recordsFoundings(level)
              || map.assignments().stream().allMatch(GroupAssignment::founded));
    }
  }

  /// The operator asks for this many partitions in all.
  @JsonTypeName("plan-partitions")
  record PlanPartitions(int partitions) implements MapChange {
    /// Partitions cannot be taken away again, so a mistyped number must not overwhelm the nodes.
    public static final int MAX_MEAN_REPLICAS_PER_NODE = 2_000;

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      if (partitions == map.plannedPartitions()) {
        return map;
      } else if (partitions < map.plannedPartitions()) {
        throw new IllegalArgumentException(
            "the cluster has or is getting %s partitions, and that number cannot fall to %s"
                .formatted(map.plannedPartitions(), partitions));
      } else if (!map.splits().isEmpty()
          && partitions + 2 * map.splits().size() > ClusterConfig.MAX_GROUPS) {
        throw new IllegalArgumentException(
            "splits have added %s shards, so the cluster cannot have over %s partitions"
                .formatted(
                    2 * map.splits().size(), ClusterConfig.MAX_GROUPS - 2 * map.splits().size()));
      } else if (!map.formed()) {
        throw new IllegalArgumentException("the cluster is still forming: see 'depot status'");
      }
      var growth =
          new PartitionGrowth(
              partitions, map.partitions(), map.growth().earlier(), map.growth().erasures());
      long nodes = map.members().stream().filter(node -> node.has(NodeRole.DATA)).count();
      if ((long) partitions * map.config().replicas() > nodes * MAX_MEAN_REPLICAS_PER_NODE) {
        throw new IllegalArgumentException(
            "%s partitions would give each of the %s data nodes over %s replicas: add nodes first"
                .formatted(partitions, nodes, MAX_MEAN_REPLICAS_PER_NODE));
      }
      return map.with(growth);
    }
  }

  /// Opens the planned partitions, if this many are still planned and all have been founded.
  @JsonTypeName("open-partitions")
  record OpenPartitions(int partitions) implements MapChange {
    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      return applyTo(map, 0);
    }

    @Override
    public CatalogMap applyTo(CatalogMap map, long lastPlan) {
      boolean due =
          partitions > map.partitions()
              && partitions == map.plannedPartitions()
              && map.unfoundedAdditions().isEmpty();
      return due ? map.with(map.growth().openedAfter(lastPlan)) : map;
    }
  }

  /// Plans the children of shards; see [SplitRecord]. A step is skipped if its shard is not
  /// planned, has a split already, or would take the cluster past [a limit][CatalogMap#splitsLeft].
  ///
  /// @param steps each before those of its children
  @JsonTypeName("split-shards")
  record SplitShards(List<Split> steps) implements MapChange {
    public record Split(int partition, int shard, long id, long bytes, long childBytes) {
      public Split(int partition, int shard, long id) {
        this(partition, shard, id, 0, 0);
      }

      public Split {
        if (partition < 0 || !new ShardId(partition, shard).mayHaveChildren()) {
          throw new IllegalArgumentException(
              "shard %s of partition %s cannot split".formatted(shard, partition));
        }
      }
    }

    public SplitShards {
      steps = List.copyOf(steps);
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      var added = new TreeMap<ShardId, SplitRecord>();
      for (Split step : steps) {
        var split =
            new SplitRecord(
                step.partition(),
                step.shard(),
                step.id(),
                step.bytes(),
                step.childBytes(),
                map.epoch() + 1);
        ShardId shard = split.parent();
        if (map.formed()
            && added.size() < map.splitsLeft()
            && map.splitOf(shard).isEmpty()
            && (map.isPlanned(map.groupOf(shard))
                || (!shard.isRoot() && added.containsKey(shard.parent())))) {
          added.putIfAbsent(shard, split);
        }
      }
      return map.withSplits(List.copyOf(added.values()));
    }

    /// Why a step was skipped, if one was.
    Optional<String> obstacleIn(CatalogMap after) {
      for (Split step : steps) {
        var shard = new ShardId(step.partition(), step.shard());
        Optional<SplitRecord> split = after.splitOf(shard);
        if (split.isEmpty()) {
          return Optional.of(
              "partition %s cannot split: the cluster is still forming, or has %s groups"
                  .formatted(shard, ClusterConfig.MAX_GROUPS));
        } else if (split.get().id() != step.id()) {
          return Optional.of("partition %s has other children already".formatted(shard));
        }
      }
      return Optional.empty();
    }
  }

  /// See [PartitionGrowth#erasures].
  @JsonTypeName("record-erasure")
  record RecordErasure(long erasure) implements MapChange {
    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      return map.growth().partitionsAt(erasure).isPresent()
          ? map
          : map.with(map.growth().withErasure(erasure));
    }
  }

  /// Says how many partitions there were when a backup's plans were published.
  @JsonTypeName("restore-partition-counts")
  record RestorePartitionCounts(List<PartitionGrowth.EarlierCount> counts) implements MapChange {
    public RestorePartitionCounts {
      counts = List.copyOf(counts);
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      PartitionGrowth growth = map.growth().after(counts);
      return growth.equals(map.growth()) ? map : map.with(growth);
    }
  }

  /// See [ClusterMap#backupStore].
  @JsonTypeName("record-backup-store")
  record RecordBackupStore(BackupStoreMark mark) implements MapChange {
    public RecordBackupStore {
      Objects.requireNonNull(mark, "mark");
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }

    @Override
    public CatalogMap applyTo(CatalogMap map) {
      return map.backupStore().hasReached(mark) ? map : map.withBackupStore(mark);
    }
  }

  private static NodeRecord known(CatalogMap map, String node) {
    return map.nodeRecord(node)
        .orElseThrow(() -> new IllegalArgumentException("there is no node '%s'".formatted(node)));
  }

  private static CatalogMap withNode(
      CatalogMap map, Member member, NodeState standing, boolean away) {
    DiskLevel disk = map.nodeRecord(member.id()).map(NodeRecord::disk).orElse(DiskLevel.AMPLE);
    boolean same =
        map.nodeRecord(member.id())
            .filter(
                known -> known.equals(new NodeRecord(member, standing, away, disk, known.epoch())))
            .isPresent();
    var record = new NodeRecord(member, standing, away, disk, map.epoch() + 1);
    return same ? map : map.with(List.of(record), List.of());
  }
}
