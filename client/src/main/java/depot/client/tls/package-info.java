/// PEM files, trust in a cluster's CA, and plain words for a handshake that failed.
package depot.client.tls;
