/// The checker of plans; start at [Verifier]. It shares with the planner only the records that it
/// checks.
package depot.verify;
