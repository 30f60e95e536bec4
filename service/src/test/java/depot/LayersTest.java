package depot;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import depot.cluster.archive.EarlierPlans;
import depot.cluster.catalog.FenceTable;
import depot.cluster.catalog.MapChange;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.RoadGraph;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.DateWindow;
import depot.plan.DiscKernel;
import depot.plan.Distances;
import depot.plan.Goal;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.PricedBoxes;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.plan.RowBoxes;
import depot.plan.Scope;
import depot.plan.ServiceRule;
import depot.plan.ServiceRules;
import depot.plan.ShardId;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.plan.SuspectSite;
import depot.raft.storage.ReplicasOnDisk;
import depot.search.Deadline;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import depot.server.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Dependencies point down the list of layers, never up.
class LayersTest {
  private static final List<String> LAYERS =
      List.of(
          "cli",
          "server",
          "web",
          "cluster",
          "legacy",
          "raft",
          "store",
          "runtime",
          "osm",
          "files",
          "client",
          "formats",
          "verify",
          "assign",
          "planner",
          "cut",
          "query",
          "roadsearch",
          "solver",
          "bound",
          "search",
          "audit",
          "coreset",
          "index",
          "load",
          "plan",
          "shard",
          "roads",
          "workload",
          "spatial",
          "geometry");

  private static final String RAFT_IMPLEMENTATION = "depot.raft.*..";

  private static final DescribedPredicate<JavaClass> RULES =
      assignableTo(ServiceRule.class).or(assignableTo(ServiceRule.Details.class));

  private static final JavaClasses SHIPPED =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("depot");

