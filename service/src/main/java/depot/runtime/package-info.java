/// The service's threads and times. [Threads] makes every pool and every long-lived thread,
/// [PeriodicTask] repeats background work, and [Timing] holds the timeouts and periods.
/// [LargeHandshakes] is a limit that both ports need.
package depot.runtime;
