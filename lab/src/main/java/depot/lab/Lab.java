package depot.lab;

import depot.lab.files.FilesBench;
import depot.lab.plans.FactorCurve;
import depot.lab.store.StoreBench;
import depot.lab.summaries.MergeFootprint;
import depot.lab.summaries.SummaryRace;
import depot.lab.tree.TreeShapes;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/// Benchmarks, fault runs and experiments, one subcommand each.
@Command(
    name = "lab",
    description = "Measures depot and tries to break it.",
    mixinStandardHelpOptions = true,
    subcommands = {
      CommandLine.HelpCommand.class,
      FactorCurve.class,
      FilesBench.class,
      StoreBench.class,
      TreeShapes.class,
      SummaryRace.class,
      MergeFootprint.class,
    })
public final class Lab {
  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Lab()).execute(arguments));
  }
}
