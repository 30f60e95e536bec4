package depot.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DateFormatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-04",
        " 2026-3-4 ",
        "2026/03/04",
        "20260304",
        "20260304T231500Z",
        "20260304231500",
        "2026-03-04T23:30:00-08:00",
        "2026-03-04 00:00:00.000 +0900",
        "2026-03-04 23:30:00.123456 UTC",
        "2026-03-04T23:30+01:00[Europe/Paris]",
        "2026-03-04 9:05",
        "4.3.2026",
        "04.03.2026 23:30",
        "04-MAR-26",
        "04-MAR-26 11.30.00.000000 PM",
        "04MAR2026:23:30:00",
        "4 March 2026",
        "Mar  4 2026 11:30PM",
        "Mar 4, 2026, 11:30\u202fPM",
        "Wednesday, March 4, 2026",
        "Wed, 04 Mar 2026 23:30:00 GMT"
      })
  void theDayIsTheOneThatWasWritten(String text) {
    assertThat(Days.text(DateFormat.USUAL.parse(text))).isEqualTo("2026-03-04");
    assertThat(Days.text(DateFormat.USUAL.parse(text.toCharArray(), 0, text.length())))
        .isEqualTo("2026-03-04");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          04/03/2026            | dd/MM/yyyy
          4/3/2026 23:30        | DD/MM/YYYY
          4-3-2026              | dd-mm-yyyy
          3/4/26                | MM/dd/yy
          3/4/2026 11:30:00 PM  | M/d/yyyy
          03/04/2026 23:30      | MM/dd/yyyy HH:mm
          04/03/2026 08:05      | dd/mm/yyyy HH:MM
          04/03/2026 08:05:09   | DD/MM/YYYY HH:MM:SS
          04/03/2026 23:30      | dd/mm/yyyy hh:mm
          04.03.26              | %d.%m.%y
          46085,99              | excel
          20516                 | epoch-days
          1772667000            | epoch-seconds
          1772667000000         | epoch-millis
          """)
  void anAmbiguousDateNeedsItsFormat(String text, String format) {
    assertThat(DateFormat.USUAL.parse(text)).isEqualTo(DateFormat.AMBIGUOUS);
    assertThat(Days.text(DateFormat.of(format).parse(text))).isEqualTo("2026-03-04");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-02-30",
        "2026-13-01",
        "1970-01-01",
        "9999-12-31",
        "0000-00-00",
        "2026-03",
        "2026-03-045",
        "31/31/2026",
        "today",
        "4 Mar 20:26",
        "0"
      })
  void otherTextIsNoDate(String text) {
    assertThat(DateFormat.USUAL.parse(text.toCharArray(), 0, text.length()))
        .isEqualTo(DateFormat.BAD);
  }

  @Test
  void aYearOfTwoDigitsIsTheSameWithAFormatAndWithout() {
    DateFormat format = DateFormat.of("MM/dd/yy");
    assertThat(format.parse("03/04/99")).isEqualTo(DateFormat.USUAL.parse("04-MAR-99"));
    assertThat(format.parse("01/01/70")).isEqualTo(DateFormat.BAD);
    assertThat(Days.text(format.parse("03/04/2071"))).isEqualTo("2071-03-04");
  }

  /// A German spreadsheet turns those American dates that it can read into dotted ones.
  @Test
  void otherRowsNeverTurnADottedDateRoundNorDoesItTurnThem() {
    assertThat(
            List.of(
                DateFormat.USUAL.seeing(Stream.of("03.13.2026")).parse("03.13.2026"),
                DateFormat.USUAL.seeing(Stream.of("03/13/2026")).parse("03.04.2026"),
                DateFormat.USUAL.seeing(Stream.of("13.03.2026")).parse("03/04/2026")))
        .containsOnly(DateFormat.AMBIGUOUS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "MM/yyyy", "dd/MM", "{", "%q", "dd/MM/yyyy'"})
  void aFormatNeedsADayAMonthAndAYear(String format) {
    assertThatThrownBy(() -> DateFormat.of(format)).hasMessageContaining("as dd/MM/yyyy has");
  }
}
