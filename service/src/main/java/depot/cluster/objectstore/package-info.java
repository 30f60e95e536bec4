/// Named objects outside the cluster, in an S3-compatible store or a shared directory. Nothing else
/// uses the S3 client.
package depot.cluster.objectstore;
