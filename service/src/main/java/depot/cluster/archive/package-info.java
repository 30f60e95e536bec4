/// Published plans: their order in the catalog, their bodies on three machines; start at [Archive].
package depot.cluster.archive;
