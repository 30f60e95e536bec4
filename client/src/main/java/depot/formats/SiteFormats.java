package depot.formats;

import depot.geometry.Space;
import depot.plan.Plan;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A plan's sites for spreadsheets and maps, in the order of `plan.json`, with each one's drops and
/// radius if the plan is exact.
public final class SiteFormats {
  private SiteFormats() {}

  /// `sites.csv`, which can itself be read as drops.
  public static byte[] csv(Plan plan) {
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics == null) {
      return DropCsv.write(plan.sites());
    }
    return DropCsv.write(
        plan.sites(),
        plan.fixedSites() == 0 ? ",drops,radius" : ",drops,radius,fixed",
        (row, site) -> {
          row.append(',')
              .append(statistics.drops()[site])
              .append(',')
              .append(statistics.radii()[site]);
          if (plan.fixedSites() > 0) {
            row.append(',').append(site < plan.fixedSites());
          }
        });
  }

  /// `sites.geojson`, as in RFC 7946, which puts the longitude first.
  public static byte[] geoJson(Plan plan) {
    if (plan.space() != Space.GEO) {
      throw new IllegalArgumentException("GeoJSON is for space geo, not " + plan.space());
    }
    ObjectNode collection = JsonValue.JSON.createObjectNode().put("type", "FeatureCollection");
    ArrayNode features = collection.putArray("features");
    for (int site = 0; site < plan.sites().size(); site++) {
      ObjectNode feature = features.addObject().put("type", "Feature").put("id", site);
      feature
          .putObject("geometry")
          .put("type", "Point")
          .putArray("coordinates")
          .add(plan.sites().coordinate(site, 1))
          .add(plan.sites().coordinate(site, 0));
      ObjectNode entry = JsonValue.JSON.valueToTree(PlanDocument.SiteEntry.of(plan, site));
      feature.set("properties", entry.without("at"));
    }
    return PlanJson.write(collection);
  }
}
