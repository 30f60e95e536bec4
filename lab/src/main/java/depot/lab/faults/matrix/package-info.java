/// The matrix of disk faults: every kind of file, with every fault, in every situation, on real
/// processes. `lab/fault-suite.md` describes it.
package depot.lab.faults.matrix;
