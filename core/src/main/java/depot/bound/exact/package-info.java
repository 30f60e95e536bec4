/// The bound on a surface and among candidates. Start at [ExactLpStrategy].
package depot.bound.exact;
