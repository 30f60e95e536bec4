package depot.cli.roads;

import picocli.CommandLine.Command;

/// `depot roads`.
@Command(
    name = "roads",
    description = "Prepares the maps for plans by drive time.",
    mixinStandardHelpOptions = true,
    subcommands = ImportCommand.class)
public final class RoadsCommand {}
