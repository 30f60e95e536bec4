/// Loads: files of drops that count once, and their manifests. The store, the client and plans
/// share these records.
package depot.load;
