package depot.cli.drops;

import depot.formats.ExpectedDrops;
import java.util.Optional;
import picocli.CommandLine.Option;

/// `--expect`, of `depot erase` and `depot expire`.
final class ExpectOption {
  @Option(
      names = "--expect",
      paramLabel = "N",
      description =
          "The total that --dry-run printed, to within 1%%. Needed to take over 1,000 drops, if they are over 1%% of a partition or of all.")
  private Optional<String> text = Optional.empty();

  Optional<ExpectedDrops> parse() {
    try {
      return text.map(ExpectedDrops::parse);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException("--expect: " + bad.getMessage(), bad);
    }
  }
}
