package depot.cluster.archive;

import depot.cluster.archive.PartitionRecords.Snapshot;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.partition.Marks;
import depot.cluster.partition.Marks.Mark;
import depot.cluster.partition.ShardStates;
import depot.cluster.rpc.Timeouts;
import depot.cluster.tree.AggregationTree;
import depot.cluster.tree.AggregationTree.PinOrder;
import depot.cluster.tree.Findings;
import depot.cut.Cut;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.raft.WitnessRecord;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Compares partitions with the catalog's [PartitionRecords], from any node.
public final class RecordCheck implements CompleteCuts {
  private static final Logger log = LoggerFactory.getLogger(RecordCheck.class);

  private final Topology topology;
  private final PlanArchive archive;
  private final PlanChainClient chain;
  private final AggregationTree tree;
  private final AtomicReference<Supplier<Marks>> unrecorded;

  RecordCheck(
      Topology topology,
      PlanArchive archive,
      PlanChainClient chain,
      AggregationTree tree,
      AtomicReference<Supplier<Marks>> unrecorded) {
    this.unrecorded = unrecorded;
    this.topology = topology;
    this.archive = archive;
    this.chain = chain;
    this.tree = tree;
  }

  Snapshot submit(RecordCommand command, Duration timeout) throws ArchiveUnavailableException {
    return Objects.requireNonNull(
        chain.submit(new PlanChainCommand.OnRecords(command), timeout).records());
  }

  PlanChainClient chain() {
    return chain;
  }

  Snapshot read(Duration timeout) throws ArchiveUnavailableException {
    return submit(new RecordCommand.Read(null), timeout);
  }

  /// This node's plans and exports must also descend from these versions, which are known from
  /// outside the cluster.
  public void alsoHoldPlansTo(Supplier<Marks> versions) {
    unrecorded.set(versions);
  }

  /// The records, and those versions. A node that lacks a catalog must not use up its look at the
  /// versions, so they come second; if the catalog has since recorded their loss, it refuses the
  /// plan.
  Snapshot readForPlan(Duration timeout) throws ArchiveUnavailableException {
    return withUnrecorded(read(timeout), _ -> true);
  }

  private Snapshot withUnrecorded(Snapshot records, IntPredicate partitions) {
    List<Mark> all =
        Stream.concat(
                records.marks().list().stream(),
                Objects.requireNonNull(unrecorded.get()).get().list().stream()
                    .filter(it -> partitions.test(it.partition())))
            .distinct()
            .toList();
    return records.withMarks(new Marks(all));
  }

  /// Whether the catalog lists a partition that a restore has yet to finish.
  public boolean isRestoring() throws ArchiveUnavailableException {
    return !read(Timing.CLIENT_READ).restoring().isEmpty();
  }

  /// Whether the catalog has recorded a change in any partition.
  public boolean hasAnyVersion() throws ArchiveUnavailableException {
    return read(Timing.CLIENT_READ).marks().list().stream().anyMatch(mark -> mark.version() > 0);
  }

  /// Compares pinned versions. Only the shards that have changed since their marks are asked.
  Comparison compare(Coverage cut, Snapshot records, Deadline deadline) {
    Set<Mark> pinned = Set.copyOf(Marks.of(cut).list());
    var others =
        new Marks(records.marks().list().stream().filter(it -> !pinned.contains(it)).toList());
    Coverage changed = cut.restrictedToShards(others.shards());
    CoveredResult<Marks> answer = tree.comparePinned(changed, others, deadline);
    SortedSet<Integer> compared = cut.partitions();
    compared.removeAll(changed.partitionsIncompleteIn(answer.coverage()));
    Marks beyond = others.restrictedTo(cut.partitions()).outside(cut.shards());
    Marks gone = ofShardsThatAreGone(beyond);
    // The cut is older than the others, and must be pinned again.
    compared.removeAll(beyond.outside(gone.shards()).partitions());
    return withUnopened(
        noted(new Comparison(records, cut.restrictedTo(compared), answer.result().plus(gone))));
  }

  /// Those of some marks of open partitions whose shards the catalog does not have.
  Marks ofShardsThatAreGone(Marks marks) {
    return unknownToMap(marks).list().isEmpty() || !topology.confirmPartitions()
        ? Marks.NONE
        : unknownToMap(marks);
  }

  private Marks unknownToMap(Marks marks) {
    ClusterMap map = topology.map();
    return new Marks(
        marks.list().stream()
            .filter(it -> !map.tree(it.partition()).has(it.shard().number()))
            .toList());
  }

  ClusterMap map() {
    return topology.map();
  }

  int knownSplits() {
    return topology.map().openSplits();
  }

