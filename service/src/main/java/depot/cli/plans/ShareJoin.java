package depot.cli.plans;

import static java.util.stream.Collectors.toSet;

import depot.cli.common.ParallelTasks;
import depot.formats.BadInputException;
import depot.plan.Plan;
import depot.runtime.Release;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The files of all the shares of one verification.
///
/// @param faults why they are not exactly one of each share, of this plan and of the same drops
public record ShareJoin(List<ShareFile> shares, List<String> faults) {
  private static final int MAX_FAULTS_NAMED = 10;

  /// Finds the files at any depth of a directory.
  public static ShareJoin of(Plan plan, Path directory, int threads) throws IOException {
    var opened = new ConcurrentSkipListMap<Path, ShareFile>();
    var faultByFile = new ConcurrentSkipListMap<Path, String>();
    ParallelTasks.forEach(
        filesIn(directory),
        threads,
        path -> {
          try {
            opened.put(path, ShareFile.open(path));
          } catch (BadInputException damaged) {
            faultByFile.put(path, String.valueOf(damaged.getMessage()));
          }
        });
    String fingerprint = ShareFile.fingerprint(plan);
    var byNumber = new TreeMap<Integer, ShareFile>();
    for (ShareFile file : opened.values()) {
      ShareFile.Label label = file.label();
      ShareFile first = byNumber.isEmpty() ? file : byNumber.firstEntry().getValue();
      ShareFile same = byNumber.get(label.number());
      String fault;
      if (!Release.VERSION.equals(label.release())) {
        fault = "is from depot %s, not %s".formatted(label.release(), Release.VERSION);
      } else if (!fingerprint.equals(label.plan())) {
        fault = "is a share of another plan";
      } else if (label.count() != first.label().count()) {
        fault =
            "is one of %s shares, but %s is one of %s"
                .formatted(label.count(), first.path(), first.label().count());
      } else if (!label.reading().source().equals(first.label().reading().source())) {
        fault = "is a share of other drops, or of other columns, than " + first.path();
      } else if (same != null) {
        fault = "is the same share as " + same.path();
      } else {
        byNumber.put(label.number(), file);
        continue;
      }
      faultByFile.put(file.path(), "%s %s; remove it".formatted(file.path(), fault));
    }
    var faults = new ArrayList<>(faultByFile.values().stream().limit(MAX_FAULTS_NAMED).toList());
    if (faultByFile.size() > MAX_FAULTS_NAMED) {
      faults.add("%,d more files cannot be joined".formatted(faultByFile.size() - faults.size()));
    }
    if (byNumber.isEmpty()) {
      faults.add(
          "%s holds no share of this plan; run 'depot verify --share I/N' for each I first"
              .formatted(directory));
    } else {
      int count = byNumber.firstEntry().getValue().label().count();
      List<String> missing =
          IntStream.rangeClosed(1, count)
              .filter(number -> !byNumber.containsKey(number))
              .limit(MAX_FAULTS_NAMED)
              .mapToObj(number -> new Share(number, count).toString())
              .toList();
      if (!missing.isEmpty()) {
        faults.add(
            "%s lacks %,d of the %,d shares, such as %s; run them, or copy their files there"
                .formatted(directory, count - byNumber.size(), count, String.join(", ", missing)));
      }
    }
    return new ShareJoin(List.copyOf(byNumber.values()), faults);
  }

  /// What the shares have read together.
  public ShareFile.Reading reading() {
    List<ShareFile.Reading> all = shares.stream().map(file -> file.label().reading()).toList();
    Set<Integer> partitions =
        all.stream().flatMap(one -> one.partitions().stream()).collect(toSet());
    return new ShareFile.Reading(
        all.getFirst().source(),
        partitions,
        all.stream().mapToLong(ShareFile.Reading::rows).sum(),
        all.stream().mapToLong(ShareFile.Reading::badRows).sum());
  }

  /// Gives a new verifier all that the shares found, in as many passes as its memory needs.
  public void feed(Verifier verifier, int threads) throws IOException {
    if (!faults.isEmpty()) {
      throw new IllegalStateException("the shares cannot be joined: " + faults);
    }
    for (ShareFile share : shares) {
      share.readFindings(verifier);
    }
    do {
      ParallelTasks.forEach(shares, threads, share -> share.readBorderDrops(verifier));
    } while (verifier.beginAnotherPass());
  }

  private static List<Path> filesIn(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      return files
          .filter(file -> file.toString().endsWith(ShareFile.ENDING) && Files.isRegularFile(file))
          .toList();
    }
  }
}
