/// Published plans: their order in the catalog, their bodies on three machines; start at
/// [PlanArchive].
package depot.cluster.archive;
