package depot.lab.faults.history;

import static depot.lab.faults.history.Promise.EXACT;
import static depot.lab.faults.history.Promise.INCLUDED;
import static depot.lab.faults.history.Promise.NEVER_BACK;
import static depot.lab.faults.history.Promise.NEVER_WRONG;
import static depot.lab.faults.history.Promise.NOTHING_OMITTED;
import static depot.lab.faults.history.Promise.SAVED_ONCE;
import static org.assertj.core.api.Assertions.assertThat;

import depot.formats.PlanJson;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.SolidDiscs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class HistoryCheckerTest {
  private final HistoryBuilder story = new HistoryBuilder();
  private final Plan sound = story.plan(1, 2, 10);

  @Test
  void acceptsASoundHistoryWithFailuresInIt() {
    story.ask(sound).put(1, "d", 20, HttpExchangeRecord.NO_ANSWER, "timed out");
    Plan withTheDoubtfulBatch = story.plan(2, 3, 20);
    story.ask(withTheDoubtfulBatch).get("latest", 503, "{}").get("latest", withTheDoubtfulBatch);
    story.save(1, "d", 20, 3).save(1, "b", 2, 1).put(1, "b", 3, 409, "{}").get("1", sound);
    story
        .put(0, "bad", Double.NaN, 400, "{}")
        .get("2", 410, "{}")
        .get("latest?atLeast=3", 409, "{}");

    assertThat(HistoryChecker.check(story.history()))
        .isEqualTo(new HistoryChecker.Verdict(17, 4, 2, 0, 0, 2, 0, List.of()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"only\":[0]",
        "\"fixed\":[[1.0,1.0]]",
        "\"sites\":[[0.0,0.0]]",
        "\"sites\":\"drops\"",
        "\"exclude\":{}"
      })
  void findsAPlanThatIgnoresAPartOfItsQuestion(String part) {
    assertThat(story.ask("{\"k\":1," + part + "}", PlanJson.toTree(story.plan(1, 2, 10))).broken())
        .containsExactly(NEVER_WRONG);
  }

  @Test
  void findsAPlanThatExcusesAnOmissionWithAScopeOfItsOwn() {
    ObjectNode plan = PlanJson.toTree(story.plan(1, 2, 10));
    plan.putArray("only").add(0).add(1);
    assertThat(story.ask(plan).broken()).contains(NEVER_WRONG);
    assertThat(new HistoryBuilder().get("latest", 200, plan.toString()).broken())
        .contains(NEVER_WRONG);
  }

  /// That happens when a cluster has not recovered, and so does not answer the last repeats.
  @Test
  void aTruePlanOverOneOfSomeBatchesThatWereNeverAnsweredPasses() {
    story.put(1, "d", 30, HttpExchangeRecord.NO_ANSWER, "timed out");
    story.put(1, "e", 20, HttpExchangeRecord.NO_ANSWER, "timed out");

    assertThat(story.ask(story.plan(1, 3, 20)).broken()).isEmpty();
  }

  @Test
  void twoPlansCannotGiveOneVersionToDifferentUnansweredBatches() {
    story.put(1, "d", 30, HttpExchangeRecord.NO_ANSWER, "timed out");
    story.put(1, "e", 20, HttpExchangeRecord.NO_ANSWER, "timed out");

    assertThat(story.ask(story.plan(1, 3, 20)).ask(story.plan(2, 3, 30)).broken())
        .containsExactly(Promise.EXACT);
  }

  @Test
  void anUnansweredBatchExplainsNoPlanFromBeforeItWasSent() {
    story.ask(story.plan(1, 3, 20)).put(1, "d", 20, HttpExchangeRecord.NO_ANSWER, "timed out");

    assertThat(story.broken()).containsExactly(Promise.EXACT);
  }

  @Test
  void norAVersionBelowOneThatWasAcknowledgedBeforeItWasSent() {
    story.save(1, "e", 5, 4).put(1, "d", 20, HttpExchangeRecord.NO_ANSWER, "timed out");

    assertThat(story.ask(story.plan(1, 4, 20)).broken()).containsExactly(Promise.EXACT);
  }

  @Test
  void aPlanThatNoUnansweredBatchExplainsFailsAndSaysWhy() {
    story.put(1, "d", 30, HttpExchangeRecord.NO_ANSWER, "timed out").ask(story.plan(1, 3, 20));

    assertThat(HistoryChecker.check(story.history()).violations())
        .allMatch(it -> it.promise() == Promise.EXACT)
        .anyMatch(it -> it.toString().contains("1 of its batches were never answered"));
  }

  @Test
  void findsALostBatch() {
    assertThat(story.save(1, "d", 5, 2).broken()).containsExactly(SAVED_ONCE);
  }

  @Test
  void findsABatchSavedTwice() {
    assertThat(story.save(1, "c", 10, 3).broken()).containsExactly(SAVED_ONCE);
  }

  @Test
  void findsVersionsOutOfOrder() {
    assertThat(story.save(0, "d", 1, 3).save(0, "e", 1, 2).broken()).containsExactly(SAVED_ONCE);
  }

  @Test
  void findsOtherContentAcceptedUnderOneId() {
    assertThat(story.save(1, "c", 11, 2).broken()).containsExactly(SAVED_ONCE);
  }

  @Test
  void findsABadBatchAcceptedAndAGoodOneRefused() {
    assertThat(story.save(0, "d", Double.NaN, 2).broken()).containsExactly(NEVER_WRONG);
    assertThat(new HistoryBuilder().put(0, "d", 1, 400, "{}").broken())
        .containsExactly(NEVER_WRONG);
  }

  @Test
  void findsAnInternalError() {
    assertThat(story.get("latest", 500, "{}").broken()).containsExactly(NEVER_WRONG);
  }

  @Test
  void findsAPlanThatLacksAnAcknowledgedBatch() {
    assertThat(story.ask(story.plan(1, 1, 2)).broken()).containsExactly(INCLUDED);
  }

  @Test
  void checksAPlansTimeOfIssueOnlyIfClocksWereRight() {
    story.ask(PlanJson.toTree(story.plan(1, 1, 2))).askedLongAgo();
    assertThat(story.broken()).containsExactly(INCLUDED);

    story.wrongClocks.add(new History.Span(1, 2));
    assertThat(story.broken()).isEmpty();
  }

  /// The batch that the plan lacks is acknowledged at 2.5 s, and the clock may be 0.1 s wrong.
  @ParameterizedTest
  @CsvSource({
    // when the time of day jumps, by how much, the plan's issuedAt, and whether that is too late
    "1, 0, 2.59, false",
    "1, 0, 2.61, true",
    "1, 56, 58.59, false",
    "1, 56, 58.61, true",
    "1, 0.74, 3.33, false",
    "1, 0.74, 3.35, true",
    "1, -0.7, 1.89, false",
    "1, -0.7, 1.91, true",
    "2.8, 56, 2.61, true",
    "2.8, 56, 30, true",
    "2.8, -2, 2.61, true",
    "2.8, -2, 1.5, false"
  })
  void aPlansTimeOfIssueIsReadByTheClockOfThatMoment(
      double jumpSeconds, double bySeconds, double issuedSeconds, boolean late) {
    String issuedAt = Instant.ofEpochMilli(Math.round(issuedSeconds * 1_000)).toString();
    ObjectNode plan = PlanJson.toTree(story.plan(1, 1, 2));
    plan.put("issuedAt", issuedAt).put("publishedAt", issuedAt);
    story.ask(plan).askedLongAgo().clockJumps(jumpSeconds, bySeconds);

    assertThat(story.broken()).isEqualTo(late ? List.of(INCLUDED) : List.of());
  }

  @Test
  void findsAPlanThatSaysThatItWasPublishedLate() {
    assertThat(story.ask(sound.published(1, sound.issuedAt().plusMillis(5_001))).broken())
        .containsExactly(INCLUDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void findsAPlanThatAppearsLongAfterABatchThatItLacksWhateverTimesItStates(int secondsAbsent) {
    story.save(1, "d", 20, 3);
    for (int second = 0; second < secondsAbsent; second++) {
      story.get("latest", 404, "{}");
    }
    assertThat(story.get("latest", sound).broken())
        .isEqualTo(secondsAbsent > 5 ? List.of(INCLUDED) : List.of());
  }

  @Test
  void findsALatestPlanThatLeavesDropsOutUnlessItIsAskedForByName() {
    ObjectNode plan = PlanJson.toTree(sound).put("name", "east");
    plan.withObject("question").putObject("exclude");
    plan.withArray("partitions").forEach(entry -> ((ObjectNode) entry).put("leftOut", 1));

    assertThat(story.get("latest?name=east", 200, plan.toString()).broken())
        .doesNotContain(NEVER_WRONG);
    assertThat(story.get("latest", 200, plan.toString()).broken()).contains(NEVER_WRONG);
  }

  @Test
  void findsARadiusThatOverlooksABatch() {
    assertThat(story.ask(story.plan(1, 2, 2)).broken()).containsExactly(EXACT);
  }

  @Test
  void findsDropsCountedTwice() {
    ObjectNode doubled = PlanJson.toTree(sound);
    ((ObjectNode) doubled.at("/sites/0")).put("drops", 5);
    assertThat(story.ask(doubled).broken()).containsExactly(EXACT);
  }

  @Test
  void findsAVersionThatNoClientWrote() {
    assertThat(story.ask(story.plan(1, 3, 10)).broken()).containsExactly(EXACT);
  }

  @Test
  void findsAPlanThatCoversTheFuture() {
    assertThat(story.ask(story.plan(1, 3, 20)).save(1, "d", 20, 3).broken()).containsExactly(EXACT);
  }

  @Test
  void findsACertificateOfDropsThatAreNotCovered() {
    story.ask(PlanJson.toTree(sound)).certificate(1, story.plan(1, 2, 30).certificate());
    assertThat(story.broken()).containsExactly(EXACT);
  }

  @Test
  void findsADiscWhereThereAreNoDrops() {
    Certificate given = sound.certificate();
    var discs =
        new SolidDiscs(
            Points.of(given.rows().space(), 500, 500),
            new double[] {1},
            new double[] {0},
            new long[] {1});
    ObjectNode claiming = PlanJson.toTree(sound);
    claiming.withObjectProperty("certificate").put("centres", "anywhere").put("discs", 1);
    story.ask(claiming).certificate(1, given);
    assertThat(story.broken()).as("while discs.csv has not been fetched").isEmpty();

    story.certificate(
        1,
        new Certificate(given.rows(), given.weights(), given.lowerBound(), discs, given.centres()));
    assertThat(story.broken()).containsOnly(EXACT);
  }

  @Test
  void findsAPartitionSilentlyOmitted() {
    ObjectNode lacking = PlanJson.toTree(sound);
    lacking.withArray("partitions").remove(0);
    assertThat(story.ask(lacking).broken()).containsExactly(NOTHING_OMITTED);
  }

  @Test
  void findsAPartialPlanThatNobodyAllowed() {
    ObjectNode partial = PlanJson.toTree(sound).put("complete", false);
    partial.withArray("partitions").remove(0);
    partial.withArray("missing").add(0);
    assertThat(story.ask(partial).broken()).contains(NOTHING_OMITTED);
  }

  @Test
  void findsLatestGoingBack() {
    story.ask(sound).ask(story.plan(2, 2, 10)).get("latest", sound);
    assertThat(story.broken()).containsExactly(NEVER_BACK);

    assertThat(story.askedLongAgo().broken()).isEmpty();
    assertThat(story.get("latest", 404, "{}").broken()).containsExactly(NEVER_BACK);
  }

  @Test
  void findsVersionsFallingAlongIds() {
    story.ask(sound).get("latest", story.plan(2, 1, 2));
    assertThat(story.broken()).contains(NEVER_BACK);
  }

  @Test
  void findsAPlanThatChangedOrVanished() {
    assertThat(story.ask(sound).get("1", story.plan(1, 2, 10)).broken())
        .containsExactly(SAVED_ONCE);
    assertThat(new HistoryBuilder().ask(sound).get("1", 404, "{}").broken())
        .containsExactly(SAVED_ONCE);
  }

  @Test
  void aSavedHistoryComesBackTheSame(@TempDir Path directory) throws IOException {
    History history = story.ask(sound).get("latest", sound).clockJumps(1, 2).history();
    HistoryFile.write(history, directory.resolve("history"));
    assertThat(HistoryFile.read(directory.resolve("history"))).isEqualTo(history);
  }
}
