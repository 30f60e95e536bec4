/// The searches by drive time, for sites and for a lower bound. Start at
/// [depot.roadsearch.RoadSearch].
///
/// Times are whole milliseconds. A *client* is a stop with drops, by its index in the
/// [depot.roads.StopDemand]. In the covering problems a *row* is a client and a *column* is a
/// vertex at which a site may stand.
package depot.roadsearch;
