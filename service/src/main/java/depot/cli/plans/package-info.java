/// `plan`, `score` and `verify`, over files or over a cluster.
package depot.cli.plans;
