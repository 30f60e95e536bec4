package depot.lab.model;

/// A schedule has broken one of the model's invariants.
final class ModelViolation extends RuntimeException {
  final String what;

  private ModelViolation(String what) {
    super(what, null, false, false);
    this.what = what;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new ModelViolation(otherwise);
    }
  }
}
