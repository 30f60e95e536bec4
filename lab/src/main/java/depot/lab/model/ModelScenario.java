package depot.lab.model;

import depot.lab.model.ModelStep.Action;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/// Where a schedule begins: a group, and the steps that it has already taken.
enum ModelScenario {
  THREE_NODES(3, 3, ""),
  THREE_NODES_FENCED(3, 3, ModelScenario.C_IS_FENCED),
  ONE_SPARE(3, 4, ""),
  ONE_SPARE_FENCED(3, 4, ModelScenario.C_IS_FENCED),
  TWO_SPARES(3, 5, ""),
  READY_TO_REBUILD(3, 5, ModelScenario.C_IS_FENCED + ModelScenario.SPARES_COPY),

  /// A began to remove C, was elected again, and holds a list of three that nobody else has seen.
  REMOVAL_INTERRUPTED(
      4,
      4,
      "BEGIN_CHANGE A, ADD_OR_REMOVE A C, RESTART_IN_PROCESS A, END_WAIT A, CAMPAIGN A,"
          + " REQUEST_VOTE A B, REQUEST_VOTE A D, WIN A"),
  CATALOG(5, 5, ""),

  // The QuorumModel. Until its switch, a group follows the rules of format level 4.
  BEFORE_THE_SWITCH(3, 4, ""),
  UNFOUNDED(3, 4, ""),

  /// D has replaced B, and C has seen none of that. Every backup is from before.
  MOVED_WITHOUT_C(3, 4, ModelScenario.D_REPLACES_B),
  WITNESSED_MOVED_WITHOUT_C(3, 4, ModelScenario.ADOPTED + ModelScenario.D_REPLACES_B),

  /// Release 0.2.0 could leave a list of two.
  LIST_OF_TWO(2, 3, ""),
  WITNESSED_LIST_OF_TWO(2, 3, ModelScenario.ADOPTED),

  /// A has begun to add C, and stands again. B has not seen that entry.
  TWO_GAINING_A_THIRD(
      2,
      3,
      ModelScenario.ADOPTED
          + ", BACK_UP A, ASK_CATALOG C, ASK_PEER C A, ASK_PEER C B, END_WAIT C,"
          + " ADD_OR_REMOVE A C, APPEND A C, RESTART_IN_PROCESS A, END_WAIT A, CAMPAIGN A, REQUEST_VOTE A B"),
  WITNESSED_THREE(3, 3, ModelScenario.ADOPTED),
  WITNESSED_SPARES(3, 5, ModelScenario.ADOPTED),

  /// A alone knows that B has acknowledged its last entry.
  WITNESSED_HALF_ACKNOWLEDGED(3, 4, ModelScenario.ADOPTED + ", WRITE A, APPEND A B"),
  WITNESSED_C_OMITTED(3, 4, ModelScenario.ADOPTED + ", OMIT A C, ASK_WITNESS A"),
  CATALOG_OF_THREE(3, 3, ""),
  CATALOG_OF_FOUR(4, 4, ModelScenario.SWITCHED),
  CATALOG_OF_FIVE(5, 5, ModelScenario.SWITCHED),
  CATALOG_HALF_ACKNOWLEDGED(4, 5, ModelScenario.SWITCHED + ", WRITE A, APPEND A B"),
  CATALOG_GROWING(3, 5, "");

  private static final String SWITCHED =
      "SWITCH_RULE A, APPEND A B, APPEND A C, APPEND A D, APPEND A E, COMMIT A";
  private static final String ADOPTED = SWITCHED + ", ASK_WITNESS A";
  private static final String COMMIT_WITHOUT_C =
      ", APPEND A B, APPEND A D, COMMIT A, ASK_WITNESS A";
  private static final String D_REPLACES_B =
      ", BACK_UP A, BACK_UP B, ASK_CATALOG D, ASK_PEER D A, ASK_PEER D B, END_WAIT D"
          + (", ADD_OR_REMOVE A D" + COMMIT_WITHOUT_C + COMMIT_WITHOUT_C)
          + (", ADD_OR_REMOVE A B" + COMMIT_WITHOUT_C + COMMIT_WITHOUT_C)
          + (", WRITE A" + COMMIT_WITHOUT_C + ", REPORT_MEMBERS A");

  private static final String C_IS_FENCED =
      "PROPOSE_FENCE A C, REQUEST_PROMISE A B, APPEND A B, COMMIT A, DELIVER A";
  private static final String SPARES_COPY = ", COPY_AS_OUTSIDER D A, COPY_AS_OUTSIDER E A";

  final int nodes;
  private final int members;
  private final String steps;

  ModelScenario(int members, int nodes, String steps) {
    this.members = members;
    this.nodes = nodes;
    this.steps = steps;
  }

  /// Those in which a protocol is searched.
  static List<ModelScenario> of(Weakening protocol) {
    return List.copyOf(
        switch (protocol) {
          case NONE -> EnumSet.range(THREE_NODES, CATALOG);
          case TWO_FAULTY_DISKS -> EnumSet.range(WITNESSED_THREE, WITNESSED_C_OMITTED);
          default -> EnumSet.range(BEFORE_THE_SWITCH, CATALOG_GROWING);
        });
  }

  boolean isOfGroupModel() {
    return compareTo(CATALOG) <= 0;
  }

  Set<Action> actions() {
    return isOfGroupModel()
        ? EnumSet.range(Action.CAMPAIGN, Action.BEGIN_PIN)
        : EnumSet.complementOf(EnumSet.copyOf(QuorumModel.OMITTED));
  }

  /// Whether some schedules never try it.
  boolean mayOmit(Action action) {
    return action.weight <= 1
        || (!isOfGroupModel()
            && Set.of(
                    Action.CAMPAIGN,
                    Action.PROPOSE_FENCE,
                    Action.ADD_OR_REMOVE,
                    Action.COPY_AS_OUTSIDER)
                .contains(action));
  }

  Model begin(Weakening weakening) {
    return isOfGroupModel()
        ? prepared(new GroupModel(weakening, members, nodes, this == CATALOG))
        : beginQuorumModel(weakening);
  }

  QuorumModel beginQuorumModel(Weakening weakening) {
    QuorumModel.Kind kind =
        compareTo(CATALOG_OF_THREE) < 0 ? QuorumModel.Kind.PARTITION : QuorumModel.Kind.CATALOG;
    return prepared(new QuorumModel(weakening, members, nodes, kind, this != UNFOUNDED));
  }

  private <M extends Model> M prepared(M model) {
    ModelStep.parse(steps).stream().filter(it -> it.peer().ordinal() < nodes).forEach(model::take);
    return model;
  }
}
