/// The map: one document, served by every node and written beside every plan.
package depot.web;
