package depot.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/// The `depot` command.
@Command(
    name = "depot",
    description = "Chooses depot sites so that the farthest drop is as near as it can be.",
    mixinStandardHelpOptions = true,
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      AdminCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}
