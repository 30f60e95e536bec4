package depot.cli.drops;

import depot.cli.common.PlanSummaryText;
import depot.cli.drops.FileLoads.FilePart;
import depot.client.LoadClient;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/// One file's load in one partition, compared with the loads that the partition has already. The
/// partition's log decides, but by the time that it refuses one load, others may be open.
///
/// @param sameId the partition's load with this id
/// @param objection why the load may not be opened, if it is new
/// @param sameRows a load that has these very rows under another id, if this one is new
/// @param otherOpen the partition's open loads, if this one is new
record LoadCheck(
    FilePart part,
    LoadManifest manifest,
    Optional<Load> sameId,
    Optional<String> objection,
    Optional<Load> sameRows,
    List<Load> otherOpen) {

  static LoadCheck of(FilePart part, FileLoads files, LoadClient client) throws IOException {
    LoadManifest manifest = files.manifestOf(part);
    Optional<Load> sameId = client.find(part.partition(), manifest);
    if (sameId.isPresent()) {
      return new LoadCheck(part, manifest, sameId, Optional.empty(), Optional.empty(), List.of());
    }
    OptionalInt partition = OptionalInt.of(part.partition());
    boolean unnamed = manifest.id().equals(LoadManifest.UNNAMED);
    // Another sender may open this same load between the calls.
    List<Load> others =
        (unnamed || manifest.period().isPresent()
                ? client.listAll(partition)
                : client.listOpen(partition))
            .stream().filter(load -> !load.id().equals(manifest.id())).toList();
    Optional<String> objection =
        unnamed
            ? Load.objectionToUnnamed(manifest.id(), others)
            : others.stream().flatMap(load -> load.overlapWith(manifest).stream()).findFirst();
    if (unnamed && objection.isEmpty()) {
      objection = client.objectionToNewUnnamed();
    }
    return new LoadCheck(
        part,
        manifest,
        sameId,
        objection.isPresent()
            ? objection
            : client.objectionToExpired(part.partition(), files.shareOf(part).days()),
        client.withHash(part.partition(), manifest.sha256()).stream()
            .filter(load -> !load.id().equals(manifest.id()) && !load.isRetracted())
            .findFirst(),
        others.stream().filter(Load::isOpen).toList());
  }

  /// Why the file must not be sent, and what to do about it.
  Optional<String> refusal() {
    if (sameId.isEmpty()) {
      return objection.map(reason -> part.file() + ": " + reason);
    }
    Load load = sameId.get();
    if (load.isRetracted()) {
      return Optional.of(
          "%s: load '%s' of partition %s was retracted. To save these rows, give a new id with --load"
              .formatted(part.file(), load.id(), load.partition()));
    } else if (load.manifest().hasSameRowsAs(manifest) || mayBeForgotten(load)) {
      return Optional.empty();
    } else if (load.manifest().hasSamePlacesAs(manifest)) {
      return Optional.of(
          "%s has the places of %s, but other weights or dates. To change them, first retract that load with the file and the options that it was ingested with. Then, or if these are new deliveries, give a new id with --load"
              .formatted(part.file(), describe(load)));
    }
    return Optional.of(
        "%s has other rows than %s. If none of them is in that load, give a new id with --load; under a new id every row counts. %s"
            .formatted(
                part.file(),
                describe(load),
                load.hasAllRows()
                    ? "A saved load cannot be changed: to replace it, first retract it with the file as it was"
                    : "Only the file as it was can finish that load; if it is gone, see 'depot loads --close'"));
  }

  /// Only its opening tells a hash that a purge has forgotten from one that is withheld.
  boolean mayBeForgotten(Load load) {
    return load.manifest().lacksHashes() && load.manifest().rows() == manifest.rows();
  }

  boolean isComplete() {
    return sameId.filter(Load::hasAllRows).isPresent();
  }

  static String describe(Load load) {
    return "load '%s' of partition %s, which %s"
        .formatted(
            load.id(),
            load.partition(),
            load.hasAllRows()
                ? "is complete"
                : "has saved " + PlanSummaryText.progress(load.asOpenLoad()));
  }
}