  /// The partitions of which a cut may lack a shard that was open when it began. A cut finds such
  /// shards by their parents' seals, so this matters only if a seal was lost.
  ///
  /// @param knownSplits by the map that it began with
  /// @param records read since it began
  Set<Integer> pinnedByOldMap(Coverage cut, int knownSplits, Snapshot records) {
    int splits = Objects.requireNonNullElse(records.splits(), 0);
    if (splits <= knownSplits) {
      return Set.of();
    }
    if (knownSplits() < splits && !topology.confirmPartitions()) {
      return cut.partitions();
    }
    ClusterMap map = topology.map();
    SortedSet<Integer> outdated = cut.partitions();
    outdated.removeIf(it -> cut.entriesOf(it).size() == map.shards(it).size());
    return outdated;
  }

  /// Makes the losses that were found stay until they are accepted. A digest has no batch ids, so a
  /// new batch with the rows of a lost one would otherwise pass for it.
  private Comparison noted(Comparison found) {
    Marks losses = found.unnotedLosses();
    try {
      if (!losses.list().isEmpty()) {
        var _ = submit(new RecordCommand.Advance(found.records().serial(), losses), Timeouts.CALL);
      }
    } catch (ArchiveUnavailableException e) {
      log.debug("The next comparison will note a loss: {}", e.getMessage());
    }
    return found;
  }

  /// A survey whose records have every note that a comparison beside it may add.
  Comparison surveyLosses(SortedSet<Integer> partitions) throws ArchiveUnavailableException {
    Comparison found = noted(survey(partitions, Timing.CLIENT_COMMIT));
    return found.unnotedLosses().list().isEmpty()
        ? found
        : survey(partitions, Timing.CLIENT_COMMIT);
  }

  /// A partition that has a mark and is not open was lost with the map, and has yet to be added
  /// again.
  private Comparison withUnopened(Comparison found) {
    Marks marks = found.records().marks();
    if (marks.partitions().tailSet(topology.map().partitions()).isEmpty()
        || !topology.confirmPartitions()) {
      return found;
    }
    var lacking = new HashSet<>(found.lacking().list());
    lacking.addAll(
        marks.restrictedTo(marks.partitions().tailSet(topology.map().partitions())).list());
    return new Comparison(found.records(), found.compared(), new Marks(List.copyOf(lacking)));
  }

  /// Compares the versions that the partitions' leaders have. It pins none, since each pin would
  /// push out that of an old plan, and keep its runs on the disks.
  Comparison survey(SortedSet<Integer> partitions, Duration timeout)
      throws ArchiveUnavailableException {
    Snapshot records = read(timeout);
    CoveredResult<Findings> answer =
        tree.surveyLeaders(partitions, records.marks(), Timeouts.after(timeout));
    ShardStates states = answer.result().states();
    Marks gone =
        ofShardsThatAreGone(
            records.marks().restrictedTo(partitions).plus(states.childrenOfSeals()));
    return new Comparison(
        records,
        answer.coverage(),
        answer.result().lacking().plus(states.brokenLineages(answer.coverage())).plus(gone));
  }

