/// A model of one partition that splits by the rules of `depot.shard`, with an exhaustive and a
/// random search for schedules that break a promise. See
/// `journal/decisions/splitting-partitions.md`.
///
/// A shard is its committed log, which `depot.lab.model` shows to outlive one faulty disk. A
/// replica has any prefix of it. Every message may be late by any number of steps.
package depot.lab.splits;
