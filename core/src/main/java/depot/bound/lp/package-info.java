/// The packing linear programme behind a certificate. Start at [PackingLp].
package depot.bound.lp;
