package depot.server.api;

import depot.client.format.CertificateCsv;
import depot.client.format.DropCsv;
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
import depot.search.Siting;
import depot.server.http.Call;
import depot.server.http.ProblemException;
import depot.server.http.Reply;
import depot.server.http.Router;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Reading published plans.
public final class PlanRoutes {
  private static final int USUAL_PAGE = 100;
  private static final int LARGEST_PAGE = 1_000;

  /// About the most heap that a plan takes while it is read and written, as a multiple of its JSON.
  private static final long PLAN_SWELL = 12;

  /// The same for a certificate, as a multiple of its size in the archive.
  private static final long CERTIFICATE_SWELL = 8;

  private final Archive archive;
  private final ReplyBudget budget = new ReplyBudget();

  public PlanRoutes(Archive archive) {
    this.archive = archive;
  }

  public void addTo(Router router) {
    router
        .get("/v1/plans", orUnavailable(this::list))
        .get("/v1/plans/latest", orUnavailable(this::latest))
        .get("/v1/plans/{id}", orUnavailable(call -> show(find(call))))
        .get("/v1/plans/{id}/certificate.csv", orUnavailable(this::certificate))
        .get("/v1/plans/{id}/candidate-sites.csv", orUnavailable(this::candidates))
        .get(
            "/v1/plans/{id}/sites.csv",
            orUnavailable(call -> render(find(call), PlanRoutes::sites)))
        .get(
            "/v1/plans/{id}/sites.geojson",
            orUnavailable(call -> render(find(call), PlanRoutes::geoJson)));
  }

  static Router.Route orUnavailable(Router.Route route) {
    return call -> {
      try {
        return route.answer(call);
      } catch (ArchiveUnavailableException e) {
        throw new ProblemException(503, String.valueOf(e.getMessage())).with("missing", List.of());
      }
    };
  }

  static String pathOf(long id) {
    return "/v1/plans/" + id;
  }

  /// Outside the budget: the planners bound how many are made, and the work is done.
  Reply created(Listing listing) throws ArchiveUnavailableException {
    return json(201, listing).withHeader("Location", pathOf(listing.id()));
  }

  private Reply latest(Call call) throws Exception {
    long atLeast = number(call, "atLeast", 0, Long.MAX_VALUE).orElse(0L);
    Optional<String> name = call.query("name");
    Optional<Listing> latest = archive.latest(name.orElse(null));
    String plan = "complete plan" + name.map(" named '%s'"::formatted).orElse("");
    if (latest.map(Listing::id).orElse(0L) < atLeast) {
      throw new ProblemException(409, "no %s is as new as plan %s".formatted(plan, atLeast));
    }
    return show(latest.orElseThrow(() -> new ProblemException(404, "there is no " + plan)));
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

  private Reply certificate(Call call) throws Exception {
    Listing listing = find(call);
    return budget.spend(
        CERTIFICATE_SWELL * listing.header().bodyBytes(),
        () -> Reply.of(200, "text/csv", CertificateCsv.write(archive.read(listing).certificate())));
  }

  private Reply candidates(Call call) throws Exception {
    Listing listing = find(call);
    return budget.spend(
        CERTIFICATE_SWELL * listing.header().bodyBytes(),
        () -> {
          if (archive.read(listing).question().siting() instanceof Siting.Among among) {
            return Reply.of(200, "text/csv", DropCsv.write(among.candidates()));
          }
          throw new ProblemException(404, "plan %s had no candidate sites".formatted(listing.id()));
        });
  }

  /// Answers from a plan's sites, within the budget.
  private Reply render(Listing listing, Function<Plan, Reply> form) throws Exception {
    return budget.spend(
        PLAN_SWELL * listing.header().frontBytes(),
        () -> form.apply(archive.readWithoutRows(listing)));
  }

  private static Reply sites(Plan plan) {
    return Reply.of(200, "text/csv", SiteFormats.csv(plan));
  }

  private static Reply geoJson(Plan plan) {
    if (plan.space() != Space.GEO) {
      throw new ProblemException(404, "a plan in %s has no GeoJSON".formatted(plan.space()));
    }
    return Reply.of(200, "application/geo+json", SiteFormats.geoJson(plan));
  }

  private Reply show(Listing listing) throws Exception {
    return budget.spend(PLAN_SWELL * listing.header().frontBytes(), () -> json(200, listing));
  }

  /// A cache could show a client an older plan after a newer one, so none may keep the reply.
  private Reply json(int status, Listing listing) throws ArchiveUnavailableException {
    byte[] json = PlanJson.listed(archive.readJson(listing), listing.id(), listing.superseded());
    return Reply.of(status, "application/json", json).withHeader("Cache-Control", "no-store");
  }

  private Listing find(Call call) throws ArchiveUnavailableException {
    String text = call.path("id");
    if (!text.matches("[1-9][0-9]{0,17}")) {
      throw new ProblemException(404, "'%s' is not the id of a plan".formatted(text));
    }
    long id = Long.parseLong(text);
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
    tree.put("superseded", listing.superseded())
        .put("issuedAt", header.issuedAt().toString())
        .put("kind", PlanJson.word(header.kind()))
        .put("k", header.k())
        .put("allPartitions", !header.scoped())
        .put("complete", header.complete())
        .put("drops", header.drops())
        .put("leftOut", header.leftOut())
        .put("radius", header.radius());
    return switch (header.kind()) {
      case PLAN ->
          tree.put("lowerBound", header.lowerBound())
              .put("factor", Rounding.factorUp(header.radius(), header.lowerBound()));
      case FEWEST -> tree.put("leastSites", header.leastSites());
      case SCORE -> tree;
    };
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
