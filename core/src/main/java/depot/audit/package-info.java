/// The exact radius of some sites over a segment, and the drops that they serve worst.
package depot.audit;
