package depot.cli.roads;

import picocli.CommandLine.Command;

/// `depot roads`.
@Command(
    name = "roads",
    description = "Prepares the maps for plans by drive time, and keeps them on a cluster.",
    mixinStandardHelpOptions = true,
    subcommands = {
      ImportCommand.class,
      StoredMapCommands.Add.class,
      StoredMapCommands.ListAll.class,
      StoredMapCommands.Remove.class
    })
public final class RoadsCommand {}
