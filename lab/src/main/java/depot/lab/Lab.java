package depot.lab;

import depot.lab.benchmark.BackupBenchmark;
import depot.lab.benchmark.ConcurrentPlansBenchmark;
import depot.lab.benchmark.DatesBenchmark;
import depot.lab.benchmark.FactorBenchmark;
import depot.lab.benchmark.FailoverBenchmark;
import depot.lab.benchmark.FirstPlanBenchmark;
import depot.lab.benchmark.FleetCommand;
import depot.lab.benchmark.IdleBenchmark;
import depot.lab.benchmark.LargePartitionBenchmark;
import depot.lab.benchmark.MainBenchmark;
import depot.lab.benchmark.OverloadBenchmark;
import depot.lab.benchmark.PeakTrafficBenchmark;
import depot.lab.benchmark.PlannerMemoryBenchmark;
import depot.lab.benchmark.RegionsBenchmark;
import depot.lab.benchmark.RestartBenchmark;
import depot.lab.benchmark.ShardsBenchmark;
import depot.lab.bound.BoundCurve;
import depot.lab.faults.CheckHistoryCommand;
import depot.lab.faults.FaultsCommand;
import depot.lab.faults.ProceduresCommand;
import depot.lab.faults.SabotageCommand;
import depot.lab.faults.TrafficCommand;
import depot.lab.faults.matrix.DiskMatrixCommand;
import depot.lab.faults.matrix.PowerLossCommand;
import depot.lab.files.CertificateBench;
import depot.lab.files.FilesBench;
import depot.lab.fuzz.FuzzCommand;
import depot.lab.model.RestartModelCommand;
import depot.lab.plans.FactorCurve;
import depot.lab.plans.FocusBenchmark;
import depot.lab.replication.ReplicationBench;
import depot.lab.roads.PmedBenchmark;
import depot.lab.roads.RoadsBenchmark;
import depot.lab.simulation.SimulateCommand;
import depot.lab.solver.RadiusCurve;
import depot.lab.solver.TerrainBenchmark;
import depot.lab.solver.TsplibBenchmark;
import depot.lab.splits.SplitModelCommand;
import depot.lab.store.RunCountBench;
import depot.lab.store.StoreBench;
import depot.lab.store.TrafficBench;
import depot.lab.summaries.MergeFootprint;
import depot.lab.summaries.SummaryComparison;
import depot.lab.tree.TreeShapeBenchmark;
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
      FocusBenchmark.class,
      RadiusCurve.class,
      TerrainBenchmark.class,
      TsplibBenchmark.class,
      BoundCurve.class,
      RoadsBenchmark.class,
      PmedBenchmark.class,
      FilesBench.class,
      CertificateBench.class,
      MainBenchmark.class,
      DatesBenchmark.class,
      ShardsBenchmark.class,
      LargePartitionBenchmark.class,
      FactorBenchmark.class,
      RegionsBenchmark.class,
      FailoverBenchmark.class,
      RestartBenchmark.class,
      BackupBenchmark.class,
      PeakTrafficBenchmark.class,
      OverloadBenchmark.class,
      FirstPlanBenchmark.class,
      PlannerMemoryBenchmark.class,
      IdleBenchmark.class,
      ConcurrentPlansBenchmark.class,
      FleetCommand.class,
      FaultsCommand.class,
      ProceduresCommand.class,
      DiskMatrixCommand.class,
      PowerLossCommand.class,
      SabotageCommand.class,
      RestartModelCommand.class,
      SplitModelCommand.class,
      SimulateCommand.class,
      TrafficCommand.class,
      CheckHistoryCommand.class,
      FuzzCommand.class,
      StoreBench.class,
      ReplicationBench.class,
      RunCountBench.class,
      TrafficBench.class,
      TreeShapeBenchmark.class,
      SummaryComparison.class,
      MergeFootprint.class,
    })
public final class Lab {
  private Lab() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Lab()).execute(arguments));
  }
}
