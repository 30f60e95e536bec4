/// The routes of the HTTP API, one class for each resource.
package depot.server.api;
