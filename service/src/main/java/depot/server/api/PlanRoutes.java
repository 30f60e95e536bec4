package depot.server.api;

import static java.util.Comparator.comparingLong;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanChainReply;
import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.cluster.rpc.Timeouts;
import depot.formats.AssignmentCsv;
import depot.formats.CertificateCsv;
import depot.formats.DropCsv;
import depot.formats.PlanJson;
import depot.formats.SiteFormats;
import depot.geometry.Space;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.plan.Siting;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Reading published plans, and deleting them.
public final class PlanRoutes {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1_000;

  /// The approximate peak heap needed to read and write a plan, as a multiple of the size of its
  /// JSON.
  private static final long PLAN_HEAP_MULTIPLE = 12;

  /// The same for a certificate, as a multiple of its size in the archive.
  private static final long CERTIFICATE_HEAP_MULTIPLE = 8;

  /// The same for a plan that is sent as it was stored: it is fetched, and copied twice.
  private static final long ANSWER_HEAP_MULTIPLE = 4;

  /// For all the plans and files that are being read: a quarter of the heap, up to 256 MiB.
  private static final int READ_MEMORY_BYTES =
      (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /// No more than a token may leave unread, so that those who wait for a plan get it in turn and do
  /// not lose their connections.
  private static final int ANSWER_MEMORY_BYTES = 64 << 20;

  /// The number of connections bounds the answers up to this size.
  private static final int MAX_UNCHARGED_ANSWER_BYTES = 16 << 10;

  private interface Lookup {
    PlanListing find(HttpCall call) throws ArchiveUnavailableException;
  }

  private interface ByName {
    PlanChainReply read(@Nullable String name) throws ArchiveUnavailableException;
  }

  private interface FileOfPlan {
    /// @param timeout for reading the plan's body
    /// @param k chooses among the plans of a question with several values of k
    HttpReply of(PlanListing plan, Optional<Long> k, Duration timeout) throws Exception;
  }

  private final PlanArchive archive;
  private final ReplyMemoryLimit memoryLimit = new ReplyMemoryLimit(READ_MEMORY_BYTES);
  private final ReplyMemoryLimit usersAnswers = new ReplyMemoryLimit(ANSWER_MEMORY_BYTES);
  private final ReplyMemoryLimit administratorsAnswers = new ReplyMemoryLimit(ANSWER_MEMORY_BYTES);

  public PlanRoutes(PlanArchive archive) {
    this.archive = archive;
  }

  public void addTo(Router router) {
    router
        .get("/v1/plans", orUnavailable(this::list))
        .get("/v1/plans/latest", plan(this::latest))
        .get("/v1/plans/{id}", plan(this::find))
        .delete("/v1/plans/{id}", orUnavailable(this::delete))
        .get(
            "/v1/plans/{id}/certificate.csv",
            fileOfRows("certificate.csv", plan -> CertificateCsv.write(plan.certificate())))
        .get(
            "/v1/plans/{id}/discs.csv",
            fileOfRows("discs.csv", plan -> CertificateCsv.write(plan.certificate().discs())))
        .get("/v1/plans/{id}/assignment.csv", fileOfRows("assignment.csv", PlanRoutes::assignment))
        .get("/v1/plans/{id}/candidate-sites.csv", file("candidate-sites.csv", this::candidates))
        .get(
            "/v1/plans/{id}/curve.csv",
            file(
                "curve.csv",
                render(plan -> HttpReply.of(200, "text/csv", SiteFormats.curve(plan)))))
        .get("/v1/plans/{id}/sites.csv", file("sites.csv", render(PlanRoutes::sites)))
        .get("/v1/plans/{id}/sites.geojson", file("sites.geojson", render(PlanRoutes::geoJson)));
  }

  private Router.Route plan(Lookup lookup) {
    return call ->
        read(lookup, (plan, k, timeout) -> show(plan, k, LoadPrivacy.of(call), timeout))
            .answer(call);
  }

  /// A file of the plan with an id, or of the latest. The latest changes between calls, so the
  /// reply says which plan it is from.
  private Router.Route file(String name, FileOfPlan file) {
    FileOfPlan located =
        (plan, k, timeout) ->
            file.of(plan, k, timeout)
                .withHeader(
                    "Content-Location",
                    pathOf(plan.id()) + "/" + name + k.map(it -> "?k=" + it).orElse(""));
    return call ->
        (call.path("id").equals("latest") ? read(this::latest, located) : read(this::find, file))
            .answer(call);
  }

  /// The catalog and the plan's holders share one read's time.
  private static Router.Route read(Lookup lookup, FileOfPlan file) {
    return orUnavailable(call -> {
      Deadline deadline = Timeouts.after(Timing.CLIENT_READ);
      PlanListing plan = lookup.find(call);
      return file.of(plan, number(call, "k", 1, Question.MAX_SITES), deadline.timeLeft());
    });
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

  /// The answer to a question. Any number of clients may wait for one plan, and each gets a copy.
  /// Those have memory of their own, so that readers cannot keep a finished plan from being sent.
  HttpReply created(
      PlanListing listing, boolean forAdministrator, LoadPrivacy privacy, Duration timeout)
      throws Exception {
    Deadline deadline = Timeouts.after(timeout);
    String path = pathOf(listing.id());
    int bytes = listing.header().frontBytes();
    return (forAdministrator ? administratorsAnswers : usersAnswers)
        .tryWithReservation(
            bytes <= MAX_UNCHARGED_ANSWER_BYTES ? 0 : ANSWER_HEAP_MULTIPLE * bytes,
            timeout,
            () -> json(201, listing, privacy, deadline.timeLeft()).withHeader("Location", path))
        .orElseThrow(() ->
            new ArchiveUnavailableException(
                "plan %s is published, but this node is busy sending other plans. Ask again for %s"
                    .formatted(listing.id(), path)));
  }

  private PlanListing latest(HttpCall call) throws ArchiveUnavailableException {
    long atLeast = number(call, "atLeast", 0, Long.MAX_VALUE).orElse(0L);
    Optional<String> name = call.query("name");
    if (name.filter(String::isEmpty).isPresent()) {
      throw new ProblemException(
          400, "name is empty; leave it out for the latest plan of any name");
    }
    PlanChainReply latest = latestReadable(call, name);
    long id = latest.latestId();
    String plan = "complete plan" + name.map(" named '%s'"::formatted).orElse(" of all the drops");
    if (id > 0 && latest.first().isEmpty()) {
      throw new ProblemException(
          410, "the latest %s, plan %s, was deleted; ask for a new plan".formatted(plan, id));
    }
    if (id < atLeast) {
      throw new ProblemException(409, "no %s is as new as plan %s".formatted(plan, atLeast));
    }
    return latest.first().orElseThrow(() -> new ProblemException(404, "there is no " + plan));
  }

  private PlanChainReply latestReadable(HttpCall call, Optional<String> name)
      throws ArchiveUnavailableException {
    if (name.isEmpty() && call.readablePlanNames().isPresent()) {
      SortedSet<String> names = readableNames(call, archive.latest(null));
      if (!names.isEmpty()) {
        return archive.latestAmong(names);
      }
    }
    return readable(call, name, archive::latest).getFirst();
  }

  /// What the archive has under the name, or under any; for the read token, under each that it may
  /// read. A what-if is not for that token, since its question can be chosen to show any drop.
  ///
  /// @return at least one reply
  private List<PlanChainReply> readable(HttpCall call, Optional<String> name, ByName query)
      throws ArchiveUnavailableException {
    if (call.readablePlanNames().isEmpty()) {
      return List.of(query.read(name.orElse(null)));
    }
    PlanChainReply newest = archive.before(Long.MAX_VALUE, null, 1);
    var replies = new ArrayList<PlanChainReply>();
    for (String readable : readableNames(call, newest)) {
      if (name.orElse(readable).equals(readable)) {
        replies.add(query.read(readable));
      }
    }
    if (replies.isEmpty() && newest.newestId() > 0) {
      throw notReadable(call, newest);
    }
    return replies.isEmpty() ? List.of(newest) : replies;
  }

  private static SortedSet<String> readableNames(HttpCall call, PlanChainReply chainReply) {
    var names = new TreeSet<>(chainReply.scheduleNames());
    call.readablePlanNames().ifPresent(names::addAll);
    return names;
  }

  private static ProblemException notReadable(HttpCall call, PlanChainReply chainReply) {
    return new ProblemException(
        403,
        "the read token sees only the plans of the schedule and of --readable-name, which are those named %s. Others need the plan token"
            .formatted(readableNames(call, chainReply)));
  }

  private HttpReply delete(HttpCall call) throws ArchiveUnavailableException {
    call.requireOnlyParameters();
    archive.delete(find(call).id());
    return HttpReply.of(204, "text/plain", new byte[0]);
  }

  private HttpReply list(HttpCall call) throws ArchiveUnavailableException {
    int limit =
        number(call, "limit", 1, MAX_PAGE_SIZE).map(Long::intValue).orElse(DEFAULT_PAGE_SIZE);
    long before = number(call, "before", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    Optional<String> name = call.query("name");
    List<PlanChainReply> replies =
        readable(call, name, named -> archive.before(before, named, limit + 1));
    List<PlanListing> found =
        replies.stream()
            .flatMap(reply -> reply.listings().stream())
            .sorted(comparingLong(PlanListing::id).reversed())
            .toList();
    ObjectNode page = JsonMapper.shared().createObjectNode();
    replies.getFirst().scheduleNames().forEach(page.putArray("scheduleNames")::add);
    page.putArray("plans").addAll(found.stream().limit(limit).map(PlanRoutes::summary).toList());
    if (found.size() > limit) {
      page.put(
          "next",
          "/v1/plans?limit=%s&before=%s%s"
              .formatted(limit, found.get(limit - 1).id(), name.map("&name="::concat).orElse("")));
    }
    return HttpReply.json(200, page);
  }

  /// Under a cover or a capacity such a file has boxes around all the drops, and a box may hold
  /// just one. So it is then not for the read token.
  private Router.Route fileOfRows(String name, Function<Plan, byte[]> csv) {
    return call -> file(name, rows(csv, call.readablePlanNames().isEmpty())).answer(call);
  }

  private FileOfPlan rows(Function<Plan, byte[]> csv, boolean maySeeBoxes) {
    return (listing, k, timeout) ->
        memoryLimit.withReservation(
            CERTIFICATE_HEAP_MULTIPLE * listing.header().bodyBytes(),
            () -> {
              Plan plan = chosen(archive.read(listing, timeout), k);
              ServiceRules rules = plan.question().rules();
              if (!maySeeBoxes
                  && (rules.find(PartialCover.class).isPresent()
                      || rules.find(Capacity.class).isPresent())) {
                throw new ProblemException(
                    403,
                    "under a cover or a capacity this file can show every drop, so it needs the plan or export token, not the read token");
              }
              return HttpReply.of(200, "text/csv", csv.apply(plan));
            });
  }

  private static byte[] assignment(Plan plan) {
    return AssignmentCsv.write(plan)
        .orElseThrow(() ->
            new ProblemException(
                404,
                "plan %s has no capacity, so each drop goes to its nearest site"
                    .formatted(plan.id())));
  }

  private HttpReply candidates(PlanListing listing, Optional<Long> k, Duration timeout)
      throws Exception {
    return memoryLimit.withReservation(
        CERTIFICATE_HEAP_MULTIPLE * listing.header().bodyBytes(),
        () -> {
          if (chosen(archive.read(listing, timeout), k).question().siting()
              instanceof Siting.Among among) {
            return HttpReply.of(200, "text/csv", DropCsv.write(among.candidates()));
          }
          throw new ProblemException(404, "plan %s had no candidate sites".formatted(listing.id()));
        });
  }

  /// Builds a reply from a plan's sites, within the memory limit.
  private FileOfPlan render(Function<Plan, HttpReply> form) {
    return (listing, k, timeout) ->
        memoryLimit.withReservation(
            PLAN_HEAP_MULTIPLE * listing.header().frontBytes(),
            () -> form.apply(chosen(archive.readWithoutRows(listing, timeout), k)));
  }

  private static Plan chosen(Plan plan, Optional<Long> k) {
    return k.isEmpty()
        ? plan
        : plan.forK(k.get().intValue())
            .orElseThrow(() ->
                new ProblemException(
                    404, "plan %s was not asked for k = %s".formatted(plan.id(), k.get())));
  }

  private static HttpReply sites(Plan plan) {
    return HttpReply.of(200, "text/csv", SiteFormats.csv(plan));
  }

  private static HttpReply geoJson(Plan plan) {
    if (plan.space() != Space.GEO) {
      throw new ProblemException(404, "a plan in %s has no GeoJSON".formatted(plan.space()));
    }
    return HttpReply.of(200, "application/geo+json", SiteFormats.geoJson(plan));
  }

  HttpReply show(PlanListing listing, Optional<Long> k, LoadPrivacy privacy, Duration timeout)
      throws Exception {
    if (k.isPresent()) {
      // From the whole body: without its certificate, a plan would be written as having no discs.
      return memoryLimit.withReservation(
          PLAN_HEAP_MULTIPLE * listing.header().bodyBytes(),
          () -> {
            ObjectNode tree = PlanJson.toTree(chosen(archive.read(listing, timeout), k));
            tree.remove("publishedAt");
            return published(200, listing, privacy.shownInPlan(PlanJson.write(tree)));
          });
    }
    return memoryLimit.withReservation(
        PLAN_HEAP_MULTIPLE * listing.header().frontBytes(),
        () -> json(200, listing, privacy, timeout));
  }

  private HttpReply json(int status, PlanListing listing, LoadPrivacy privacy, Duration timeout)
      throws ArchiveUnavailableException {
    return published(status, listing, privacy.shownInPlan(archive.readJson(listing, timeout)));
  }

  /// A cache could show a client an older plan after a newer one, so none may keep the reply.
  private static HttpReply published(int status, PlanListing listing, byte[] written) {
    byte[] json =
        PlanJson.withPublication(
            written, listing.id(), listing.superseded(), listing.publishedAt());
    return HttpReply.of(status, "application/json", json);
  }

  private PlanListing find(HttpCall call) throws ArchiveUnavailableException {
    String text = call.path("id");
    if (!text.matches("[1-9][0-9]{0,17}")) {
      throw new ProblemException(404, "'%s' is not the id of a plan".formatted(text));
    }
    long id = Long.parseLong(text);
    PlanChainReply chainReply = archive.before(id + 1, null, 1);
    if (id > chainReply.newestId()) {
      throw new ProblemException(404, "there is no plan " + id);
    }
    PlanListing plan =
        chainReply
            .first()
            .filter(listing -> listing.id() == id)
            .orElseThrow(() ->
                new ProblemException(
                    410, "plan %s was deleted or purged, or has expired".formatted(id)));
    String name = plan.header().name();
    if (call.readablePlanNames().isPresent()
        && (name == null || !readableNames(call, chainReply).contains(name))) {
      throw notReadable(call, chainReply);
    }
    return plan;
  }

  private static ObjectNode summary(PlanListing listing) {
    PlanHeader header = listing.header();
    ObjectNode tree = JsonMapper.shared().createObjectNode().put("id", listing.id());
    if (header.name() != null) {
      tree.put("name", header.name());
    }
    tree.put("superseded", listing.superseded())
        .put("issuedAt", header.issuedAt().toString())
        .put("publishedAt", listing.publishedAt().toString())
        .put("kind", header.kind().toString())
        .put("k", header.k())
        .put("allPartitions", !header.scoped())
        .put("complete", header.complete())
        .put("drops", header.drops())
        .put("leftOut", header.leftOut())
        .put("radius", header.radius());
    if (header.measuresTime()) {
      tree.put("byRoad", true);
    }
    return switch (header.kind()) {
      case PLAN ->
          tree.put("lowerBound", header.lowerBound())
              .put(
                  "factor",
                  Plan.factorOf(header.radius(), header.lowerBound(), header.measuresTime()));
      case FEWEST -> tree.put("leastSites", header.leastSites());
      case SCORE -> tree;
    };
  }

  private static Optional<Long> number(HttpCall call, String name, long min, long max) {
    return call.query(name)
        .map(text -> {
          long value = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
          if (value < min || value > max) {
            throw new ProblemException(
                400,
                "%s must be a whole number from %s to %s, not '%s'"
                    .formatted(name, min, max, text));
          }
          return value;
        });
  }
}
