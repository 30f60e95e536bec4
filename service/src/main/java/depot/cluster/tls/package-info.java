/// Certificates: the authority that makes them, and a node's own, which it checks and keeps
/// current.
package depot.cluster.tls;
