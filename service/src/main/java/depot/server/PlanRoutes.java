package depot.server;

import depot.client.format.CertificateCsv;
import depot.client.format.PlanJson;
import depot.client.format.SiteFormats;
import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.Findings;
import depot.cluster.archive.Header;
import depot.cluster.archive.Listing;
import depot.geometry.Rounding;
import depot.geometry.Space;
import depot.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Reading published plans.
final class PlanRoutes {
  private static final int USUAL_PAGE = 100;
  private static final int LARGEST_PAGE = 1_000;
  private static final long CERTIFICATE_QUEUE_SECONDS = 10;

  private final Archive archive;

  /// A certificate can take a good part of a data node's heap.
  private final Semaphore certificateAtHand = new Semaphore(1, true);

  PlanRoutes(Archive archive) {
    this.archive = archive;
  }

  void addTo(Router router) {
    router
        .get("/v1/plans", orUnavailable(this::list))
        .get("/v1/plans/latest", orUnavailable(this::latest))
        .get("/v1/plans/{id}", orUnavailable(call -> show(200, find(call))))
        .get("/v1/plans/{id}/certificate.csv", orUnavailable(this::certificate))
        .get("/v1/plans/{id}/sites.csv", orUnavailable(this::sites))
        .get("/v1/plans/{id}/sites.geojson", orUnavailable(this::geoJson));
  }

  static Router.Route orUnavailable(Router.Route route) {
    return call -> {
      try {
        return route.answer(call);
      } catch (ArchiveUnavailableException e) {
        throw new ProblemException(503, String.valueOf(e.getMessage()));
      }
    };
  }

  static String pathOf(long id) {
    return "/v1/plans/" + id;
  }

  Reply created(long id) throws ArchiveUnavailableException {
    return show(201, find(id)).withHeader("Location", pathOf(id));
  }

  private Reply latest(Call call) throws ArchiveUnavailableException {
    long atLeast = number(call, "atLeast", 0, Long.MAX_VALUE).orElse(0L);
    Optional<String> name = call.query("name");
    Optional<Listing> latest = archive.latest(name.orElse(null));
    String plan = "complete plan" + name.map(" named '%s'"::formatted).orElse("");
    if (latest.map(Listing::id).orElse(0L) < atLeast) {
      throw new ProblemException(409, "no %s is as new as plan %s".formatted(plan, atLeast));
    }
    return show(200, latest.orElseThrow(() -> new ProblemException(404, "there is no " + plan)));
  }

  private Reply list(Call call) throws ArchiveUnavailableException {
    int limit = number(call, "limit", 1, LARGEST_PAGE).map(Long::intValue).orElse(USUAL_PAGE);
    long before = number(call, "before", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    Optional<String> name = call.query("name");
    List<Listing> found = archive.before(before, name.orElse(null), limit + 1).listings();
    ObjectNode page = JsonMapper.shared().createObjectNode();
    page.putArray("plans").addAll(found.stream().limit(limit).map(PlanRoutes::summary).toList());
    if (found.size() > limit) {
      page.put(
          "next",
          "/v1/plans?limit=%s&before=%s%s"
              .formatted(limit, found.get(limit - 1).id(), name.map("&name="::concat).orElse("")));
    }
    return Reply.json(200, page).withHeader("Cache-Control", "no-store");
  }

  private Reply certificate(Call call) throws ArchiveUnavailableException, InterruptedException {
    Listing listing = find(call);
    if (!certificateAtHand.tryAcquire(CERTIFICATE_QUEUE_SECONDS, TimeUnit.SECONDS)) {
      throw new ProblemException(429, "this node is busy with other certificates");
    }
    try {
      return Reply.of(200, "text/csv", CertificateCsv.write(archive.read(listing).certificate()));
    } finally {
      certificateAtHand.release();
    }
  }

  private Reply sites(Call call) throws ArchiveUnavailableException {
    return Reply.of(200, "text/csv", SiteFormats.csv(archive.readWithoutRows(find(call))));
  }

  private Reply geoJson(Call call) throws ArchiveUnavailableException {
    Plan plan = archive.readWithoutRows(find(call));
    if (plan.space() != Space.GEO) {
      throw new ProblemException(404, "a plan in %s has no GeoJSON".formatted(plan.space()));
    }
    return Reply.of(200, "application/geo+json", SiteFormats.geoJson(plan));
  }

  /// A cache could show a client an older plan after a newer one, so none may keep the reply.
  private Reply show(int status, Listing listing) throws ArchiveUnavailableException {
    ObjectNode tree = JsonMapper.shared().createObjectNode();
    tree.put("id", listing.id()).put("superseded", listing.superseded());
    tree.setAll(PlanJson.toTree(archive.readWithoutRows(listing)));
    return Reply.of(status, "application/json", PlanJson.write(tree))
        .withHeader("Cache-Control", "no-store");
  }

  private Listing find(Call call) throws ArchiveUnavailableException {
    String id = call.path("id");
    if (!id.matches("[1-9][0-9]{0,17}")) {
      throw new ProblemException(404, "'%s' is not the id of a plan".formatted(id));
    }
    return find(Long.parseLong(id));
  }

  private Listing find(long id) throws ArchiveUnavailableException {
    Findings findings = archive.before(id + 1, null, 1);
    if (id > findings.newestId()) {
      throw new ProblemException(404, "there is no plan " + id);
    }
    return findings
        .first()
        .filter(listing -> listing.id() == id)
        .orElseThrow(
            () -> new ProblemException(410, "plan %s had no name, and has expired".formatted(id)));
  }

  private static ObjectNode summary(Listing listing) {
    Header header = listing.header();
    ObjectNode tree = JsonMapper.shared().createObjectNode().put("id", listing.id());
    if (header.name() != null) {
      tree.put("name", header.name());
    }
    return tree.put("superseded", listing.superseded())
        .put("issuedAt", header.issuedAt().toString())
        .put("k", header.k())
        .put("complete", header.complete())
        .put("drops", header.drops())
        .put("radius", header.radius())
        .put("lowerBound", header.lowerBound())
        .put("factor", Rounding.factorUp(header.radius(), header.lowerBound()));
  }

  private static Optional<Long> number(Call call, String name, long least, long most) {
    return call.query(name)
        .map(text -> {
          long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
          if (value < least || value > most) {
            throw new ProblemException(
                400,
                "%s must be a whole number from %s to %s, not '%s'"
                    .formatted(name, least, most, text));
          }
          return value;
        });
  }
}
