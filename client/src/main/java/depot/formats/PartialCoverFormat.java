package depot.formats;

import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.PartialCover;
import depot.plan.ServiceRule;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/// `cover` is read as a percentage such as `"99%"` or as a share, and written as the share.
/// `leaveOut` is a weight.
final class PartialCoverFormat implements RuleFormat<PartialCover> {
  private static final String COVER = "cover";
  private static final String LEAVE_OUT = "leaveOut";

  @Override
  public Class<PartialCover> type() {
    return PartialCover.class;
  }

  @Override
  public List<String> fields() {
    return List.of(COVER, LEAVE_OUT);
  }

  @Override
  public PartialCover read(JsonValue question, Supplier<Space> space) {
    if (question.has(COVER) && question.has(LEAVE_OUT)) {
      throw new IllegalArgumentException("give only one of cover and leaveOut");
    }
    if (question.has(LEAVE_OUT)) {
      return PartialCover.leavingOut(question.get(LEAVE_OUT).number());
    }
    JsonValue share = question.get(COVER);
    return share.node().isString()
        ? PartialCover.parseShare(share.text())
        : PartialCover.ofShare(share.number());
  }

  @Override
  public void write(PartialCover rule, ObjectNode question) {
    if (rule.leaveOut() > 0) {
      question.put(LEAVE_OUT, Weights.decimal(rule.leaveOut()));
    } else {
      question.put(COVER, rule.share());
    }
  }

  @Override
  public Optional<Class<? extends ServiceRule.Details>> detailsType() {
    return Optional.of(PartialCover.Outcome.class);
  }
}