  @Test
  void noLayerKnowsOneAboveIt() {
    classes()
        .that()
        .resideOutsideOfPackage("depot")
        .should()
        .resideInAnyPackage(layers(LAYERS))
        .check(SHIPPED);
    forbid(LAYERS.subList(LAYERS.indexOf("verify"), LAYERS.size()), "depot");
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      forbid(LAYERS.subList(layer, layer + 1), layers(LAYERS.subList(0, layer)));
    }
  }

  @Test
  void theLayersWithinALayerDependOneWay() {
    oneWay("cli", "plans", "roads", "drops", "nodes", "local", "common");
    oneWay("server", "api", "http");
    oneWay(
        "cluster",
        "backup",
        "objectstore",
        "purge",
        "jobs",
        "roads",
        "archive",
        "tree",
        "partition",
        "membership",
        "catalog",
        "rpc",
        "tls");
    oneWay("raft", "replica", "ratis", "recovery", "transport", "storage");
    oneWay(
        "solver",
        "capacity",
        "partial",
        "trips",
        "hull",
        "repair",
        "anneal",
        "cover",
        "state",
        "index",
        "greedy");
    oneWay("bound", "boxes", "raster", "lattice", "volume", "exact", "lp", "tiling");
    oneWay("search", "cells", "workingset", "schedule");
  }

  @Test
  void theMathematicsDoesNoInputOrOutput() {
    forbid(
        List.of(
            "assign",
            "planner",
            "cut",
            "query",
            "plan",
            "shard",
            "roads",
            "roadsearch",
            "solver",
            "bound",
            "search",
            "audit",
            "coreset",
            "index",
            "spatial",
            "geometry"),
        "java.io..",
        "java.nio.file..",
        "java.nio.channels..",
        "java.net..");
  }

  @Test
  void theSearchesKnowNeitherEachOtherNorTheIndex() {
    forbid(List.of("solver"), layers(List.of("bound")));
    forbid(List.of("solver", "bound"), layers(List.of("audit", "coreset", "index")));
  }

  @Test
  void onlyTheSchedulerReadsTheClockOrStartsThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(layers(List.of("roadsearch", "solver", "bound", "search.workingset")))
        .should()
        .dependOnClassesThat(
            belongToAnyOf(
                    Deadline.class,
                    WorkClock.class,
                    Thread.class,
                    Executors.class,
                    ForkJoinPool.class)
                .or(resideInAPackage("java.time..")))
        .orShould()
        .callMethod(Scheduler.class, "shareOfTimeLeft", double.class)
        .check(SHIPPED);
    noClasses()
        .that()
        .resideInAnyPackage(layers(List.of("roadsearch", "solver", "bound", "search")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(SHIPPED);
  }

  /// A single short task may use `Thread.startVirtualThread`.
  @Test
  void theServiceMakesItsPoolsAndThreadsInOnePlace() {
    noClasses()
        .that()
        .resideInAnyPackage(layers(LAYERS.subList(0, LAYERS.indexOf("runtime"))))
        .should()
        .dependOnClassesThat(belongToAnyOf(Executors.class, Timer.class))
        .orShould()
        .dependOnClassesThat(equivalentTo(ScheduledExecutorService.class))
        .orShould()
        .callConstructorWhere(
            target(
                owner(assignableTo(Thread.class).or(assignableTo(AbstractExecutorService.class)))))
        .orShould()
        .callMethod(Thread.class, "ofPlatform")
        .orShould()
        .callMethod(Thread.class, "ofVirtual")
        .check(SHIPPED);
  }

  /// These methods of [Math] may differ in the last bit between machines; those of [StrictMath] do
  /// not.
  @Test
  void theSearchesComputeTheSameOnEveryMachine() {
    noClasses()
        .that()
        .resideInAnyPackage(
            layers(List.of("solver", "bound", "search", "planner", "cut", "roads", "roadsearch")))
        .should()
        .callMethodWhere(
            target(owner(equivalentTo(Math.class)))
                .and(target(nameMatching("pow|exp|log|log10|cbrt|sin|cos|tan|random"))))
        .check(SHIPPED);
  }

  @Test
  void theStoreKnowsNoNetworkAndTheClusterNoSolver() {
    forbid(List.of("store"), "java.net..", "depot.client..", "depot.files..", "depot.formats..");
    forbid(List.of("cluster"), "depot.solver..");
  }

  @Test
  void noFormatUsesTheNameOfAClass() {
    for (JavaClass type : SHIPPED) {
      if (type.isAnnotatedWith(JsonTypeInfo.class)) {
        assertThat(type.getAnnotationOfType(JsonTypeInfo.class).use())
            .as(type.getName())
            .isEqualTo(JsonTypeInfo.Id.NAME);
        assertThat(type.getAllSubclasses())
            .allMatch(leaf -> leaf.isInterface() || leaf.isAnnotatedWith(JsonTypeName.class));
      }
    }
  }

  /// These start a cluster of an old level, replay its log, or find the plans that it stored.
  @Test
  void onlyReadersOfOldDataUseTheLegacyPackage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("depot.legacy")
        .and(
            not(
                simpleName("PartitionFences")
                    .or(
                        belongToAnyOf(
                            FenceTable.class,
                            MapChange.RaiseFormatLevel.class,
                            EarlierPlans.class))))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("depot.legacy")
        .check(SHIPPED);
  }

  /// The compiler inlines the levels' numbers, so this reads the sources. An entry may still state
  /// its level, and a start may ask whether the cluster is served.
  @Test
  void noOtherCodeComparesALevelWithOneThatIsAlwaysReached() throws IOException {
    String old = "(FormatLevels?\\.(FIRST|REMOVALS|STRICT_ENTRIES|FULLER_RECORDS|RELEASE_0_[23]))";
    var comparison =
        Pattern.compile(
            "(\\s[<>]=?|[=!]=|objectionToFormatLevel\\()\\s*%1$s|%1$s\\s*([<>]|[=!]=)"
                .formatted(old));
    for (String module : List.of("core", "client", "files", "service")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path source : files.filter(Files::isRegularFile).toList()) {
          assertThat(comparison.matcher(Files.readString(source)).results().map(MatchResult::group))
              .as("%s", source)
              .isEmpty();
        }
      }
    }
  }

  /// Only [Node] chooses the implementation.
  @Test
  void raftIsUsedOnlyThroughItsContract() {
    noClasses()
        .that()
        .resideOutsideOfPackage(RAFT_IMPLEMENTATION)
        .and(not(belongToAnyOf(Node.class)))
        .should()
        .dependOnClassesThat(
            resideInAPackage(RAFT_IMPLEMENTATION).and(not(equivalentTo(ReplicasOnDisk.class))))
        .check(SHIPPED);
  }

  @Test
  void noPackagesDependOnEachOtherInACircle() {
    slices().matching("depot.(**)").should().beFreeOfCycles().check(SHIPPED);
  }

  @Test
  void ratisStaysBehindTheRaftContract() {
    noClasses()
        .that()
        .resideOutsideOfPackage(RAFT_IMPLEMENTATION)
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(SHIPPED);
  }

  @Test
  void onlyTheObjectStoreUsesTheS3Client() {
    noClasses()
        .that()
        .resideOutsideOfPackage("depot.cluster.objectstore")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("software.amazon..")
        .check(SHIPPED);
  }

  @Test
  void onlyTheImporterUsesGraphHopper() {
    forbid(LAYERS.stream().filter(layer -> !layer.equals("osm")).toList(), "com.graphhopper..");
  }

  @Test
  void theVerifierSharesOnlyTheRecordsThatItChecks() {
    var records =
        belongToAnyOf(
                Plan.class,
                SuspectSite.class,
                Coverage.class,
                ShardId.class,
                Question.class,
                Scope.class,
                DateWindow.class,
                Polygon.class,
                Siting.class,
                Certificate.class,
                SolidDiscs.class,
                RowBoxes.class,
                PricedBoxes.class,
                Capacity.Unit.class,
                PartialCover.class,
                DiscKernel.class,
                Distances.class,
                Drops.class,
                Weights.class,
                Points.class,
                RoadGraph.class,
                ByRoad.class,
                RoadMap.class,
                ServiceRules.class,
                Goal.class,
                Space.class)
            .or(RULES);
    noClasses()
        .that()
        .resideInAPackage("depot.verify..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("depot..")
                .and(not(resideInAPackage("depot.verify..")))
                .and(not(records)))
        .orShould()
        .callMethod(Points.class, "distance", int.class, Points.class, int.class)
        .orShould()
        .callMethod(Space.class, "distance", double[].class, int.class, double[].class, int.class)
        .check(SHIPPED);
  }

  /// The verifier may share any rule, so none may bring the planner's geometry with it.
  @Test
  void aServiceRuleComputesNoDistance() {
    noClasses()
        .that(RULES)
        .should()
        .dependOnClassesThat(
            resideInAPackage("depot..")
                .and(not(resideInAnyPackage("depot.plan", "depot.geometry"))))
        .orShould()
        .callMethodWhere(target(name("distance")))
        .check(SHIPPED);
  }

  /// No inner layer knows one before it.
  private static void oneWay(String outer, String... inner) {
    List<String> names = Stream.of(inner).map(name -> outer + "." + name).toList();
    for (int layer = 1; layer < names.size(); layer++) {
      forbid(names.subList(layer, layer + 1), layers(names.subList(0, layer)));
    }
  }

  private static void forbid(List<String> layers, String... packages) {
    noClasses()
        .that()
        .resideInAnyPackage(layers(layers))
        .should()
        .dependOnClassesThat(resideInAnyPackage(packages))
        .check(SHIPPED);
  }

  private static String[] layers(List<String> names) {
    return names.stream().map(name -> "depot." + name + "..").toArray(String[]::new);
  }
}
