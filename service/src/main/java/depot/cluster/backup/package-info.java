/// The backups that a cluster keeps in an object store, and their restore. One member of the
/// catalog runs each `BackupJob`, and has replicas move the partitions' files. A job's only lasting
/// state is in the store and in the logs, so any other member can run it again.
package depot.cluster.backup;
