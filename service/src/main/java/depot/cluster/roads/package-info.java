/// The road maps of a cluster. The catalog lists them, its members and the planners keep their
/// blocks, and each data node snaps its drops with the pages of stops that are near them.
package depot.cluster.roads;
