/// A deterministic simulation of whole nodes, above Ratis: see lab/fault-suite.md.
///
/// [SimulationLauncher] starts a JVM whose threads and clocks belong to an [EventLoop]. In it a
/// [SimulatedTrial] runs real nodes and the fault suite's clients and checker, while a
/// [SimulatedNemesis] injects faults. Only HTTP, Raft and the time of a sync are stand-ins.
package depot.lab.simulation;
