package depot.cli.plans;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.formats.BadInputException;
import depot.formats.DraftFile;
import depot.formats.PlanFiles;
import depot.formats.RequestIntegrity;
import depot.plan.Plan;
import depot.runtime.Release;
import depot.verify.Verifier;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// What one share of a verification found: a ZIP file, which only the release that wrote it reads.
public record ShareFile(Path path, Label label) {
  static final String ENDING = ".share";

  private static final String BORDER_DROPS = "border-drops";
  private static final String FINDINGS = "findings";
  private static final String LABEL = "share.json";

  /// @param plan its [#fingerprint]
  record Label(String release, String plan, int number, int count, Reading reading) {}

  /// What one pass over a share's drops has read.
  ///
  /// @param source stands for all the drops, of which these are a share
  /// @param partitions all that it knows to exist
  /// @param rows in its files, bad ones included
  public record Reading(String source, Set<Integer> partitions, long rows, long badRows) {}

  /// Gives a verifier the share's drops once.
  public interface Pass {
    Reading feed(Verifier verifier, boolean isFirst) throws IOException;
  }

  /// Verifies a share, and puts its file in a directory, whole or not at all.
  public static Path write(Plan plan, Share share, Verifier verifier, Pass pass, Path directory)
      throws IOException {
    BorderDrops passes =
        out -> {
          Reading reading = pass.feed(verifier, true);
          while (verifier.writeBorderDrops(out)) {
            var _ = pass.feed(verifier, false);
          }
          return reading;
        };
    return writeAfter(passes, plan, share, verifier, directory);
  }

  /// Writes the border drops of all of a verifier's passes.
  public interface BorderDrops {
    Reading write(DataOutputStream out) throws IOException;
  }

  /// The same, for a caller that drives the passes itself.
  public static Path writeAfter(
      BorderDrops passes, Plan plan, Share share, Verifier verifier, Path directory)
      throws IOException {
    String name = "%s-of-%s%s".formatted(share.number(), share.count(), ENDING);
    Path file = Files.createDirectories(directory).resolve(name);
    try (var draft =
        new DraftFile(
            directory.resolve(".%s.%s.draft".formatted(name, ProcessHandle.current().pid())))) {
      try (var zip = new ZipOutputStream(new BufferedOutputStream(draft.open()))) {
        zip.setLevel(Deflater.BEST_SPEED);
        var out = new DataOutputStream(new BufferedOutputStream(zip));
        zip.putNextEntry(new ZipEntry(BORDER_DROPS));
        Reading reading = passes.write(out);
        out.flush();
        zip.putNextEntry(new ZipEntry(FINDINGS));
        verifier.writeShare(out);
        out.flush();
        zip.putNextEntry(new ZipEntry(LABEL));
        var label =
            new Label(Release.VERSION, fingerprint(plan), share.number(), share.count(), reading);
        zip.write(JsonMapper.shared().writeValueAsBytes(label));
      }
      return Files.move(draft.synced(), file, ATOMIC_MOVE);
    }
  }

  /// Reads the label, and checks the checksums of the whole file.
  ///
  /// @throws BadInputException if it is damaged
  static ShareFile open(Path path) throws IOException {
    var damaged =
        new BadInputException(path.toString(), "it is damaged or cut off; run that share again");
    try (ZipInputStream zip = unzip(path)) {
      for (String name : List.of(BORDER_DROPS, FINDINGS, LABEL)) {
        ZipEntry entry = zip.getNextEntry();
        if (entry == null || !entry.getName().equals(name)) {
          throw damaged;
        }
      }
      return new ShareFile(path, JsonMapper.shared().readValue(zip.readAllBytes(), Label.class));
    } catch (ZipException | EOFException | JacksonException | IllegalArgumentException _) {
      throw damaged;
    }
  }

  void readFindings(Verifier verifier) throws IOException {
    try (ZipInputStream zip = unzip(path)) {
      zip.getNextEntry();
      zip.getNextEntry();
      verifier.readShare(new DataInputStream(new BufferedInputStream(zip)));
    }
  }

  void readBorderDrops(Verifier verifier) throws IOException {
    try (ZipInputStream zip = unzip(path)) {
      zip.getNextEntry();
      verifier.readBorderDrops(new DataInputStream(new BufferedInputStream(zip)));
    }
  }

  /// A hash of all that a plan states, in any of its files.
  static String fingerprint(Plan plan) {
    List<String> digests =
        plan.forEachK().stream()
            .flatMap(one -> PlanFiles.contentsOf(one).values().stream())
            .map(RequestIntegrity::digest)
            .toList();
    return RequestIntegrity.digest(digests.toString().getBytes(UTF_8));
  }

  private static ZipInputStream unzip(Path path) throws IOException {
    return new ZipInputStream(new BufferedInputStream(Files.newInputStream(path)));
  }
}
