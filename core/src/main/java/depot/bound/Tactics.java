package depot.bound;

/// What an [Ascent] does differently where the check of all balls is cheap and where it is the main
/// cost. There the weights can be fitted to every ball; here they must be smooth enough to pass a
/// check that they were hardly fitted to.
sealed interface Tactics permits ExactTactics, VolumeTactics {
  /// Readies the programme to start from a certificate's rows, which it holds, and says how many
  /// seconds the first stage needs to be of any use.
  double resume(double radius);

  /// Sizes the work for a stage of this length.
  void beginStage(double seconds, double radius);

  /// The programme's balls are this many times as wide as the ones that are proved.
  double inflation();

  /// The pace of [IterativeScaling] while the programme grows.
  double pace();

  /// Growing stops with time left for at least so many proofs.
  double proofsAfterGrowing();

  /// Advances the programme by one round, in which its rows may change.
  Inspection grow(double radius, double pace);

  /// @param progress from 0 as the weights begin to settle, to 1 when they are to be proved
  Inspection inspect(double radius, double progress);

  /// Called before the proofs of a stage. It may make up for missing weight, at a higher
  /// [#inflation].
  default void makeUpWeight() {}

  /// Checks every ball. To end in time it may raise the [#inflation], so that is read afterwards.
  Shaved shave(double radius);
}
