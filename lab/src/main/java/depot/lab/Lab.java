package depot.lab;

import depot.lab.benchmark.AtRest;
import depot.lab.benchmark.Crowd;
import depot.lab.benchmark.Failover;
import depot.lab.benchmark.FirstPlan;
import depot.lab.benchmark.Fleet;
import depot.lab.benchmark.MainBenchmark;
import depot.lab.benchmark.Peak;
import depot.lab.benchmark.PlannerMemory;
import depot.lab.benchmark.Reach;
import depot.lab.bound.BoundCurve;
import depot.lab.faults.CheckHistoryCommand;
import depot.lab.faults.FaultsCommand;
import depot.lab.faults.LoadCommand;
import depot.lab.faults.ProceduresCommand;
import depot.lab.faults.SabotageCommand;
import depot.lab.faults.matrix.DiskMatrixCommand;
import depot.lab.faults.matrix.PowerLossCommand;
import depot.lab.files.CertificateBench;
import depot.lab.files.FilesBench;
import depot.lab.fuzz.FuzzCommand;
import depot.lab.plans.FactorCurve;
import depot.lab.replication.ReplicationBench;
import depot.lab.solver.RadiusCurve;
import depot.lab.solver.Shapes;
import depot.lab.solver.Tsplib;
import depot.lab.store.RunCountBench;
import depot.lab.store.StoreBench;
import depot.lab.store.TrafficBench;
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
      RadiusCurve.class,
      Shapes.class,
      Tsplib.class,
      BoundCurve.class,
      FilesBench.class,
      CertificateBench.class,
      MainBenchmark.class,
      Reach.class,
      Failover.class,
      Peak.class,
      FirstPlan.class,
      PlannerMemory.class,
      AtRest.class,
      Crowd.class,
      Fleet.class,
      FaultsCommand.class,
      ProceduresCommand.class,
      DiskMatrixCommand.class,
      PowerLossCommand.class,
      SabotageCommand.class,
      LoadCommand.class,
      CheckHistoryCommand.class,
      FuzzCommand.class,
      StoreBench.class,
      ReplicationBench.class,
      RunCountBench.class,
      TrafficBench.class,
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
