/// `node`, `up`, `down`, `status` and `admin`: running a cluster.
package depot.cli.nodes;