  SortedSet<Integer> partitions(IntPredicate wanted) {
    return IntStream.range(0, topology.map().partitions())
        .filter(wanted)
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public Cut pinAll(Duration queryTimeout) throws IOException {
    return pinUnless(Comparison::missing, PinOrder.ROOT_FIRST, queryTimeout);
  }

  @Override
  public Cut pinAllDespiteLosses(Duration queryTimeout) throws IOException {
    return pinUnless(Comparison::restoring, PinOrder.ROOT_FIRST_DESPITE_LOSSES, queryTimeout);
  }

  private Cut pinUnless(
      Function<Comparison, Set<Integer>> unusable, PinOrder order, Duration queryTimeout)
      throws IOException {
    if (!topology.confirmPartitions()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    DropSource drops = tree.drops();
    // A caller that keeps trying through an outage then leaves no pins.
    Comparison leaders = survey(drops.partitions(), Timing.CLIENT_READ);
    requireWhole(leaders, unusable, drops);
    requireNoneBeyond(drops.partitions().size(), leaders.records());

    Coverage pinned =
        tree.pin(drops.partitions(), order, Timeouts.after(Timing.CLIENT_COMMIT)).coverage();
    requireWhole(
        compare(pinned, leaders.records(), Timeouts.after(Timing.CLIENT_READ)), unusable, drops);
    Deadline queries = Timeouts.after(queryTimeout);
    return new Cut(drops, pinned, queries, queries.secondsLeft());
  }

  /// The states of a partition's open shards, as their leaders have them.
  Optional<ShardStates> statesOf(int partition) {
    return Optional.of(
            tree.surveyLeaders(
                new TreeSet<>(Set.of(partition)), Marks.NONE, Timeouts.after(Timing.CLIENT_COMMIT)))
        .filter(found -> !found.coverage().entries().isEmpty())
        .map(found -> found.result().states());
  }

  /// A cut of one partition, with each shard's seal and lineage. Empty unless all its shards
  /// answer, and agree. It needs no catalog, and is yet to be [compared][#objectionTo].
  public Optional<CoveredResult<ShardStates>> pinPartition(int partition, Duration timeout) {
    return pinPartition(partition, PinOrder.ROOT_FIRST, timeout);
  }

  Optional<CoveredResult<ShardStates>> pinPartition(
      int partition, PinOrder order, Duration timeout) {
    return Optional.of(tree.pin(Set.of(partition), order, Timeouts.after(timeout)))
        .filter(cut -> !cut.coverage().entries().isEmpty());
  }

  /// @throws IOException if the cluster has lost partitions beyond so many, and has yet to open
  ///   them again
  public void requireNoneBeyond(int partitions) throws IOException {
    requireNoneBeyond(partitions, read(Timing.CLIENT_READ));
  }

  private static void requireNoneBeyond(int partitions, Snapshot records) throws IOException {
    SortedSet<Integer> beyond = records.marks().partitions().tailSet(partitions);
    if (!beyond.isEmpty()) {
      throw new IOException(
          "partition %s is still being added; see 'depot status'".formatted(beyond.first()));
    }
  }

  private static void requireWhole(
      Comparison found, Function<Comparison, Set<Integer>> unusable, DropSource drops)
      throws IOException {
    List<MissingPartitions> causes = found.causesAmong(unusable.apply(found));
    if (!causes.isEmpty()) {
      throw new IOException(causes.getLast().detail());
    }
    SortedSet<Integer> silent = new TreeSet<>(drops.partitions());
    silent.removeAll(found.compared().partitions());
    if (!silent.isEmpty()) {
      throw new IOException("partitions %s are unavailable; see 'depot status'".formatted(silent));
    }
  }

  /// Records each sound partition's version, as a plan does.
  public void recordAll() throws ArchiveUnavailableException {
    Comparison found = noted(survey(partitions(_ -> true), Timing.CLIENT_COMMIT));
    found.causesAmong(found.lacking().partitions()).forEach(it -> log.warn("{}", it.detail()));
    RecordCommand.Advance advance = found.advance();
    if (!advance.marks().list().isEmpty()) {
      var _ = submit(advance, Timing.CLIENT_COMMIT);
    }
  }

  /// Records that a partition lacks changes whose versions are not known, and returns whether the
  /// catalog has confirmed that.
  public boolean recordLoss(ShardId shard, WitnessRecord witness) {
    Mark loss = Mark.ofLoss(shard, witness.markTerm(), witness.markIndex());
    try {
      if (!submit(new RecordCommand.Read(shard.partition()), Timeouts.CALL)
          .marks()
          .list()
          .contains(loss)) {
        log.warn("Partition {} goes on without its latest entries", shard);
        var _ = submit(RecordCommand.AcceptLoss.adding(new Marks(List.of(loss))), Timeouts.CALL);
      }
      return true;
    } catch (ArchiveUnavailableException _) {
      return false;
    }
  }

  /// Records the loss of versions that are known from outside the cluster, as when the catalog's
  /// disks have gone back with the partitions'.
  ///
  /// @param known without any whose loss has been accepted
  /// @return whether all could be compared
  public boolean recordLossesAmong(Marks known) throws ArchiveUnavailableException {
    Marks open = known.restrictedTo(partitions(_ -> true));
    CoveredResult<Marks> answer =
        tree.compareLeaders(open.partitions(), open, Timeouts.after(Timing.CLIENT_READ));
    SortedSet<Integer> absent = known.partitions();
    absent.removeAll(open.partitions());
    var lost = new ArrayList<>(answer.result().list());
    lost.addAll(known.restrictedTo(absent).list());
    lost.addAll(ofShardsThatAreGone(open).list());
    if (!lost.isEmpty()) {
      var _ = submit(RecordCommand.AcceptLoss.adding(new Marks(lost)), Timing.CLIENT_COMMIT);
    }
    return answer.coverage().partitions().equals(open.partitions());
  }

  /// Those of some versions whose loss, by the records alone, cannot have been accepted.
  public Marks neverGivenUp(Marks known) throws ArchiveUnavailableException {
    Snapshot records = read(Timing.CLIENT_READ);
    return Objects.equals(records.anyLoss(), false) ? known : beyond(records, known);
  }

  /// Those of some versions that are above all of their partitions' marks.
  public Marks unrecordedAmong(Marks known) throws ArchiveUnavailableException {
    return beyond(read(Timing.CLIENT_READ), known);
  }

  private static Marks beyond(Snapshot records, Marks known) {
    var newest = new HashMap<ShardId, Long>();
    records.marks().list().forEach(it -> newest.put(it.shard(), it.version()));
    return new Marks(
        known.list().stream()
            .filter(it -> it.version() > newest.getOrDefault(it.shard(), 0L))
            .toList());
  }

  /// The versions to disown: those of some lost marks, and the lost ones that listed plans cover. A
  /// plan that cannot be read in time is passed over.
  Marks lostVersions(Marks recorded) throws ArchiveUnavailableException {
    var lost = new HashSet<>(recorded.list());
    lost.removeIf(Mark::standsForLoss);
    SortedSet<Integer> doubted = recorded.partitions();
    Deadline deadline = Timeouts.after(Timing.CLIENT_READ);
    for (PlanListing plan : archive.listAll(Timing.CLIENT_READ)) {
      if (doubted.isEmpty() || deadline.passed()) {
        break;
      }
      Marks covered = versionsOf(plan).restrictedTo(doubted);
      CoveredResult<Marks> lacking = tree.compareLeaders(covered.partitions(), covered, deadline);
      lost.addAll(lacking.result().list());
      // One that descends from a plan's version descends from those of all earlier plans.
      doubted.removeAll(lacking.coverage().partitions());
      doubted.addAll(lacking.result().partitions());
    }
    return new Marks(List.copyOf(lost));
  }

  /// The newest versions of some partitions in the listed plans. A restored plan leaves no mark.
  ///
  /// @throws ArchiveUnavailableException if one cannot be read, and is not lost for good
  Marks versionsInPlans(Set<Integer> partitions) throws ArchiveUnavailableException {
    Marks versions = Marks.NONE;
    for (PlanListing plan : archive.listAll(Timing.CLIENT_COMMIT)) {
      try {
        Coverage covered = archive.readWithoutRows(plan, Timing.CLIENT_COMMIT).coverage();
        versions =
            versions.plus(Marks.of(covered).restrictedTo(partitions).outside(versions.shards()));
        if (plan.header().isWholePlan()) {
          break;
        }
      } catch (ArchiveUnavailableException e) {
        if (!archive.isLost(plan)) {
          throw e;
        }
      }
    }
    return new Marks(versions.list().stream().filter(it -> it.version() > 0).toList());
  }

  private Marks versionsOf(PlanListing plan) {
    try {
      return Marks.of(archive.readWithoutRows(plan, Timeouts.CALL).coverage());
    } catch (ArchiveUnavailableException e) {
      log.warn(
          "Plan {} may cover lost versions, but cannot be read: {}", plan.id(), e.getMessage());
      return Marks.NONE;
    }
  }

  /// For the status.
  ///
  /// @param hasLeader a partition without one is not waited for
  /// @throws ArchiveUnavailableException unless it is known whether any is missing
  public List<MissingPartitions> missing(IntPredicate hasLeader)
      throws ArchiveUnavailableException {
    int open = topology.map().partitions();
    SortedSet<Integer> asked = partitions(hasLeader);
    Comparison found = withUnopened(noted(survey(asked, Timing.Archive.COUNT_TIMEOUT)));
    if (topology.map().partitions() > open) {
      // Those that have opened meanwhile were neither asked, nor listed as unopened.
      return missing(hasLeader);
    }
    asked.removeAll(found.compared().partitions());
    if (found.missing().isEmpty()
        && !Collections.disjoint(asked, found.records().marks().partitions())) {
      throw new ArchiveUnavailableException(
          "the leader of partition %s does not answer".formatted(asked.first()));
    }
    return found.causesAmong(found.missing());
  }

  /// Why a pinned partition must not be exported as whole, if it must not. Without a catalog there
  /// is no objection: that is when drops must be rescued.
  ///
  /// @param onUnchecked is run if the catalog does not answer
  public Optional<String> objectionTo(Coverage pinned, Runnable onUnchecked)
      throws ArchiveUnavailableException {
    Snapshot records = Snapshot.NONE;
    try {
      int partition = pinned.partitions().first();
      records =
          withUnrecorded(
              submit(new RecordCommand.Read(partition), Timing.CLIENT_READ), it -> it == partition);
    } catch (ArchiveUnavailableException e) {
      log.warn("An export was not compared with the catalog's record: {}", e.getMessage());
      onUnchecked.run();
    }
    Comparison found =
        compare(pinned, records, Timeouts.after(Timing.CLIENT_READ))
            .without(pinnedByOldMap(pinned, knownSplits(), records));
    if (found.compared().entries().isEmpty() && found.lacking().list().isEmpty()) {
      throw new ArchiveUnavailableException(
          "no replica of partition %s answers".formatted(pinned.partitions().first()));
    }
    return found.causesAmong(pinned.partitions()).stream()
        .map(MissingPartitions::detail)
        .findFirst();
  }
}
