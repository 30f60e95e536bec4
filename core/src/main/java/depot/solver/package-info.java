/// The anytime search for sites; start at [RadiusSearch]. It knows no partitions.
package depot.solver;
