/// The scheduler of the searches: the only part of them that reads the clock or starts threads.
/// Start at [Scheduler].
package depot.search.schedule;
