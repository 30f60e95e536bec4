/// How a node finds its cluster, hosts what the map gives it, and reports those that fall silent.
package depot.cluster.membership;
