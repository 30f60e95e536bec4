package depot.lab.files;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import depot.store.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Times the real commands over CSV files, from the launcher to the exit, and reads their peak
/// resident memory from Linux. The files have just been written, so they are in the page cache.
@Command(
    name = "files",
    description = "Time and peak memory of 'depot plan' and 'depot verify' over CSV files.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class FilesBench implements Callable<Integer> {
  private static final double MEBIBYTE = 1 << 20;
  private static final double FIXED_MEBIBYTES = 512;

  @Parameters(arity = "0..1", paramLabel = "WORKLOAD")
  private String workload = "courier";

  @Option(names = "--points")
  private long points = 100_000_000;

  @Option(names = "--partitions")
  private int partitions = 600;

  @Option(names = "-k")
  private int k = 2_000;

  @Option(names = "--seconds")
  private double seconds;

  @Option(names = "--threads")
  private int threads = 16;

  @Option(names = "--runs", description = "Each has a seed of its own.")
  private int runs = 3;

  @Option(names = "--scratch", description = "Needs 24 bytes for each courier drop.")
  private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  private record Cost(double seconds, double mebibytes) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(scratch, "depot-files-");
    try {
      System.out.println(
          "seed        generate s  plan s  plan MiB  bytes a drop past 512 MiB  verify s  verify MiB");
      for (int run = 0; run < runs; run++) {
        measure(
            System.nanoTime() % 1_000_000_000,
            directory.resolve("drops"),
            directory.resolve("plan"));
      }
    } finally {
      DurableFiles.deleteTree(directory);
    }
    return 0;
  }

  private void measure(long seed, Path drops, Path out) throws IOException, InterruptedException {
    Cost generate =
        depot(
            "generate",
            workload,
            "--points",
            points,
            "--partitions",
            partitions,
            "--seed",
            seed,
            "-k",
            k,
            "--out",
            drops);
    Cost plan = depot("plan", drops, "-k", k, "--seconds", seconds, "--out", out);
    Cost verify = depot("verify", out, drops);
    System.out.printf(
        "%-10d  %10.1f  %6.1f  %8.0f  %25.1f  %8.1f  %10.0f%n",
        seed,
        generate.seconds,
        plan.seconds,
        plan.mebibytes,
        (plan.mebibytes - FIXED_MEBIBYTES) * MEBIBYTE / points,
        verify.seconds,
        verify.mebibytes);
  }

  private Cost depot(Object... arguments) throws IOException, InterruptedException {
    Stream<Object> launcher = Stream.of(Path.of(System.getProperty("depot.root"), "depot"));
    List<String> command =
        Stream.of(launcher, Stream.of(arguments), Stream.of("--threads", threads))
            .flatMap(part -> part)
            .map(Object::toString)
            .toList();
    long startNanos = System.nanoTime();
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    long peakKibibytes = 0;
    while (!process.waitFor(5, MILLISECONDS)) {
      peakKibibytes = Math.max(peakKibibytes, highWaterKibibytes(process));
    }
    if (process.exitValue() != 0) {
      throw new IOException(
          "exit code %s from %s".formatted(process.exitValue(), String.join(" ", command)));
    }
    return new Cost((System.nanoTime() - startNanos) / 1e9, peakKibibytes / 1024.0);
  }

  /// The launcher becomes the JVM, so the process keeps its id. Zero once it has ended.
  private static long highWaterKibibytes(Process process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }
}
