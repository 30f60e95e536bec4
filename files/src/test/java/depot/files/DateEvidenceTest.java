package depot.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateEvidenceTest {
  private final DateEvidence evidence = new DateEvidence(List.of(LocalDate.of(2026, 12, 1)));

  @ParameterizedTest
  @CsvSource({
    "timestamp, 1767571200000000",
    "c3, 1767571200000000000",
    "eta, 20260105 -1",
    "eta, 20260105 99991231",
    "eta, 20260105 19000101",
    "day_no, 46143",
    "paid, 46143",
    "store_arrival, 46143",
    "c3, 46143 46144 46145"
  })
  void theseAreDates(String name, String values) {
    assertThat(evidence.showsDates(name, List.of(values.split(" ", -1)))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "'', 20500 20507",
    "Unnamed: 0, 20500 20507",
    "index, 46000",
    "OBJECTID, 46000",
    "Kundennr, 46000",
    "awb, 1700000000",
    "county_fips, 20091",
    "ZCTA5, 46201",
    "store, 20500",
    "update_id, 46143",
    "c3, -1 99991231",
    "c3, 4111111111111111"
  })
  void theseAreNot(String name, String values) {
    assertThat(evidence.showsDates(name, List.of(values.split(" ", -1)))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"c3, false", "delivery_day, true"})
  void aRunningNumberIsADateOnlyByItsName(String name, boolean isDate) {
    List<String> values = LongStream.range(46_000, 46_100).mapToObj(Long::toString).toList();

    assertThat(evidence.showsDates(name, values)).isEqualTo(isDate);
  }
}
