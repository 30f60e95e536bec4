/// What a replica must do before it may vote or answer. The [PeerStateCollector] asks its peers
/// what they hold, the [RestartGate] derives a [RecoveryTarget] from their answers, and [CatchUp]
/// copies what is missing from a peer's [CatchUpSource].
package depot.raft.recovery;
