/// An invented national road map, and benchmarks of plans by road.
package depot.lab.roads;
