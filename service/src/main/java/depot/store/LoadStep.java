package depot.store;

/// What a shard does with some loads, as a walk over a partition that has split comes by. Each may
/// be repeated, or come late. New ones go last: the order is the encoding.
public enum LoadStep {
  /// Takes over the states of shard 0, unless it has later ones. It answers with its shares.
  FOLLOW,
  /// Shard 0 adds its own rows to those given, which are the other shards', for each load that is
  /// still in the state given.
  COUNT,
  /// The same after a restore or a loss, whatever its state. Each load has the latest state that
  /// another shard has.
  RECOUNT,
  /// Refuses unless all of its batches of these loads can be retracted.
  CHECK_RETRACTION,
  /// Shard 0 begins or resumes their retraction.
  RETRACT,
  /// Answers with those of its loads whose hashes would give away what a purge forgets.
  LIST_GUESSABLE,
  /// Forgets their hashes. Shard 0 spares the unfinished ones, and answers with the others.
  FORGET_HASHES,
  /// Shard 0, sealed or not, gives these hashes to those that lack theirs and have no saved row.
  /// From format level 8.
  ADOPT_HASHES
}
