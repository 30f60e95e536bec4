/// An executable model of restarts, fencing and rebuilding, and a random search for schedules that
/// break it. See `journal/decisions/fencing.md`.
package depot.lab.model;
