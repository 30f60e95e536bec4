/// `ingest`, `generate`, `backup` and `restore`: drops into a cluster and out of it.
package depot.cli.drops;
