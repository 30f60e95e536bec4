package depot.formats;

import depot.geometry.Space;
import depot.plan.ServiceRule;
import depot.plan.ShorterTrips;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/// `shortenTrips` is read as a percentage such as `"5%"` or as a share, and written as the share.
final class ShorterTripsFormat implements RuleFormat<ShorterTrips> {
  private static final String FIELD = "shortenTrips";

  @Override
  public Class<ShorterTrips> type() {
    return ShorterTrips.class;
  }

  @Override
  public List<String> fields() {
    return List.of(FIELD);
  }

  @Override
  public ShorterTrips read(JsonValue question, Supplier<Space> space) {
    JsonValue share = question.get(FIELD);
    return share.node().isString()
        ? ShorterTrips.parse(share.text())
        : new ShorterTrips(share.number());
  }

  @Override
  public void write(ShorterTrips rule, ObjectNode question) {
    question.put(FIELD, rule.share());
  }

  @Override
  public Optional<Class<? extends ServiceRule.Details>> detailsType() {
    return Optional.empty();
  }
}
