package depot.lab.benchmark;

import depot.cli.common.ClusterOptions;
import depot.client.BatchUploader;
import depot.workload.TrafficGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet settle`. A batch that was saved gets its old version, and any other gets one that
/// is later than every recorded plan.
@Command(
    name = "settle",
    description = "Sends the recorded batches of unknown fate again, to learn their versions.",
    mixinStandardHelpOptions = true)
final class FleetSettleCommand implements Callable<Integer> {
  private static final int IN_FLIGHT = 128;

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Mixin private ClusterOptions nodes = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    try (var cluster = nodes.connect()) {
      for (Path file : fleet.filesNamed(TrafficLog.ENDING)) {
        List<TrafficLog.Batch> unknown =
            TrafficLog.read(file).stream().filter(batch -> !batch.isSaved()).toList();
        TrafficGenerator traffic = fleet.trafficOf(file);
        try (TrafficLog log = fleet.openLog(TrafficLog.trafficSeed(file), cluster);
            var uploader = new BatchUploader(IN_FLIGHT, _ -> {})) {
          for (TrafficLog.Batch batch : unknown) {
            uploader.add(() -> log.save(batch.partition(), batch.id(), batch.places(traffic)));
          }
          uploader.finish();
        }
        System.out.printf("%s: settled %d batches%n", file.getFileName(), unknown.size());
      }
    }
    return 0;
  }
}
