package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.cluster.backup.BackupDefects;
import depot.cluster.backup.BackupJob;
import depot.cluster.backup.BackupSummary;
import depot.cluster.backup.Backups;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot backups`.
@Command(
    name = "backups",
    mixinStandardHelpOptions = true,
    description =
        "Lists, takes and restores the backups in the nodes' --backup-store. It needs an administrator's token.")
public final class BackupsCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "list",
      mixinStandardHelpOptions = true,
      description = "Lists the backups, the newest last.")
  int list(@Mixin ClusterOptions cluster) throws IOException {
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      Backups.Listing listing = new BackupJobClient(connection, terminal).list();
      terminal.result(
          "%6s  %-20s  %-11s  %10s  %15s  %6s  %16s"
              .formatted("ID", "TAKEN", "SPACE", "PARTITIONS", "DROPS", "PLANS", "BYTES"));
      for (BackupSummary it : listing.backups()) {
        terminal.result(
            "%6d  %-20s  %-11s  %10d  %,15d  %6d  %,16d"
                .formatted(
                    it.id(),
                    it.takenAt(),
                    it.space(),
                    it.partitions(),
                    it.drops(),
                    it.plans(),
                    it.bytes()));
      }
      listing.backups().forEach(backup -> warnOfDefects(backup, terminal));
      if (listing.owned()) {
        listing
            .problem()
            .ifPresent(it -> warn(terminal, "the scheduled backups have stopped: " + it));
      } else {
        warn(
            terminal,
            "%s belongs to another cluster, so this one takes no backups"
                .formatted(listing.store()));
      }
    }
    return ExitCode.DONE;
  }

  // --full gains a backup that shares no file with the others, and so no later damage to them. Off,
  // because it sends every byte again. Turn it on for a second copy of every file. See
  // journal/decisions/cluster-backups.md.
  @Command(
      name = "take",
      mixinStandardHelpOptions = true,
      description = "Takes a backup now, with every batch and plan so far.")
  int take(
      @Mixin ClusterOptions cluster,
      @Option(names = "--full", description = "Sends every file, even those that the store has.")
          boolean full)
      throws IOException {
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      BackupSummary backup =
          new BackupJobClient(connection, terminal)
              .run(new BackupJob.Take(full), "Backing up")
              .orElseThrow();
      terminal.result(
          "Backup %s has %s; sent %,d of its %,d bytes"
              .formatted(backup.id(), contents(backup), backup.sentBytes(), backup.bytes()));
    }
    return ExitCode.DONE;
  }

  // --take-over gains backups of the restored cluster, in the same store; there is nothing to
  // measure. Off, so that a rehearsal leaves a live cluster's store alone. Turn it on once the
  // backup's cluster is gone. See journal/decisions/cluster-backups.md.
  @Command(
      name = "restore",
      mixinStandardHelpOptions = true,
      description = {
        "Brings a backup's drops, ids and plans into a new cluster. If it is interrupted, run it again.",
        "Until it has finished a partition, plans treat that one as missing."
      })
  int restore(
      @Mixin ClusterOptions cluster,
      @Option(names = "--id", paramLabel = "ID", description = "The backup (default: the newest).")
          @Nullable Long id,
      @Option(
              names = "--take-over",
              description = "The backup's cluster is gone: this one goes on with its store.")
          boolean takeOver)
      throws IOException {
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      var client = new BackupJobClient(connection, terminal);
      Backups.Listing listing = client.list();
      if (listing.backups().isEmpty()) {
        throw new IOException(listing.store() + " has no backup; check the nodes' --backup-store");
      }
      var job = new BackupJob.Restore(id == null ? listing.backups().getLast().id() : id, takeOver);
      BackupSummary backup = client.run(job, "Restoring").orElseThrow();
      terminal.result(
          "Restored %s from backup %s. Send again whatever came after %s"
              .formatted(contents(backup), backup.id(), backup.takenAt()));
      warnOfRemovals(backup, terminal);
      if (!takeOver && !listing.owned()) {
        warn(
            terminal,
            "this cluster takes no backups, since the store is still the other's. If that one is gone, run this again with --take-over");
      }
    }
    return ExitCode.DONE;
  }

  private static void warnOfDefects(BackupSummary backup, Terminal terminal) {
    if (backup.defects().filter(BackupDefects::damaged).isPresent()) {
      warn(terminal, "backup %s is damaged, and cannot be restored".formatted(backup.id()));
    }
    warnOfRemovals(backup, terminal);
  }

  private static void warnOfRemovals(BackupSummary backup, Terminal terminal) {
    int partitions = backup.defects().map(it -> it.lacksRemovalsIn().size()).orElse(0);
    if (partitions > 0) {
      warn(
          terminal,
          "backup %s lacks later removals in %s; after a restore of it, make them again"
              .formatted(backup.id(), PlanSummaryText.count(partitions, "partition")));
    }
  }

  /// [Terminal#warn] would wait for another result.
  private static void warn(Terminal terminal, String warning) {
    terminal.note("warning: " + warning);
  }

  private static String contents(BackupSummary backup) {
    return PlanSummaryText.count(backup.drops(), "drop")
        + " and "
        + PlanSummaryText.count(backup.plans(), "plan");
  }
}
