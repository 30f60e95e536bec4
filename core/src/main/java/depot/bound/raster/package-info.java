/// The packing LP of drops and solid discs on a surface, with balls centred on a raster.
package depot.bound.raster;
