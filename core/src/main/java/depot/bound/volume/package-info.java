/// The bound in three and four dimensions. Start at [VolumeLpStrategy].
package depot.bound.volume;
