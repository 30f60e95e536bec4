package depot.cluster.jobs;

import depot.plan.Question;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;

/// A question for each day, at a time of day in a zone.
public record NightlySchedule(LocalTime time, ZoneId zone, Question question) {
  private static final Duration USUAL_MAX_DELAY = Duration.ofMinutes(30);

  public NightlySchedule {
    // The chain remembers that a day has been answered only for as long as it keeps the plan.
    if (question.name() == null) {
      throw new IllegalArgumentException(
          "the nightly question needs a \"name\", so that its plans never expire");
    }
  }

  /// @param when such as `02:00 America/Chicago`
  public static NightlySchedule of(String when, Question question) {
    String[] parts = when.strip().split("\\s+", 2);
    try {
      return new NightlySchedule(
          LocalTime.parse(parts[0]), ZoneId.of(parts.length == 2 ? parts[1] : ""), question);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "'%s' is not a time and a zone like '02:00 America/Chicago'".formatted(when), e);
    }
  }

  /// A time that daylight saving skips is moved later by the length of the gap. A time that occurs
  /// twice is taken the first time.
  Instant dueOn(LocalDate day) {
    return ZonedDateTime.of(day, time, zone).toInstant();
  }

  /// The question of the last day whose time has come. A window such as the last 12 months ends on
  /// that day, whenever and wherever it is asked.
  public Question questionAt(Instant now) {
    return question.askedOn(lastDue(now));
  }

  /// The question that is due next. For a while after its time it may still be waiting for its
  /// plan.
  public Question upcomingQuestion(Instant now) {
    return question.askedOn(lastDue(now.minus(USUAL_MAX_DELAY)).plusDays(1));
  }

  /// The last day whose time has come.
  public LocalDate lastDue(Instant now) {
    LocalDate day = LocalDate.ofInstant(now, zone);
    while (dueOn(day).isAfter(now)) {
      day = day.minusDays(1);
    }
    return day;
  }
}
