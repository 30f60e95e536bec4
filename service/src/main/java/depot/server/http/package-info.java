/// HTTP within limits: routing, credentials and errors. It knows nothing of drops or plans.
package depot.server.http;
