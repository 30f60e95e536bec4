package depot.lab.faults.rig;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/// Gives a local cluster disks that can be slowed. Unlike a [FaultyCluster], it puts no relays
/// between the nodes, which a benchmark would measure too.
public final class SlowDisks {
  private SlowDisks() {}

  /// Kills the nodes that run, and starts every node on such a disk. Returns their controls by id.
  public static Map<String, HardwareControls> restartAll(Path directory)
      throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(directory);
    NodeProcesses.kill(NodeProcesses.running(cluster).values());
    Path library = HardwareShim.compile(directory);
    var controls = new TreeMap<String, HardwareControls>();
    for (ClusterFile.Entry node : cluster.nodes()) {
      Path hardware = Path.of(node.dir() + ".hardware");
      Files.createDirectories(hardware.resolve("unsynced"));
      controls.put(node.id(), new HardwareControls(hardware.resolve("dials")));
      var launcher =
          new ProcessBuilder(node.command())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(new File(node.log())));
      HardwareShim.plugIn(launcher, library, Path.of(node.dir()), hardware);
      launcher.start();
    }
    return controls;
  }
}
