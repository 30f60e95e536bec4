/// Calls between nodes: bytes to a named method, and bytes back.
package depot.cluster.rpc;
