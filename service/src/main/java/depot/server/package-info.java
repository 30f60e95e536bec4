/// Assembles a node: [depot.server.Node] opens its ports, joins the cluster and starts its
/// services.
package depot.server;
