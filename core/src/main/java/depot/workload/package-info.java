/// Synthetic drops and traffic: the same ones for the same seed, on any machine.
package depot.workload;
