/// What can be asked of partitions, how their answers merge, and the bytes of both.
package depot.query;
