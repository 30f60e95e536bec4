/// Typed calls between nodes, which carry the caller's deadline; start at [RpcMethod] and [Peers].
package depot.cluster.rpc;
